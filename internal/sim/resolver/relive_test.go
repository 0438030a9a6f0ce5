package resolver_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/population/populationtest"
	"halvard.example/rollcall/verdict"
)

var restlessCases = flag.Uint64("restless-cases", 12, "random cases in which resolvers restart all the time")

// The engine's tests see only overloaded seconds. This one holds every attempt of a skipped life to its second.
func TestSkippedLivesMakeTheSameAttemptsAndRecords(t *testing.T) {
	for seed := range *restlessCases {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, pop := populationtest.New(seed).Load(t)
			timeline := must.Have(keyset.Build(p))
			roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
			world, shard, random := resolver.NewWorld(timeline), must.Have(roster.Shard(0)), rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				var drawn population.Resolver
				if shard.Draw(random.IntN(shard.Len()), &drawn); len(drawn.Behaviours) == 0 {
					continue
				}
				b := &drawn.Behaviours[0]
				makeRestless(b, timeline.End, random)
				want, got := relive(world, drawn.Key, b, stepSingly), relive(world, drawn.Key, b, runInTwoParts)
				if diff := cmp.Diff(want, got, cmp.AllowUnexported(resolver.Ending{})); diff != "" {
					b.Restarts, b.Outages = b.Restarts[:min(len(b.Restarts), 3)], b.Outages[:min(len(b.Outages), 3)]
					t.Fatalf("%s %+v (-stepped +skipped):\n%s", b.Profile.Name, *b, diff)
				}
			}
		})
	}
}

func makeRestless(b *population.Behaviour, end int64, random *rand.Rand) {
	gap := []int64{1200, 3600, 5 * 3600, day, 4 * day}[random.IntN(5)]
	regular, outageOneIn := random.IntN(2) == 0, []int{2, 50, 1 << 30}[random.IntN(3)]
	b.Upstream, b.Restarts, b.Outages = population.None, nil, nil
	for at := max(b.Born, 0) + 1 + random.Int64N(gap); at < end; {
		b.Restarts = append(b.Restarts, at)
		if random.IntN(outageOneIn) == 0 {
			from := at + random.Int64N(2)*random.Int64N(gap)
			b.Outages = append(b.Outages, keyset.Span{From: from, To: from + 1 + random.Int64N(gap)})
		}
		switch {
		case regular:
			at += gap
		case random.IntN(20) == 0:
			at += 1 + random.Int64N(20) // within a fetch
		default:
			at += 1 + random.Int64N(2*gap)
		}
	}
	b.Outages = keyset.Merge(b.Outages)
	if random.IntN(2) == 0 {
		b.State = population.State(random.IntN(3))
	}
}

func stepSingly(r *resolver.Resolver, end int64) {
	for r.Next().Second() < end {
		r.Step()
	}
}

func runInTwoParts(r *resolver.Resolver, end int64) {
	r.Run(end / 3)
	r.Run(end)
}

// outcome is a resolver's records, with its attempts as a sum of hashes. It implements model.Meter.
type outcome struct {
	Records              []resolver.Ending
	Failures             []verdict.Failure
	Attempts, Background uint64
}

func relive(w *resolver.World, key draw.Key, b *population.Behaviour, drive func(*resolver.Resolver, int64)) (o outcome) {
	var r resolver.Resolver
	var account resolver.Account
	r.Start(&resolver.Surroundings{World: w, Network: load.NewGate(make(load.Cutoffs, w.Lanes())), Meter: &o, Account: &account}, key, b)
	drive(&r, w.End)
	r.Finish(w.End)
	o.Records, o.Failures = account.Records, account.Failures
	return o
}

func hashAttempts(lane resolver.Lane, first, period, count int64) (sum uint64) {
	for i := range count {
		sum += draw.Key(period<<8 | int64(lane)).At(first + i*period)
	}
	return sum
}

func (o *outcome) Add(lane resolver.Lane, first, period, count int64) {
	o.Attempts += hashAttempts(lane, first, period, count)
}

func (o *outcome) AddEach(lane resolver.Lane, times resolver.Times, period int64) {
	for at := range times.All() {
		o.Add(lane, at, period, 1)
	}
}

func (o *outcome) AddBackground(lane resolver.Lane, first, period, count int64) {
	o.Background += hashAttempts(lane, first, period, count)
}
