package journal_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

func TestTwoOperatorsCannotBothBeRevoked(t *testing.T) {
	store := newStored(t)
	ledger := store.Ledger
	revoke := func(actor, member, other string) error {
		return apply(ledger, journal.Command{Actor: actor, ShutOut: &journal.ShutOut{
			Member: member, Role: "operator", Keys: []string{member + "'s key"}, Others: []string{other + "'s key"},
			Needed: 1,
		}}).Err
	}
	if err := revoke("first", "ann", "bob"); err != nil {
		t.Fatal(err)
	}
	if err := revoke("second", "bob", "ann"); fault.KindOf(err) != fault.Refused {
		t.Errorf("revoking the last operator: got %v, want a refusal", err)
	}
	if err := revoke("third", "ann", "bob"); err != nil {
		t.Errorf("a repeat: %v", err)
	}

	store.restart(t)
	got := store.Revocations()
	if len(got) != 1 || got[0].Key != "ann's key" || got[0].Actor != "first" || !cmp.Equal(got, ledger.Revocations()) {
		t.Errorf("after a checkpoint the revocations are %+v", got)
	}
}
