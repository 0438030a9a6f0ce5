package observe_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

var drawnRecords = flag.Uint64("records", 20, "how many records to write in several orders")

// A write is one of a record's, which has its own day.
type write struct {
	// rank is 0 for an amendment, and 1 for a finding.
	rank  int
	words string
	save  func(record)
}

func drawWrite(random *rand.Rand, date int) write {
	oneOf := func(values ...string) string { return values[random.IntN(len(values))] }
	host := oneOf("bank", "shop", "new")
	switch random.IntN(7) {
	case 0:
		plan := servicetest.Text(servicetest.Plan + "limits: {users_failing: 10%}")
		return write{0, "a higher limit", func(r record) { r.amend(service.AmendRequest{Plan: plan}) }}
	case 1, 2:
		rows := oneOf("id,users\nnew,50000\n", "id,updates,observed_at\nbank,manual,2027-04-02\n",
			fmt.Sprintf("id,learned,observed_at\nshop,K1 K2,2027-06-%02d\n", date))
		return write{0, rows, func(r record) { r.amend(service.AmendRequest{Update: csv(rows)}) }}
	case 3:
		look := report.Look{Site: oneOf("", "north"), At: time.Date(2027, 6, date, 0, 0, 0, 0, time.UTC)}
		look.Departures = []report.Departure{{Kind: "keys", Message: fmt.Sprint(date)}}[random.IntN(2):]
		return write{1, fmt.Sprint(look), func(r record) {
			of := r.Compute(r.T, "r").Position()
			must.Have(r.SaveWatch(r.Context(), service.WatchRequest{Run: "r", Of: of, Looks: report.Watch{look}}))
		}}
	}
	line := host + " " + oneOf("1", "1,2", "1,2")
	return write{1, fmt.Sprint(date, " ", line), func(r record) { r.save(june(date, line)) }}
}

// The truth is what the findings show if they come by date, and after every amendment.
// The gate may be stricter in another order, since no amendment lifts a finding that was saved before it.
func TestNoOrderOfWritesOpensTheGate(t *testing.T) {
	for seed := range *drawnRecords {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, writes := rand.New(rand.NewPCG(seed, 0)), make([]write, 5)
			for i := range writes {
				writes[i] = drawWrite(random, 10+i)
			}
			slices.SortStableFunc(writes, func(a, b write) int { return a.rank - b.rank })
			var truth string
			for round := range 3 {
				r, story := newNamed(t, "bank,50000\nshop,50000\n"), ""
				seal, objections := r.Compute(t, "r").Approval, ""
				for i := range writes {
					writes[i].save(r)
					story += fmt.Sprintf("%q ", writes[i].words)
					newSeal, now := r.Compute(t, "r").Approval, r.objections()
					if newSeal == seal && now != objections {
						t.Errorf("after %s, one seal covers %q and %q", story, objections, now)
					}
					seal, objections = newSeal, now
				}
				switch {
				case round == 0:
					truth = objections
				case truth != "" && objections == "":
					t.Errorf("the gate is open after %s, although %s", story, truth)
				case truth == "" && objections != "":
					t.Logf("the gate is stricter after %s: %s", story, objections)
				}
				random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
			}
		})
	}
}
