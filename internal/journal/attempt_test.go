package journal_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

func TestAnswersHoldAcrossARestart(t *testing.T) {
	store := newStored(t)
	ledger := store.Ledger
	register := func(run string, since uint64) journal.Command {
		o := outline(journal.Inputs{Plan: "publish"})
		return journal.Command{
			Run: run, Attempt: journal.Attempt{Intent: run, Since: since}, Register: &journal.Register{Outline: o},
		}
	}
	withdraw := func(run string, since uint64) journal.Command {
		return journal.Command{Run: run, Attempt: journal.Attempt{Intent: run, Since: since}, Withdraw: true}
	}
	before := ledger.Version()
	apply(ledger, register("saved", before))
	apply(ledger, withdraw("refused", before))

	store.restart(t)
	restarted := store.Ledger
	if err := apply(restarted, register("refused", before)).Err; !errors.Is(err, journal.ErrWithdrawn) {
		t.Errorf("a late copy of the refused write gave %v", err)
	}
	if outcome := apply(restarted, withdraw("saved", before)); outcome.Err != nil || outcome.Run.Name != "saved" {
		t.Errorf("a repeat whose first copy was saved just before its refusal gave %v", outcome.Err)
	}
	if err := apply(restarted, register("refused", restarted.Version())).Err; err != nil {
		t.Errorf("asking anew gave %v", err)
	}
}

// applyLate sends a command once a namesake of its run has taken a step in some format.
func applyLate(format int, late journal.Command) error {
	r := rollover{journal.NewLedger(), format}
	register := journal.Command{Register: &journal.Register{Outline: outline(journal.Inputs{Plan: "publish"})}}
	must.Have(r.apply(register))
	late.Attempt = journal.Attempt{Intent: "step", Since: r.Version()}
	must.Have(r.apply(journal.Command{Delete: &journal.Delete{Runs: []string{"real"}}}))
	step := &journal.Step{ID: "publish", After: must.Have(r.apply(register)).Position()}
	must.Have(r.apply(journal.Command{Step: step, Attempt: journal.Attempt{Intent: "step", Since: r.Version()}}))
	r.format = journal.CommandFormat
	_, err := r.apply(late)
	return err
}

func TestALateWriteGetsNoAnswerThatAnEarlierFormatGaveToANamesake(t *testing.T) {
	late := journal.Command{Step: &journal.Step{ID: "publish"}}
	for _, format := range []int{4, 5, journal.CommandFormat} {
		if err := applyLate(format, late); fault.KindOf(err) != fault.NotFound {
			t.Errorf("after format %d, it got %v", format, err)
		}
	}
}

func TestALateWriteStaysRefusedAfterAnUpgrade(t *testing.T) {
	for _, format := range []int{journal.CommandFormat - 1, journal.CommandFormat} {
		if err := applyLate(format, journal.Command{Withdraw: true}); !errors.Is(err, journal.ErrWithdrawn) {
			t.Errorf("after format %d, its withdrawal got %v", format, err)
		}
	}
}
