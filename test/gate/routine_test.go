package gate_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/report"
)

var (
	records   = flag.Int("records", 0, "how many records to draw (by default as many as there are kinds of amendment)")
	firstSeed = flag.Int("first-seed", 0, "the seed of the first record")
	resolvers = flag.Int("resolvers", 100, "the size of each record")
	released  = flag.String("released", "", "an earlier release's program, whose objections to the same records are counted")
)

// try saves an amendment of one kind. It fails if no draw is taken, and with a refusal if one met that.
func (r *record) try(m maker) (_ class, err error) {
	const draws, refusals = 400, 8
	err, refused := fmt.Errorf("no draw changed anything for sure"), 0
	for i := 0; i < draws && refused < refusals; i++ {
		w, c := m.draw(r)
		if c == unclear {
			continue
		}
		if w.whole != nil && r.joined { // The files lack those whom an update brought, so they leave.
			c = needsReason
		}
		before := r.run().Inputs
		switch failure := r.amend(w); {
		case failure == nil && r.run().Inputs != before:
			r.made++
			return c, nil
		case fault.KindOf(failure) == fault.Refused:
			err, refused = failure, refused+1
		case failure != nil && refused == 0:
			err = failure
		}
	}
	return unclear, err
}

// noAmendment names the fields of which no draw is valid: they name other files, have only one value, or are the
// initial key set, on which every step depends.
var noAmendment = []string{
	"plan format", "plan keys.*.file", "plan keys.*.tag", "population inventories", "population include",
	"plan initial.publish", "plan initial.sign", "plan initial.published_since",
}

// keep makes one amendment of a given kind among up to three others, in any order and around the first two steps.
func (r *record) keep(own maker, all []maker) (reasons int, outcome string) {
	kinds := []maker{own}
	for range r.random.IntN(4) {
		kinds = append(kinds, oneOf(r.random, oneOf(r.random, all[:routineMakers], all[:routineMakers], all)...))
	}
	r.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	for _, m := range kinds {
		for r.saved < 2 && r.random.IntN(2) == 0 {
			r.step()
		}
		c, err := r.try(m)
		switch {
		case m.name != own.name:
		case fault.KindOf(err) == fault.Refused:
			outcome = "its own kind is refused"
		case err != nil:
			outcome = "its own kind was not drawn"
		}
		if c == needsReason {
			reasons++
		}
		isRoutine := func(a report.Amendment) bool { return !a.NotRoutine }
		if listed := slices.DeleteFunc(slices.Clone(r.compute().Amendments), isRoutine); len(listed) != reasons {
			r.Fatalf("after %s, %d amendments are not routine, but the report lists %v\n%s", m.name, reasons, listed, r.story())
		}
	}
	for r.saved < 2 {
		r.step()
	}
	return reasons, outcome
}

func TestOnlyRoutineAmendmentsLeaveTheGateOpen(t *testing.T) {
	all, count := makers(), *records
	if count == 0 {
		count = len(all)
	}
	var mutex sync.Mutex
	seen := map[string]int{}
	note := func(what string) {
		mutex.Lock()
		defer mutex.Unlock()
		seen[what]++
	}
	t.Cleanup(func() { t.Logf("%d kinds of amendment: %#v", len(all), seen) })
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		if testing.Short() && seed%10 != 0 {
			continue
		}
		const stride = 7919 // A prime, so that a few records have kinds from all over the list.
		own := all[seed*stride%len(all)]
		if seed%5 == 4 { // Few fields are routine, and the records with nothing else matter too.
			own = all[seed/5%routineMakers]
		}
		t.Run(fmt.Sprint(seed, " ", own.name), func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, uint64(seed), *resolvers)
			reasons, outcome := r.keep(own, all)
			if outcome != "" {
				note(outcome)
			}
			refusal, shown := r.askGate(), must.Have(r.Report(t.Context(), "real")).Objections
			if (refusal != nil) != (len(shown) > 0) || strings.Contains(fmt.Sprint(refusal), "not routine") != (reasons > 0) {
				t.Errorf("%d are not routine, the report says %q, and the gate %v\n%s", reasons, shown, refusal, r.story())
			}
			note(fmt.Sprintf("all routine %t, other objections %t", reasons == 0, len(shown) > min(reasons, 1)))
			if *released != "" {
				theirs, err := r.objectionsOf(*released)
				note(fmt.Sprintf("released: taken %t, objects %t, this one objects %t", err == nil, len(theirs) > 0, refusal != nil))
				if len(theirs) > 0 && refusal == nil {
					t.Logf("only the earlier release objects: %q\n%s", theirs, r.story())
				}
			}
		})
	}
}

// Otherwise the gate would be closed whatever the amendments are.
func TestTheRecordsBeginWithAnOpenGate(t *testing.T) {
	r := newRecord(t, 0, *resolvers)
	r.step()
	r.step()
	if err := r.askGate(); err != nil {
		t.Error(err, must.Have(r.Report(t.Context(), "real")).Reason)
	}
}

// A field that no draw can change would pass the other test unseen.
func TestEveryFieldIsAmendedOrRefused(t *testing.T) {
	for seed, m := range makers() {
		if slices.Contains(noAmendment, m.name) || testing.Short() && seed%10 != 0 {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, uint64(seed), 100)
			c, err := r.try(m)
			if err != nil && fault.KindOf(err) != fault.Refused {
				t.Fatal(err)
			}
			entries := must.Have(r.Journal(t.Context(), "real")).Entries
			if last := entries[len(entries)-1]; err == nil && last.Routine != (c == routine) {
				t.Errorf("the entry says routine %t, %q\n%s", last.Routine, last.NotRoutine, r.story())
			}
		})
	}
}
