package engine_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
)

// The generated resolvers have equal users, and their shards come in a scattered order.
func TestAHeadcountIsTheSameHoweverItIsDealt(t *testing.T) {
	t.Parallel()
	const groups = `groups: [{name: fleet, count: 3}, {name: low, count: 2500}, {name: many, count: 9000, users: 3000}]
mends: [{owners: [a], add_keys: [K2], from: 50d}, {owners: [b], tcp: false, from: 70d}]`
	for seed := range uint64(3) {
		r := rand.New(rand.NewPCG(seed, 45))
		job := must.Have(updated(t, jobToRevise(groups, drawRows(r, 2500, 2500)), drawRows(r, 200, 2500)))
		task, sum := job.HeadcountTask(), new(engine.Result)
		for from := 0; from < job.Shards(); {
			part := engine.Range{From: from, To: min(from+1+r.IntN(8), job.Shards())}
			must.Have(0, sum.Merge(must.Have(job.Compute(t.Context(), task, part, engine.Options{Threads: int(seed)}))))
			from = part.To
		}
		users, stakes := job.HeadsIn(t.Context(), sum)
		if wantUsers, want := job.PlainHeads(); stakes != want || !maps.Equal(users, wantUsers) {
			t.Errorf("case %d: the stakes are %.400s, not %.400s, or else the denials differ", seed, stakes, want)
		}
	}
}
