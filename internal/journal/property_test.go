package journal_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
)

// TestPromisesHoldInAnyOrder builds commands from stale reads, and delivers them late,
// twice or never. A second ledger gets the same commands, and is rebuilt from its
// checkpoints along the way: it must stay equal to the first.
func TestPromisesHoldInAnyOrder(t *testing.T) {
	testsize.Long(t)
	seen := map[string]int{}
	for seed := range uint64(150) {
		w := &world{random: rand.New(rand.NewPCG(seed, 0)), ledger: journal.NewLedger()}
		twin := newStored(t)
		histories := map[string][]journal.Entry{}
		for range 120 {
			command := w.nextCommand()
			version := w.ledger.Version()
			if outcome := apply(w.ledger, command); outcome.Err != nil && w.ledger.Version() != version {
				t.Fatalf("seed %d: a refused command changed the ledger: %v", seed, outcome.Err)
			}
			apply(twin.Ledger, command)
			if w.random.IntN(20) == 0 {
				twin.restart(t)
			}
			history, _ := w.ledger.History(command.Run)
			saved := histories[command.Run]
			if len(history.Entries) < len(saved) || len(saved) > 0 && !history.Holds(saved[len(saved)-1].Hash) {
				t.Fatalf("seed %d: a saved entry of %s disappeared", seed, command.Run)
			}
			histories[command.Run] = history.Entries
		}
		if diff := cmp.Diff(must.Have(w.ledger.Runs()), must.Have(twin.Runs())); diff != "" {
			t.Fatalf("seed %d: the restarted ledger differs:\n%s", seed, diff)
		}
		for _, run := range must.Have(w.ledger.Runs()) {
			history, _ := twin.History(run.Name)
			if err := audit(run, history, seen); err != nil {
				t.Fatalf("seed %d, run %s: %v\n%s", seed, run.Name, err, strings.Join(describe(history.Entries), "\n"))
			}
		}
	}
	for _, event := range []string{"irreversible step", "superseded safe-point", "superseded report", "branch"} {
		if seen[event] < 20 {
			t.Errorf("only %d cases of: %s", seen[event], event)
		}
	}
}

type world struct {
	random *rand.Rand
	ledger *journal.Ledger
	sent   []journal.Command
}

func (w *world) nextCommand() journal.Command {
	w.sent = append(w.sent, w.newCommand())
	if w.random.IntN(3) == 0 {
		return w.sent[max(0, len(w.sent)-1-w.random.IntN(8))]
	}
	return w.sent[len(w.sent)-1]
}

func (w *world) newCommand() journal.Command {
	name := fmt.Sprint("r", w.random.IntN(3))
	run, err := w.ledger.Run(name)
	if err != nil {
		run.Inputs = journal.Inputs{Plan: "publish,switch,revoke!,remove,destroy!", Population: "0", Model: "1"}
	}
	c := journal.Command{Run: name}
	switch choice := w.random.IntN(10); {
	case err != nil && name != "r0":
		parent, _ := w.ledger.Run("r0")
		shared := w.random.IntN(parent.Saved + 2)
		c.Branch = &journal.Branch{
			Register: journal.Register{Outline: w.varied(parent.Inputs, shared)}, Parent: "r0",
			ParentInputs: parent.Inputs, Shared: shared,
		}
	case err != nil || choice == 0:
		c.Register = &journal.Register{Outline: outline(run.Inputs), Target: w.random.IntN(4)}
	case choice < 3:
		c.Step = &journal.Step{
			ID: run.Phases[min(run.Saved+w.random.IntN(3), len(run.Phases)-1)].Step, After: run.Position(),
		}
	case choice < 5:
		c.Amend, c.RequestID = &journal.Amend{
			Outline: w.varied(run.Inputs, run.Saved), After: run.Position(),
		}, fmt.Sprint(len(w.sent))
	case choice < 6:
		c.Claim = &journal.Claim{Coordinator: fmt.Sprint("c", w.random.IntN(2)), After: run.Epoch}
	default:
		c = offer(name, run.Epoch, computed(run)[w.random.IntN(2):])
	}
	// Each replica has its own clock.
	c.At = time.Unix(1_800_000_000+w.random.Int64N(100), 0)
	return c
}

// varied changes the population, or the date of an unsaved step.
func (w *world) varied(inputs journal.Inputs, saved int) journal.Outline {
	steps := strings.Split(inputs.Plan, ",")
	if i := saved + w.random.IntN(3); i < len(steps) {
		id, _, _ := strings.Cut(steps[i], "@")
		steps[i] = fmt.Sprint(id, "@", w.random.IntN(3))
	} else {
		inputs.Population = fmt.Sprint(w.random.IntN(3))
	}
	inputs.Plan = strings.Join(steps, ",")
	return outline(inputs)
}

// audit reads a history as an auditor would, from its entries alone.
func audit(run journal.Run, history journal.History, seen map[string]int) error {
	a := auditor{inForce: map[int]journal.Entry{}, seen: seen}
	for _, entry := range history.Entries {
		if err := a.read(entry); err != nil {
			return fmt.Errorf("entry %d: %w", entry.Seq, err)
		}
	}
	if a.saved != run.Saved || a.complete(run.Inputs) != run.Complete() {
		return fmt.Errorf("the entries say %d steps, complete %t, but the run does not",
			a.saved, a.complete(run.Inputs))
	}
	if run.Complete() && run.Target != run.Saved {
		return fmt.Errorf("the run rests at %d, short of its target %d", run.Saved, run.Target)
	}
	return history.Verify()
}

type auditor struct {
	saved   int
	last    time.Time
	inForce map[int]journal.Entry
	seen    map[string]int
}

func (a *auditor) read(entry journal.Entry) error {
	if entry.SavedAt.Before(a.last) {
		return fmt.Errorf("it is dated before %v", a.last)
	}
	a.last = entry.SavedAt
	a.seen[string(entry.Kind)]++
	for _, seq := range entry.Supersedes {
		old, ok := a.inForce[seq]
		if !ok || old.Kind == journal.KindReport && current(old, entry.Inputs) {
			return fmt.Errorf("it supersedes entry %d, which it does not change", seq)
		}
		a.seen["superseded "+string(old.Kind)]++
		delete(a.inForce, seq)
	}
	if entry.Kind == journal.KindReport && a.has(journal.KindReport, entry.Step) {
		return fmt.Errorf("%s is sealed twice", entry.Step)
	}
	a.inForce[entry.Seq] = entry
	for _, old := range a.inForce {
		if old.Kind == journal.KindReport && !current(old, entry.Inputs) {
			return fmt.Errorf("the report in entry %d is stale, but still in force", old.Seq)
		}
	}
	if entry.Kind == journal.KindStep {
		return a.readStep(entry)
	}
	return nil
}

func (a *auditor) readStep(entry journal.Entry) error {
	next := outline(entry.Inputs).Phases[a.saved+1]
	if entry.Step != next.Step {
		return fmt.Errorf("%s is saved in the place of %s", entry.Step, next.Step)
	}
	if next.Irreversible {
		a.seen["irreversible step"]++
		if !a.complete(entry.Inputs) || !a.has(journal.KindSafePoint, entry.Step) {
			return fmt.Errorf("%s slipped past the gate", entry.Step)
		}
	}
	a.saved++
	return nil
}

func (a *auditor) has(kind journal.Kind, step string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(a.inForce)), func(e journal.Entry) bool {
		return e.Kind == kind && e.Step == step
	})
}

func (a *auditor) complete(inputs journal.Inputs) bool {
	return !slices.ContainsFunc(outline(inputs).Phases[:a.saved+1], func(p journal.Phase) bool {
		return !a.has(journal.KindReport, p.Step)
	})
}

// current reports whether a fresh run of the inputs would give the sealed report.
func current(sealed journal.Entry, inputs journal.Inputs) bool {
	return slices.ContainsFunc(computed(journal.Run{Phases: outline(inputs).Phases}), func(s journal.Seal) bool {
		return s.Report.Digest == sealed.Seal.Digest
	})
}
