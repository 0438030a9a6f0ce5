package facts_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
)

func TestEitherOfTwoLooksOfOneDayMayShowAStolenKey(t *testing.T) {
	theft := new(*rollover)
	theft.Steps = slices.Clone(theft.Steps)
	theft.Steps[1].Compromise = []string{"K1"}
	theft.Steps[2].Remove, theft.Steps[2].Revoke = []string{"K1"}, nil
	for looks, want := range map[[2]string][2]int64{
		{"190d,K1 K2", "190d,K2"}:   {0, 1},
		{"190d,K2", "190d,K1 K2"}:   {0, 1},
		{"190d,K2", "190d5h,K1 K2"}: {0, 1},
		{"190d,K1 K2", "190d5h,K2"}: {0, 1},
		{"190d,K1 K2", "189d,K2"}:   {1, 0},
		{"190d,K1 K2", "191d,K2"}:   {0, 0},
	} {
		pop := after(t, unbound, state+looks[0], state+looks[1])
		job := must.Have(engine.NewJob(theft, pop.Manifest, pop.AllChunks(), 1))
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		if got := must.Have(phases, err)[3].Exposed; [2]int64{got.Resolvers, got.Unknown} != want {
			t.Errorf("%v: %s", looks, got)
		}
	}
}
