package journal_test

import (
	"errors"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
)

func TestOldRequestsAreForgottenAndNeverActAgain(t *testing.T) {
	testsize.Long(t)
	ledger := newStored(t)
	register := func(run, id string, since uint64) journal.Command {
		return journal.Command{
			Run: run, RequestID: id, Attempt: journal.Attempt{Intent: run, Since: since},
			Register: &journal.Register{Outline: outline(journal.Inputs{Plan: "publish"})},
		}
	}
	withdraw := func(count int) {
		for range count {
			since := ledger.Version()
			id := journal.NewRequestID(since)
			attempt := journal.Attempt{Intent: id, Since: since}
			apply(ledger.Ledger, journal.Command{RequestID: id, Attempt: attempt, Withdraw: true})
		}
		ledger.restart(t)
	}
	ledger.Apply([]byte(`{"format": 2, "request_id": "of-format-2", "withdraw": true}`))
	ledger.restart(t)
	dated := journal.NewRequestID(1)
	for run, id := range map[string]string{"a": dated, "b": "undated", "c": ""} {
		apply(ledger.Ledger, register(run, id, 1))
		apply(ledger.Ledger, journal.Command{Run: run, Delete: &journal.Delete{Runs: []string{run}}})
	}

	withdraw(60_000)
	refused := register("d", "of-format-2", ledger.Version())
	if err := apply(ledger.Ledger, refused).Err; !errors.Is(err, journal.ErrWithdrawn) {
		t.Errorf("a request that an earlier release withdrew gives %v", err)
	}
	withdraw(40_000)
	if most, left := 2*(65_536+4_096)+10, len(ledger.records.Keys("")); left > most {
		t.Errorf("100,000 requests left %d records, want at most %d", left, most)
	}
	now := ledger.Version()
	for name, late := range map[string]journal.Command{
		"a dated id":               register("a", dated, now),
		"an undated id":            register("b", "undated", now),
		"no id, but its beginning": register("c", "", 1),
		"an id of format 2":        register("d", "of-format-2", now),
		"a withdrawal":             {RequestID: "undated", Withdraw: true},
	} {
		if err := apply(ledger.Ledger, late).Err; !errors.Is(err, journal.ErrForgotten) || len(ledger.Summaries()) > 0 {
			t.Errorf("%s gives %v, and leaves %d runs", name, err, len(ledger.Summaries()))
		}
	}
	for i, id := range []string{journal.NewRequestID(now), "another undated", ""} {
		if err := apply(ledger.Ledger, register(fmt.Sprint("new-", i), id, now)).Err; err != nil {
			t.Errorf("a new request with the id %q gives %v", id, err)
		}
	}
}
