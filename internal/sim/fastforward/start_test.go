package fastforward_test

import (
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/bench/workload"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// Overload fails some resolvers at the first date.
// The other inputs are the benchmark's, since nearly all of populationtest's have a date in the past.
var beforeTheFirstDate = populationtest.Case{Plan: `
start: 2030-01-01
end: 3h
zone: {dnskey_ttl: 1m, signature_validity: 21d, resign_every: 5d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 1}]
steps: [{id: publish, at: 2h, publish: [K2]}]`, Groups: "groups: [{name: fleet, count: 200, software: unbound}]"}

func TestStartingAtTheFirstDateChangesNothing(t *testing.T) {
	var later atomic.Int64
	parallel.For(int(*cases/30)+1, func(n int) {
		seed, c := *firstCase+uint64(n), beforeTheFirstDate
		if n > 0 {
			w := must.Have(workload.Random(seed)).Scaled(0.0002)
			c = populationtest.Case{Plan: w.Plan, Groups: w.Population}
		}
		p, pop := c.Load(t)
		timeline := must.Have(keyset.Build(p))
		roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
		root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
		if root.FirstDate <= root.Origin || root.FirstDate >= root.End {
			return
		}
		later.Add(1)
		shares := load.NewShares(load.NewSchedule(root.Timeline))
		if n == 0 {
			shares = must.Have(reference.Rehearse(t.Context(), timeline, roster)).Shares
		}
		scene := &fastforward.Scene{Root: root, Shares: shares, Until: root.End, Cache: roster.Cache}
		slow, quick := &fastforward.Player{Scene: scene, EveryRestart: true}, &fastforward.Player{Scene: scene}
		at, shard := min(root.FirstDate+input.Minute, root.End), must.Have(roster.Shard(0))
		for i := range shard.Len() {
			var drawn population.Resolver
			shard.Draw(i, &drawn)
			for k := range drawn.Behaviours {
				must.Have(0, slow.Start(drawn.Key, &drawn.Behaviours[k], root.Origin))
				must.Have(0, quick.Start(drawn.Key, &drawn.Behaviours[k], at))
				must.Have(0, slow.Run(at))
				must.Have(0, quick.Run(at))
				want, got := slow.Resolver(), quick.Resolver()
				if want.Timers.Fetch != got.Timers.Fetch || want.Standing() != got.Standing() ||
					want.Holding() != got.Holding() {
					t.Errorf("case %d: %s has %+v and %+v, want %+v and %+v", seed, shard.AppendID(nil, i),
						got.Timers, got.Standing(), want.Timers, want.Standing())
				}
			}
		}
	})
	if later.Load() <= int64(*cases/100) {
		t.Errorf("only %d inputs begin before their first date", later.Load())
	}
}
