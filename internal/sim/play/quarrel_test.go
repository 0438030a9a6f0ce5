package play_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
)

// Each step takes hours to reach all sites, so that one may still serve the set from before the last.
const quarrelPlan = `
start: 2030-01-01
end: 20h
zone: {dnskey_ttl: 10m, signature_validity: 21d, resign_every: 5d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 1, tcp_per_second: 1}, {name: b, propagation: %dm, udp_per_second: 1},
  {name: c, propagation: %dm, tcp_per_second: 1, frozen: [{from: %dh, for: 5h}]}]
steps: [{id: publish, at: 1h, publish: [K2]}, {id: switch, at: 6h, sign: [K2]}, {id: revoke, at: %dh, revoke: [K1]}]`

const quarrelPopulation = `
profiles: {quick: {base: unbound, add_hold_down: 30m}}
groups:
  - {name: forgetful, count: 60, software: quick, state: lost, restarts: [{mean_gap: 4h}]}
  - name: any
    count: 200
    software: {mix: [{share: 40%%, value: bind}, {share: 40%%, value: unbound}, {share: 20%%, value: knot}]}
    state: {mix: [{share: 70%%, value: kept}, {share: 30%%, value: lost}]}
    updates: {mix: [{share: 70%%, value: automatic}, {share: 30%%, value: manual}]}
    anchors: {mix: [{share: 10%%, value: [K1]}, {share: 85%%, value: [K1, K2]}, {share: 5%%, value: [K2]}]}
    restarts: [{mean_gap: %dh, share: 50%%}, {every: 2h, offset: {uniform: [0s, 20s]}, share: 30%%}]`

func TestRunnersGoOnBetweenSitesWithOtherKeysAsInThePlainScheduler(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+*cases/10+2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			p, people := populationtest.Case{
				Plan:   fmt.Sprintf(quarrelPlan, random.IntN(90), random.IntN(240), random.IntN(14), 7+random.IntN(9)),
				Groups: fmt.Sprintf(quarrelPopulation, 1+random.IntN(9)),
			}.Load(t)
			stage := stageOf(p, people, seed)
			stage.Threads, stage.Room = 2, 1<<26
			if !compare(t, stage, seed).Dropped() {
				t.Error("nothing was dropped, so this test means nothing")
			}
		})
	}
}

func TestARunnerWithBothKeysOutlastsAChangeOfSigner(t *testing.T) {
	p, people := populationtest.Case{
		Plan:   fmt.Sprintf(quarrelPlan, 55, 55, 14, 13),
		Groups: "groups: [{name: ready, count: 40, software: bind, anchors: [K1, K2]}]",
	}.Load(t)
	stage := stageOf(p, people, 1)
	shares, shard := load.NewShares(stage.Schedule), must.Have(stage.Roster.Shard(0))
	scene := &fastforward.Scene{Root: stage.Root, Shares: shares, Until: stage.Until, Cache: stage.Roster.Cache}
	player, outlasted := &fastforward.Player{Scene: scene, Eager: true}, 0
	for i := range shard.Len() {
		var drawn population.Resolver
		var u fastforward.Runner
		shard.Draw(i, &drawn)
		must.Have(0, player.Start(drawn.Key, &drawn.Behaviours[0], scene.Origin))
		must.Have(0, player.Run(5*input.Hour))
		player.Pack(&u)
		player.RunOn(&u, 8*input.Hour, nil, 0)
		if u.Next() >= 8*input.Hour {
			outlasted++
		}
	}
	if outlasted < shard.Len()/2 {
		t.Errorf("only %d of %d runners came through", outlasted, shard.Len())
	}
}
