package journal_test

import (
	"errors"
	"testing"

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
