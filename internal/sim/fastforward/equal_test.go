package fastforward_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

var (
	cases     = flag.Uint64("cases", 600, "random cases in which to compare skipping with single steps")
	firstCase = flag.Uint64("first-case", 1, "seed of the first case")
	costly    = flag.Uint64("costly", 11, "only one case in so many may have weeks of past")
)

// In these, a slow clock's hold-down may be restarted by a site that is faster than the resolver's home.
func TestSkippingHeedsTheFastestSite(t *testing.T) {
	for seed, size := range map[uint64]int{24615438: 12, 24665323: 60} {
		c := populationtest.Brief(seed, size)
		if seed%3 == 0 {
			c = c.Flooded(seed)
		}
		if _, err := compare(t, c, seed); err != nil {
			t.Errorf("case %d: %v", seed, err)
		}
	}
}

func caseOf(seed uint64) populationtest.Case {
	c := populationtest.Brief(seed, []int{12, 12, 12, 60}[seed%4])
	if seed%(20**costly) == 0 {
		c = populationtest.Sized(seed, 3)
	}
	if seed%3 == 0 {
		c = c.Flooded(seed)
	}
	if seed%*costly != 0 {
		c = c.Recent()
	}
	return c
}

// Here a key counts as missing from the plan's start, until a restart in the past has that begin sooner.
func TestSkippingStopsForATimerThatARestartBringsForward(t *testing.T) {
	const seed = 63078955
	if _, err := compare(t, populationtest.Brief(seed, 60).Recent(), seed); err != nil {
		t.Error(err)
	}
}

// Here a mend sets a clock back, so the next start goes by when each key was accepted.
func TestSkippingLeavesAStartWithAClockSetBackToTheRules(t *testing.T) {
	const seed = 64322612
	if _, err := compare(t, populationtest.Brief(seed, 12).Recent(), seed); err != nil {
		t.Error(err)
	}
}

// Here a phase ends at the first date, and its record depends on whether a resolver has restarted.
func TestCoastingToTheFirstDateKeepsTheRecordBeforeIt(t *testing.T) {
	const seed = 31000237
	if _, err := compare(t, caseOf(seed), seed); err != nil {
		t.Error(err)
	}
}

// In the first a repair is due at the plan's start. In the second an observation follows a restart under overload.
func TestSkippingPassesOverNoDate(t *testing.T) {
	for _, seed := range []uint64{60002935, 60014274} {
		if _, err := compare(t, caseOf(seed), seed); err != nil {
			t.Errorf("case %d: %v", seed, err)
		}
	}
}

// In each a run of lost or of delivered fetches ends before the plan's start, where a mend is due.
func TestCoastingToAMendAtTheStartPassesOverNoDate(t *testing.T) {
	for _, seed := range []uint64{290121878, 290122454, 290127140, 290131046} {
		if _, err := compare(t, caseOf(seed), seed); err != nil {
			t.Errorf("case %d: %v", seed, err)
		}
	}
}

func TestCoastingThroughObservationsChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var looks atomic.Int64
	parallel.For(int(*cases/2), func(n int) {
		seed := *firstCase + uint64(n)
		c := populationtest.Watched(seed, []int{12, 36}[seed/2%2]).Recent()
		if seed%5 == 0 {
			c = c.Flooded(seed)
		}
		work, err := compare(t, c, seed)
		if err != nil {
			t.Errorf("case %d: %v\n%s", seed, err, c.Plan)
		}
		looks.Add(work.looks)
	})
	t.Logf("%d observations were turns", looks.Load())
	if *cases >= 100 && looks.Load() < int64(*cases) {
		t.Error("too few for this test to mean anything")
	}
}

// Every resolver of every case is compared to the plan's end: its records, and each time that it fails.
func TestSkippingChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var taken, stepped, played, followed, reached, legs, settled, defeats atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d events, in %d steps, of which %d took an edge, in %d cases",
			stepped.Load(), played.Load(), followed.Load(), reached.Load())
		t.Logf("%d legs were coasted, %d lulls settled, and overload failed %d times",
			legs.Load(), settled.Load(), defeats.Load())
		if *cases >= 100 && (played.Load() > stepped.Load()*3/4 || reached.Load() < int64(*cases)*3/4 ||
			min(legs.Load(), 10*settled.Load(), defeats.Load()) < int64(*cases)) {
			t.Error("too little was skipped, or learned, for this test to mean anything")
		}
	})
	for range runtime.GOMAXPROCS(0) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			for n := uint64(taken.Add(1)); n <= *cases; n = uint64(taken.Add(1)) {
				seed := *firstCase + n - 1
				c := caseOf(seed)
				work, err := compare(t, c, seed)
				if err != nil {
					t.Errorf("case %d: %v\n%s", seed, err, c.Plan)
				}
				stepped.Add(work.events)
				played.Add(work.steps)
				legs.Add(work.legs)
				settled.Add(work.settled)
				defeats.Add(work.defeats)
				followed.Add(work.edges)
				reached.Add(min(work.edges, 1))
			}
		})
	}
}

// work is the events of the plain scheduler, the players' Steps, counts, and the failures of overload.
type work struct{ events, steps, edges, legs, settled, looks, surveys, detours, secondStarts, defeats int64 }

func compare(t *testing.T, c populationtest.Case, seed uint64) (w work, err error) {
	p, pop := c.Load(t)
	if seed%2 == 1 && len(p.Steps) > 0 { // Then the accounts also say which keys each may trust.
		p.Steps[0].Compromise = p.Initial.Sign
	}
	timeline := must.Have(keyset.Build(p))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
	want := must.Have(reference.Rehearse(t.Context(), timeline, roster))

	root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
	if seed%7 != 0 { // In the others, a class begins to learn while its members are being played, if it ever does.
		root.LearnAtOnce()
	}
	judge := fastforward.Player{
		Scene: &fastforward.Scene{
			Root: root, Shares: want.Shares, Until: root.End, Cache: roster.Cache,
		}, Account: new(resolver.Account), EveryRestart: true,
	}
	// Only this one coasts.
	coasting := fastforward.Player{Scene: judge.Scene, Account: new(resolver.Account)}
	for number := range roster.Shards() {
		shard := must.Have(roster.Shard(number))
		for i := range shard.Len() {
			var drawn population.Resolver
			shard.Draw(i, &drawn)
			for k := range drawn.Behaviours {
				b, single := &drawn.Behaviours[k], &want.Accounts[shard.First+i][k]
				for _, player := range []*fastforward.Player{&judge, &coasting} {
					if err := player.Play(drawn.Key, b); err != nil {
						return w, err
					}
					got := player.Account
					if !slices.Equal(got.Records, single.Records) || !slices.Equal(got.Failures, single.Failures) {
						return w, fmt.Errorf("%s, every restart: %v, %+v\n%+v\nstepped %v\n        %v\nskipped %v\n        %v",
							shard.AppendID(nil, i), player.EveryRestart, *b, *b.Profile, single.Records, single.Failures,
							got.Records, got.Failures)
					}
				}
				w.defeats += defeatsIn(single)
			}
		}
	}
	return work{
		want.Events, judge.Steps, judge.Edges,
		coasting.Legs, coasting.Settled, coasting.Looks, coasting.Surveys, coasting.Detours, coasting.SecondStarts,
		w.defeats,
	}, err
}

func defeatsIn(account *resolver.Account) (defeats int64) {
	for _, failure := range account.Failures {
		if failure.Cause == verdict.Overload {
			defeats++
		}
	}
	return defeats
}

// One of these resolvers lists a state without a date after an observation of the plan's first second.
func TestAnObservationAtTheStartOutranksOneWithoutADate(t *testing.T) {
	const seed = 2073
	if _, err := compare(t, populationtest.Watched(seed, 12).Recent(), seed); err != nil {
		t.Error(err)
	}
}
