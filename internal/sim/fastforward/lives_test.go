package fastforward_test

import (
	"fmt"
	"maps"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// counter is a Wire that adds up the tries of each second, site and way.
type counter struct {
	sums         map[load.Tries]int64
	sends, total int64
}

func (c *counter) Draw(load.Draw)            {}
func (c *counter) Flood(int64, *load.Floods) {}

func (c *counter) Send(t load.Tries) {
	c.sends++
	for at := t.First; at <= t.Last && t.Weight > 0; at += max(t.Period, 1) {
		c.sums[load.Tries{First: at, Site: t.Site, Way: t.Way}] += int64(t.Weight)
		c.total += int64(t.Weight)
	}
}

const livesPlan = `
start: 2030-01-01
end: 150d
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}}
keys: {A: {algorithm: RSASHA256, bits: 4096}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, propagation: 3h, outages: [{from: 20d, for: 2d}]}]
steps: [{id: publish, at: 30d, publish: [B]}, {id: switch, at: 90d, sign: [B]}, {id: remove, at: 120d, remove: [A]}]
`

const livesPopulation = `groups:
  - name: g
    count: 6
    software: %s
    installs: [{at: {uniform: [10d, 85d]}, anchors: [A, B]}]
    restarts: [%s]
`

func TestLivesAreToldAsIfEachWerePlayed(t *testing.T) {
	const nightly = "{every: 1d, offset: {uniform: [0h, 3h]}}"
	var played, told, estimated int64
	for _, ttl := range []string{"1h", "7h", "48h"} {
		for _, software := range []string{"unbound", "bind", "knot", "powerdns"} {
			for _, restarts := range []string{
				nightly, "{mean_gap: 2d}", nightly + ", {mean_gap: 9d}", nightly + ", {every: 7d, offset: 40d}",
			} {
				single, exact, rough := tellLives(t, fmt.Sprintf(livesPlan, ttl),
					fmt.Sprintf(livesPopulation, software, restarts))
				if !maps.Equal(single.sums, exact.sums) || rough.total < single.total*99/100 || rough.total > 2*single.total {
					t.Errorf("%s, %s, %s: the load is %d, but is told as %d, and roughly as %d",
						ttl, software, restarts, single.total, exact.total, rough.total)
				}
				played, told = played+single.sends, told+exact.sends
				estimated += rough.sends
			}
		}
	}
	if told > played/5 || estimated >= told {
		t.Errorf("%d tries took %d entries, and %d when told roughly", played, told, estimated)
	}
}

func tellLives(t *testing.T, planText, people string) (single, exact, rough counter) {
	p := must.Have(plan.Parse("plan.yaml", []byte(planText)))
	pop := must.Have(population.Parse("population.yaml", []byte(people)))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, must.Have(keyset.Build(p)), 1))
	root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
	root.LearnAtOnce()
	scene := &fastforward.Scene{Root: root, Shares: load.Alone(root.Timeline), Until: root.End}
	for _, c := range []*counter{&single, &exact, &rough} {
		c.sums = map[load.Tries]int64{}
	}
	shard := must.Have(roster.Shard(0))
	for i := range shard.Len() {
		var drawn population.Resolver
		var r resolver.Resolver
		shard.Draw(i, &drawn)
		r.Start(&resolver.Surroundings{World: root.World, Shares: scene.Shares}, drawn.Key, &drawn.Behaviours[0])
		for r.Connect(&single, resolver.Relays{}, 0); r.Next() < root.End; {
			r.Step()
		}
		for _, wire := range []*counter{&exact, &rough} {
			player := fastforward.Player{Scene: scene}
			if err := player.Start(drawn.Key, &drawn.Behaviours[0], player.Scene.Origin); err != nil {
				t.Fatal(err)
			}
			player.Resolver().Connect(wire, resolver.Relays{}, 0)
			teller := resolver.Reteller{Rough: true, Enough: func() bool { return false }}
			if wire == &rough {
				teller.Intercept(player.Resolver())
				teller.Begin(root.End)
			}
			if err := player.Run(root.End); err != nil {
				t.Fatal(err)
			}
			teller.Cut()
		}
	}
	return single, exact, rough
}
