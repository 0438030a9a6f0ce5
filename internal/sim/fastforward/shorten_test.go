package fastforward_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A troupe takes a Runner for final by its Last. Of two series that are skipped together, the second may end sooner.
func TestARunnerOfAShortenedRunKnowsItsLastFetch(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, restlessPlan, 31)))
	p.Zone.DNSKEYTTL *= 6
	people := must.Have(population.Parse("population.yaml", []byte(
		"groups: [{name: g, count: 200, software: knot, max_ttl: 50m, restarts: [{mean_gap: 2d}]}]")))
	roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), 1))
	root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
	root.LearnAtOnce()
	player := fastforward.Player{
		Scene: &fastforward.Scene{Root: root, Shares: census.Shares(root.Timeline), Until: root.End, Cache: roster.Cache},
	}
	shard, packed := must.Have(roster.Shard(0)), 0
	for i := range shard.Len() {
		var drawn population.Resolver
		shard.Draw(i, &drawn)
		player.Eager = i%2 == 0 // It then skips by proofs, and otherwise as a Runner.
		if err := player.Start(drawn.Key, &drawn.Behaviours[0], 0); err != nil {
			t.Fatal(err)
		}
		left, last := 2+i%23, keyset.Always
		log := load.Log{Grown: func(entries int, at int64) {
			left, last = left-entries, max(last, at)
			if left <= 0 {
				player.Shorten(at + 1)
			}
		}}
		log.Open(player.Scene.Shares, 0)
		player.Connect(&log, resolver.Relays{}, 0)
		if err := player.Run(root.End); err != nil {
			t.Fatal(err)
		}
		var runner fastforward.Runner
		player.Pack(&runner)
		if !runner.Stands() {
			continue
		}
		packed++
		if int64(runner.Last) < last {
			t.Errorf("resolver %d has fetched in second %d, but its last event is said to be in %d", i, last, runner.Last)
		}
	}
	if packed < shard.Len()/2 {
		t.Errorf("only %d became runners", packed)
	}
}
