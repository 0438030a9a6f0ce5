package play_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
)

// A troupe takes a runner for final by its last event. A defeat looks at earlier shares, and may end a run by those.
func TestARunnerIsNoOlderThanItsDraws(t *testing.T) {
	packed := 0
	for seed := range uint64(6) {
		p, people := storm.Any(seed).Load(t)
		stage := stageOf(p, people, seed)
		stage.Threads, stage.Room = 2, 1<<26
		shares := stored(hold(t, stage, seed))
		scene := &fastforward.Scene{Root: stage.Root, Shares: shares, Until: stage.Until, Cache: stage.Roster.Cache}
		player, shard := &fastforward.Player{Scene: scene, Eager: true}, must.Have(stage.Roster.Shard(0))
		var drawn population.Resolver
		for i := range shard.Len() {
			shard.Draw(i, &drawn)
			if len(drawn.Behaviours) == 0 {
				continue
			}
			latest, u := int64(0), fastforward.Runner{}
			log := load.Log{Grown: func(_ int, at int64) {
				if at < latest {
					player.Shorten(at + 1)
				}
				latest = max(latest, at)
			}}
			log.Open(shares, 0)
			must.Have(0, player.Start(drawn.Key, &drawn.Behaviours[0], scene.Origin))
			player.Connect(&log, resolver.Relays{}, scene.Origin)
			must.Have(0, player.Run(scene.Until))
			player.Pack(&u)
			if !u.Stands() || len(log.Draws) == 0 {
				continue
			}
			packed++
			for _, d := range log.Draws {
				if d.At > u.Last {
					t.Fatalf("seed %d: a runner's last event is in second %d, and it drew in %d", seed, u.Last, d.At)
				}
			}
		}
	}
	if packed < 100 {
		t.Errorf("only %d runners had draws", packed)
	}
}
