package play_test

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

const roomPlan = `
start: 2030-01-01
end: %s
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: publish, at: 1h, publish: [K2]}]
sites: [{name: a, udp_per_second: %d}]`

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestATroupeWithoutRoomKeepsToTheManualsFigure(t *testing.T) {
	testsize.Long(t)
	const resolvers, bytesEach, tables = 20_000, 512, 2 << 20
	restarts := func(every string) string { return "restarts: [{every: " + every + ", offset: {uniform: [3m, 3m5s]}}]" }
	for name, c := range map[string]struct {
		end, ttl, group string
		capacity        int
	}{
		"nightly": {"12d", "48h", "software: unbound, " + restarts("1d"), resolvers / 10},
		"starved": {"50h", "48h", "software: unbound, " + restarts("1d"), resolvers / 200},
		"hourly":  {"6h", "48h", "software: bind, " + restarts("1h"), resolvers / 10},
		"steady":  {"5h", "1h", "software: unbound", resolvers / 4000},
	} {
		t.Run(name, func(t *testing.T) {
			p, people := populationtest.Case{
				Plan:   fmt.Sprintf(roomPlan, c.end, c.ttl, c.capacity),
				Groups: fmt.Sprintf("groups: [{name: all, count: %d, %s}]", resolvers, c.group),
			}.Load(t)
			config := stageOf(p, people, 1)
			config.Size = config.Roster.Shards()
			for shard := range config.Size {
				config.Portions = append(config.Portions, troupe.Portion{Shard: shard, To: config.Size})
			}
			var most, work int
			before := liveBytes()
			all := must.Have(troupe.New(t.Context(), config))
			stage := play.Stage{Schedule: config.Schedule, Resolvers: resolvers, Slack: func() int { return 1024 }}
			stage.Cast = func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
				answer := must.Have(all.Follow(ctx, cue))
				work += answer.Work + answer.Watched
				if work > resolvers {
					most = max(most, liveBytes()-before)
					work = 0
				}
				return []*troupe.Answer{answer}, nil
			}
			played := play.New(stage, config.Lottery, 0)
			for played.Reached < config.Until {
				must.Have(0, played.Advance(t.Context(), config.Until, math.MaxInt64))
			}
			if each := (most - tables) / resolvers; each > bytesEach || !played.Dropped() {
				t.Errorf("it held %d bytes for each resolver; any drops: %t", each, played.Dropped())
			}
		})
	}
}
