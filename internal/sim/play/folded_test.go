package play_test

import (
	"context"
	"math"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

// The least of these rooms forgets many runners, and the most hardly any.
func TestFoldedRunnersEqualThePlainScheduler(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+*cases/3; seed++ {
		p, people := storm.Any(seed).Load(t)
		stage := stageOf(p, people, seed)
		stage.Threads, stage.Room = 2, int64(stage.Roster.Len())*int64(130+seed%4*80)
		compare(t, stage, seed)
	}
}

func TestLittleRoomCostsLittleWork(t *testing.T) {
	const resolvers = 4000
	p, people := populationtest.Case{
		Plan: `
start: 2030-01-01
end: 12d
zone: {dnskey_ttl: 12h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 200}]`,
		Groups: `
groups: [{name: all, count: 4000, software: unbound, restarts: [{every: 1d, offset: {uniform: [3m, 3m5s]}}]}]`,
	}.Load(t)
	workWith := func(bytesEach int64) (work int) {
		config := stageOf(p, people, 1)
		config.Size, config.Room = config.Roster.Shards(), resolvers*bytesEach
		for shard := range config.Size {
			config.Portions = append(config.Portions, troupe.Portion{Shard: shard, To: config.Size})
		}
		all := must.Have(troupe.New(t.Context(), config))
		stage := play.Stage{Schedule: config.Schedule, Resolvers: resolvers, Slack: func() int { return 64 }}
		stage.Cast = func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
			answer := must.Have(all.Follow(ctx, cue))
			work += answer.Work
			return []*troupe.Answer{answer}, nil
		}
		played := play.New(stage, config.Lottery, 0)
		for played.Reached < config.Until {
			must.Have(0, played.Advance(t.Context(), config.Until, math.MaxInt64))
		}
		return work
	}
	if little, ample := workWith(200), workWith(4000); little > 2*ample {
		t.Errorf("a play took the work %d with little room, and %d with ample", little, ample)
	}
}
