package journal_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func TestWholeRecordsDependOnNoCheckpointAndNoRefusal(t *testing.T) {
	testsize.Long(t)
	carriedOut := map[string]int{}
	for seed := range uint64(60) {
		w, twin := &world{random: rand.New(rand.NewPCG(seed, 1)), ledger: journal.NewLedger()}, newStored(t)
		records := w.ledger.WholeRecords()
		for range 200 {
			c, before := w.anyCommand(), records
			outcome, other := apply(w.ledger, c), apply(twin.Ledger, c)
			records = w.ledger.WholeRecords()
			if outcome.Err != nil && !cmp.Equal(before, records) || fmt.Sprint(outcome.Err) != fmt.Sprint(other.Err) {
				t.Fatalf("seed %d: %v and %v\n%s", seed, outcome.Err, other.Err, cmp.Diff(before, records))
			}
			for field, value := range reflect.ValueOf(c).Fields() {
				if !value.IsZero() && (outcome.Err == nil || c.Withdraw) {
					carriedOut[field.Name]++
				}
			}
			if w.random.IntN(8) > 0 {
				continue
			}
			twin.restart(t)
			if diff := cmp.Diff(records, twin.WholeRecords()); diff != "" {
				t.Fatalf("seed %d: the restarted ledger differs:\n%s", seed, diff)
			}
		}
	}
	for field := range reflect.TypeFor[journal.Command]().Fields() {
		isAction := field.IsExported() && (field.Type.Kind() == reflect.Pointer || field.Type.Kind() == reflect.Bool)
		if isAction && carriedOut[field.Name] == 0 && !slices.Contains([]string{"Planner", "Deletions"}, field.Name) {
			t.Errorf("no %s was carried out", field.Name)
		}
	}
}

// anyCommand is nextCommand with every action, and with r0 as a real rollover that needs an approval.
func (w *world) anyCommand() journal.Command {
	c, n := w.nextCommand(), w.random.IntN
	c.Actor, c.Note = fmt.Sprint("operator", n(2)), "note"
	c.Key = fmt.Sprint("key", n(8))
	if c.Register != nil && c.Run == "r0" {
		c.Register = &journal.Register{Outline: c.Register.Outline, Actual: true, Approvals: 1}
	}
	run, err := w.ledger.Run(c.Run)
	reason, date := []string{"", "why", "why"}[n(3)], time.Unix(int64(1+n(9)), 0).UTC()
	if c.Step != nil {
		c.Step = &journal.Step{ID: c.Step.ID, After: c.Step.After, PerformedAt: date, Approval: run.Approval, Reason: reason}
	}
	if err != nil || n(3) > 0 {
		return c
	}
	look := report.Look{At: date, Departures: []report.Departure{{Kind: "jump"}}[n(2):]}
	next := run.Phases[min(run.Saved+1, len(run.Phases)-1)].Step
	actions := []journal.Command{
		{Approve: &journal.Approve{Step: next, Seal: run.Approval, Reason: reason, TakeBack: n(6) == 0}},
		{Observe: &journal.Observe{Of: run.Inputs, Signals: []report.Signals{finding(date.Unix(), 400), lag(3)}[n(2)]}},
		{Watched: &journal.Watched{Of: run.Position(), Looks: report.Watch{look}}},
	}
	if n(6) == 0 {
		actions = []journal.Command{
			{Alarm: &journal.Alarm{Epoch: run.Epoch}}, {Halt: &journal.Halt{Version: run.Version, Reason: "no memory"}},
			{Delete: &journal.Delete{Runs: []string{c.Run}}}, {ShutOut: &journal.ShutOut{Keys: []string{"key0"}}},
			{KeepStudy: must.Have(journal.NewKeepStudy("remedy", run.Position(), []byte("{}")))},
			{Found: &journal.SealedFound{Head: run.Head, Found: journal.Found{Loosened: []string{next}}}},
			{Recover: true}, {Restored: true}, {Cancel: true}, {Withdraw: true, RequestID: fmt.Sprint(len(w.sent) + 1)},
		}
	}
	action := actions[n(len(actions))]
	action.Run, action.At = c.Run, c.At
	action.Actor, action.Key = c.Actor, c.Key
	return action
}
