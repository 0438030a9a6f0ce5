package journal_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// rehearsed returns a ledger whose run "r" has reached the end of its plan.
func rehearsed(t *testing.T) (*journal.Ledger, journal.History) {
	t.Helper()
	ledger := journal.NewLedger()
	o := outline(journal.Inputs{Plan: "publish,revoke!", Population: "p", Model: "1"})
	apply(ledger, journal.Command{
		Run: "r", Actor: "ann", Note: "first try", Register: &journal.Register{Outline: o, Target: 2},
	})
	run := apply(ledger, journal.Command{Run: "r", Claim: &journal.Claim{Coordinator: "c1"}}).Run
	if outcome := apply(ledger, offer("r", 1, computed(run))); outcome.Err != nil || outcome.Run.Saved != 2 {
		t.Fatalf("the rehearsal did not end: %+v", outcome)
	}
	history, err := ledger.History("r")
	if err != nil || history.Verify() != nil {
		t.Fatal(err, history.Verify())
	}
	return ledger, history
}

func TestVerifyFindsEveryRemovalAndSwap(t *testing.T) {
	_, history := rehearsed(t)
	for i := range history.Entries {
		removed := history
		removed.Entries = slices.Delete(slices.Clone(history.Entries), i, i+1)
		for j := range removed.Entries {
			removed.Entries[j].Seq = j + 1
		}
		if removed.Verify() == nil {
			t.Errorf("entry %d was removed unnoticed", i+1)
		}
		for j := range i {
			swapped := history
			swapped.Entries = slices.Clone(history.Entries)
			swapped.Entries[i], swapped.Entries[j] = swapped.Entries[j], swapped.Entries[i]
			if swapped.Verify() == nil {
				t.Errorf("entries %d and %d were swapped unnoticed", i+1, j+1)
			}
		}
	}
}

func TestReadHistoryFindsEveryChangedByte(t *testing.T) {
	_, history := rehearsed(t)
	exported, err := json.Marshal(history)
	if err != nil {
		t.Fatal(err)
	}
	if read, err := journal.ReadHistory(exported); err != nil || !cmp.Equal(read, history) {
		t.Fatalf("the export does not read back: %v", err)
	}
	for i := range exported {
		edited := slices.Clone(exported)
		edited[i] ^= 1
		if _, err := journal.ReadHistory(edited); err == nil {
			t.Errorf("byte %d was changed unnoticed: %s", i, edited[max(0, i-20):min(i+20, len(edited))])
		}
	}
	// A decoder would let the last of two members win, while a person reads the first.
	doubled := bytes.Replace(exported, []byte(`"actor":"ann"`), []byte(`"actor":"bob","actor":"ann"`), 1)
	if _, err := journal.ReadHistory(doubled); err == nil {
		t.Error("a second actor went unnoticed")
	}
}

// Each edit decodes to the same entries, and the first two also keep the count of every token.
func TestReadHistoryRefusesRepeatedAndUnknownMembers(t *testing.T) {
	_, history := rehearsed(t)
	exported := string(must.Have(json.Marshal(history)))
	without := strings.Replace(exported, `"note":"",`, "", 1)
	for name, edited := range map[string]string{
		"a note repeated":      strings.Replace(without, `"note":"first try"`, `"note":"","note":"first try"`, 1),
		"a note moved outside": strings.Replace(without, `{`, `{"note":"",`, 1),
		"a null after a note":  strings.Replace(without, `"note":"first try"`, `"note":"first try","note":null`, 1),
		"an unknown member":    strings.Replace(exported, `"seq":2`, `"seq":2,"approved":true`, 1),
		"another letter case":  strings.Replace(exported, `"actor"`, `"Actor"`, 1),
		"a note removed":       without,
	} {
		if _, err := journal.ReadHistory([]byte(edited)); fault.KindOf(err) != fault.Refused {
			t.Errorf("%s: got %v, want a refusal", name, err)
		}
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	records := disk.NewSection(disk.NewMemory(), "")
	records.Put("format", fmt.Append(nil, journal.CommandFormat+1))
	if err := journal.NewLedger().Restore(records); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("restoring a newer format: %v", err)
	}
	if _, err := journal.ReadHistory([]byte(`{"format": 2, "more": true}`)); err == nil ||
		!strings.Contains(err.Error(), "newer release") {
		t.Errorf("reading an export of format 2: %v", err)
	}
	defer func() {
		if recover() == nil {
			t.Error("a command of a newer format was passed over")
		}
	}()
	journal.NewLedger().Apply(fmt.Appendf(nil, `{"format":%d}`, journal.CommandFormat+1))
}

func TestLongNoteSavesNothing(t *testing.T) {
	ledger, history := rehearsed(t)
	run, _ := ledger.Run("r")
	amended := run.Inputs
	amended.Population = "q"
	outcome := apply(ledger, journal.Command{
		Run: "r", Note: strings.Repeat("x", journal.MaxNoteBytes+1),
		Amend: &journal.Amend{Outline: outline(amended), After: run.Position()},
	})
	run, _ = ledger.Run("r")
	if fault.KindOf(outcome.Err) != fault.BadInput || run.Head != history.Head {
		t.Errorf("got %v and head %s, want bad input and head %s", outcome.Err, run.Head, history.Head)
	}
}
