package play_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

const faultyPlan = `
start: 2030-01-01
end: 300d
zone:
  dnskey_ttl: 1d
  signature_validity: 14d
  resign_every: 7d
  zsk: {algorithm: ED25519, roll_every: 30d}
  faults: [{from: 8d, for: 280d, kind: %s}]
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [%s]`

func TestNoRoundOutgrowsThePopulation(t *testing.T) {
	var manySites []string
	for i := range 40 {
		site := fmt.Sprintf("{name: s%d, udp_per_second: 1, outages: [{from: %dd, for: 1h}]}", i, 40+5*i)
		manySites = append(manySites, site)
	}
	for name, c := range map[string]struct {
		fault, sites, software string
		until                  int64
	}{
		"signatures run out":       {"signer-stopped", "{name: a, udp_per_second: 100}", "unbound", 21*input.Day + 5},
		"floods change with sites": {"bad-signatures", strings.Join(manySites, ", "), "bind", 9 * input.Day},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, people := populationtest.Case{
				Plan:   fmt.Sprintf(faultyPlan, c.fault, c.sites),
				Groups: "groups: [{name: all, count: 2000, software: " + c.software + "}]",
			}.Load(t)
			config := stageOf(p, people, 1)
			config.Portions, config.Size = []troupe.Portion{{To: 1}}, 1
			config.Room = 1 << 30
			all, most := must.Have(troupe.New(t.Context(), config)), 0
			stage := play.Stage{Schedule: config.Schedule, Resolvers: config.Roster.Len(), Room: config.Room}
			stage.Slack = func() int { return 64 }
			stage.Cast = func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
				answer := must.Have(all.Follow(ctx, cue))
				most = max(most, answer.Work+answer.Watched)
				return []*troupe.Answer{answer}, nil
			}
			played := play.New(stage, config.Lottery, 0)
			for played.Reached < c.until {
				must.Have(0, played.Advance(t.Context(), config.Until, math.MaxInt64))
			}
			if most > 500*config.Roster.Len() || !played.Dropped() {
				t.Errorf("a round had %d entries; any drops: %t", most, played.Dropped())
			}
		})
	}
}
