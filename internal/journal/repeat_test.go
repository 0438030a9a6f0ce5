package journal_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

func TestAWriteThatMayHaveBeenSavedIsNotRefused(t *testing.T) {
	ledger := journal.NewLedger()
	register := func(model string) error {
		request := &journal.Register{Outline: outline(journal.Inputs{Plan: "publish", Model: model})}
		return apply(ledger, journal.Command{Run: "r", Register: request}).Err
	}
	must.Have(0, register("5"))
	for _, err := range []error{register("6"), journal.ErrForgotten} {
		if fault.KindOf(err) != fault.Unavailable || !journal.CannotTell(err) {
			t.Errorf("got %v, of the kind %s", err, fault.KindOf(err))
		}
	}
}
