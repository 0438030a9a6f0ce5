package troupe_test

import (
	"bytes"
	"context"
	"flag"
	"math"
	"testing"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
)

var (
	cases     = flag.Uint64("cases", 6, "random inputs to play with a stock and without")
	firstCase = flag.Uint64("first-case", 1, "seed of the first")
)

// holdFrom plays from a second on. It also returns the Starts of its troupe's first cue.
func holdFrom(t *testing.T, config troupe.Config, from int64) (_ *load.Shares, starts int64) {
	t.Helper()
	all := must.Have(troupe.New(t.Context(), config))
	cast := func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
		answer, err := all.Follow(ctx, cue)
		if cue.Afresh {
			starts = all.Starts()
		}
		return []*troupe.Answer{answer}, err
	}
	slack := func() int { return 8 }
	stage := play.Stage{Schedule: config.Schedule, Resolvers: config.Roster.Len(), Cast: cast, Slack: slack}
	p := play.New(stage, config.Lottery, from)
	for p.Reached < config.Until {
		must.Have(0, p.Advance(t.Context(), config.Until, math.MaxInt64))
	}
	return p.Shares, starts
}

func TestAStockChangesNoShare(t *testing.T) {
	lotteries := []load.Lottery{{}, {Number: 1, Most: true}, {Number: 2, Candidate: 1}, {Number: 3}, {}}
	var starts [5]int64
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		inputs := [...]populationtest.Case{
			storm.Weeks(seed), populationtest.Brief(seed, 40).Flooded(seed),
			populationtest.Changing(seed, 24).Recent().Flooded(seed),
		}
		p, people := inputs[seed%3].Load(t)
		roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), seed))
		root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
		config := troupe.Config{
			Root: root, Schedule: load.NewSchedule(root.Timeline), Roster: roster, Until: root.End,
			Size: roster.Shards(), Threads: 2, Room: 1 << 28,
		}
		for shard := range roster.Shards() {
			config.Portions = append(config.Portions, troupe.Portion{Shard: shard, To: roster.Shards()})
		}
		for i, lottery := range lotteries {
			if i == len(lotteries)-1 {
				memo.Shared.Empty()
			}
			config.Lottery, config.Recurs = lottery, false
			want, _ := holdFrom(t, config, root.Origin)
			config.Recurs = true
			got, started := holdFrom(t, config, min(want.NextDropAnywhere(root.Origin), root.End-1))
			starts[i] += started
			for phase := range root.Phases {
				if !bytes.Equal(want.Encode(phase, root.End), got.Encode(phase, root.End)) {
					t.Fatalf("seed %d: the shares of lottery %d differ in phase %d", seed, i, phase)
				}
			}
		}
	}
	if warm := starts[3]; warm+warm/4 >= min(starts[0], starts[4]) {
		t.Errorf("actors were taken from the origin %v times, although the fourth lottery has a stock that the ends lack", starts)
	}
}
