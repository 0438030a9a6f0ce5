package play_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

var (
	cases     = flag.Uint64("cases", 12, "random inputs of each kind to compare with the plain scheduler")
	firstCase = flag.Uint64("first-case", 1, "seed of the first")
)

func stageOf(p *plan.Plan, people *population.Population, seed uint64) play.Stage {
	roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), seed))
	root := fastforward.NewRoot(resolver.NewWorld(must.Have(keyset.Build(p))))
	return play.Stage{Root: root, Schedule: load.NewSchedule(root.Timeline), Roster: roster, Threads: 1, Room: 1 << 30}
}

func TestSharesAndRecordsEqualThePlainSchedulers(t *testing.T) {
	for kind, draw := range map[string]func(*testing.T, uint64) (*plan.Plan, *population.Population){
		"storm": func(t *testing.T, seed uint64) (*plan.Plan, *population.Population) {
			return storm.Any(seed).Load(t)
		},
		"rollover": func(t *testing.T, seed uint64) (*plan.Plan, *population.Population) {
			return populationtest.Brief(seed, 40).Flooded(seed).Load(t)
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			var short atomic.Uint64
			t.Cleanup(func() {
				t.Logf("%d of %d inputs had drops", short.Load(), *cases)
				if *cases >= 12 && short.Load() < *cases/3 {
					t.Error("too few had drops for this test to mean anything")
				}
			})
			for seed := *firstCase; seed < *firstCase+*cases; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					p, people := draw(t, seed)
					stage, lottery := stageOf(p, people, seed), load.Lottery{}
					stage.Threads, stage.Room = 1+int(seed%3), 1<<(18+seed%5*4)
					if seed%4 == 3 {
						lottery = load.Lottery{Number: int(seed % 7), Most: seed%8 == 3, Candidate: 1}
					}
					if compare(t, stage, lottery).Dropped() {
						short.Add(1)
					}
				})
			}
		})
	}
}

func compare(t *testing.T, stage play.Stage, lottery load.Lottery) *play.Play {
	t.Helper()
	root := stage.Root
	want, err := reference.Hold(t.Context(), root.Planned, stage.Roster, lottery)
	if err != nil {
		t.Fatal(err)
	}
	p := must.Have(play.New(t.Context(), stage, lottery, root.Origin))
	must.Have(0, p.Advance(t.Context(), root.End, math.MaxInt64, func(int64) {}))
	for now := root.Origin; now < root.End; {
		next := keyset.Never
		for site := range root.Sites {
			for _, way := range []load.Way{load.OverUDP, load.OverTCP} {
				plain, plainUntil := want.Shares.At(site, way, now)
				played, playedUntil := p.Shares.At(site, way, now)
				if plain != played {
					t.Fatalf("site %d has the share %d by way %d in second %d, want %d", site, played, way, now, plain)
				}
				next = min(next, plainUntil, playedUntil)
			}
		}
		now = next
	}
	stored := make([][]byte, len(root.Phases))
	for phase := range stored {
		if diff := cmp.Diff(want.Loads[phase], p.Figures(phase)); diff != "" {
			t.Fatalf("the load of phase %d (-plain +played):\n%s", phase, diff)
		}
		stored[phase] = p.Shares.Encode(phase, keyset.Never)
	}
	shares := must.Have(load.Decode(stage.Schedule, stored...))
	shares.Lottery.Number = lottery.Number
	compareRecords(t, stage, shares, want)
	return p
}

// compareRecords replays each resolver alone.
func compareRecords(t *testing.T, stage play.Stage, shares *load.Shares, want *reference.Outcome) {
	t.Helper()
	alone := fastforward.Player{
		Scene:   &fastforward.Scene{Root: stage.Root, Shares: shares, Until: stage.Root.End, Cache: stage.Roster.Cache},
		Account: new(resolver.Account),
	}
	var drawn population.Resolver
	for index, accounts := range want.Accounts {
		shard := must.Have(stage.Roster.Shard(stage.Roster.ShardOf(index)))
		shard.Draw(index-shard.First, &drawn)
		for k, plain := range accounts {
			must.Have(0, alone.Play(drawn.Key, &drawn.Behaviours[k]))
			if got := alone.Account; !slices.Equal(got.Records, plain.Records) || !slices.Equal(got.Failures, plain.Failures) {
				t.Fatalf("%s:\nplain %v %v\nalone %v %v", shard.AppendID(nil, index-shard.First),
					plain.Records, plain.Failures, got.Records, got.Failures)
			}
		}
	}
}
