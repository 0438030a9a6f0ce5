package play_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var (
	cases     = flag.Uint64("cases", 12, "random inputs of each kind to compare with the plain scheduler")
	firstCase = flag.Uint64("first-case", 1, "seed of the first")
)

func stageOf(p *plan.Plan, people *population.Population, seed uint64) troupe.Config {
	roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), seed))
	root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
	return troupe.Config{Root: root, Schedule: load.NewSchedule(root.Timeline), Roster: roster, Until: root.End}
}

// company returns a cast of troupes that share only encoded messages. Now and then it loses one, leaves
// them no ration, gives them time to get ahead, or hands an answer in early.
func company(config troupe.Config, random *rand.Rand) play.Cast {
	shards := config.Roster.Shards()
	troupes, rounds := make([]*troupe.Troupe, min(shards, 1+random.IntN(3))), 0
	timing := rand.New(rand.NewPCG(uint64(shards), uint64(len(troupes))))
	return func(ctx context.Context, sent *troupe.Cue) (answers []*troupe.Answer, err error) {
		var cue troupe.Cue
		must.Have(0, cue.UnmarshalBinary(must.Have(sent.MarshalBinary())))
		if random.IntN(4) == 0 {
			cue.Ration, cue.Wary = 0, cue.Window
		}
		for i := range troupes {
			if troupes[i] == nil {
				own := config
				from, to := shards*i/len(troupes), shards*(i+1)/len(troupes)
				for shard := range shards {
					own.Portions = append(own.Portions, troupe.Portion{Shard: shard, From: from, To: to})
				}
				own.Size = to - from
				troupes[i] = must.Have(troupe.New(ctx, own))
			}
			answers = append(answers, new(troupe.Answer))
			must.Have(0, answers[i].UnmarshalBinary(must.Have(must.Have(troupes[i].Follow(ctx, &cue)).MarshalBinary())))
			if timing.IntN(2) == 0 {
				sent.Early(answers[i])
			}
			troupes[i].GetAhead([]int{0, 1, math.MaxInt}[random.IntN(3)])
		}
		rounds++
		if random.IntN(rounds+8) == 0 {
			troupes[random.IntN(len(troupes))] = nil
			return nil, play.ErrRecast
		}
		if random.IntN(rounds/4+8) == 0 { // Otherwise a lone troupe would never begin afresh as a survivor.
			return nil, play.ErrRecast
		}
		return answers, nil
	}
}

// hold plays to the end. Now and then it goes on from what was saved, with another cast.
func hold(t *testing.T, config troupe.Config, seed uint64) *play.Play {
	t.Helper()
	return holdWith(t, config, seed, false)
}

func holdWith(t *testing.T, config troupe.Config, seed uint64, withoutFigures bool) *play.Play {
	t.Helper()
	root, random := config.Root, rand.New(rand.NewPCG(seed, 0))
	cues := seed
	slack := func() int {
		cues++
		if cues/32%4 == 3 { // The troupes are then many, and far away.
			return 1 << 16
		}
		return 1 << (seed % 7)
	}
	stage := play.Stage{
		Schedule: config.Schedule, Resolvers: config.Roster.Len(), Cast: company(config, random),
		Slack: slack, Room: config.Room, WithoutFigures: withoutFigures, Until: root.End,
	}
	p := play.New(stage, config.Lottery, root.Origin)
	for rounds := 0; p.Reached < root.End; rounds++ {
		stop := root.End
		if seed%2 == 0 { // The troupes then log beyond each stop.
			stop = root.Phases[slices.IndexFunc(root.Phases, func(f keyset.Phase) bool { return f.To > p.Reached })].To
		}
		budget := int64(math.MaxInt64)
		if rounds%3 == 2 { // It then begins a round with some final seconds unread.
			budget = p.Events
		}
		p.WatchIntray(func(unread int64) {
			if unread > 0 {
				t.Errorf("an early answer is added to %d final seconds that are unread", unread)
			}
		})
		must.Have(0, p.Advance(t.Context(), stop, budget))
		if random.IntN(4) == 0 {
			p.Settle()
		}
		if random.IntN(2*rounds+16) == 0 {
			var saved play.Saved
			must.Have(0, json.Unmarshal(must.Have(json.Marshal(p.Save())), &saved))
			stage.Cast = company(config, random)
			p = play.Resume(stage, &saved, stored(p))
		}
	}
	return p
}

func stored(p *play.Play) *load.Shares {
	phases := make([][]byte, len(p.Schedule.Phases))
	for phase := range phases {
		phases[phase] = p.Shares.Encode(phase, p.Reached)
	}
	shares := must.Have(load.Decode(p.Schedule, phases...))
	shares.Lottery = p.Shares.Lottery
	return shares
}

// drops returns those of some figures that only seconds with drops bear on.
func drops(sites []report.Site) (figures [][3]int64) {
	for _, site := range sites {
		for _, l := range []report.Load{site.UDP, site.TCP} {
			figures = append(figures, [3]int64{l.Dropped, l.OverloadedSeconds, l.SaturatedSeconds})
		}
	}
	return figures
}

// compareProgress checks that neither losses nor the pace bear on what is reported of a play.
func compareProgress(t *testing.T, p, other *play.Play) {
	t.Helper()
	if p.Progress != other.Progress {
		t.Fatalf("one play ends with %+v, and another with %+v", p.Progress, other.Progress)
	}
	for phase := range p.Schedule.Phases {
		if diff := cmp.Diff(p.Figures(phase), other.Figures(phase)); diff != "" {
			t.Fatalf("two plays differ in phase %d:\n%s", phase, diff)
		}
	}
}

// compareCensus holds one against the final shares to the plain scheduler's load.
func compareCensus(t *testing.T, config troupe.Config, shares *load.Shares, want *reference.Outcome) {
	t.Helper()
	scene := &fastforward.Scene{Root: config.Root, Shares: shares, Until: config.Until, Cache: config.Roster.Cache}
	sample := census.Sample{Resolvers: config.Roster.Len()}
	taker := census.NewTaker(&fastforward.Player{Scene: scene}, sample)
	sheets := census.Sheets{Schedule: config.Schedule, Played: true, Sample: sample}
	for shard := range config.Roster.Shards() {
		sheets.Shards = append(sheets.Shards, must.Have(taker.Take(must.Have(config.Roster.Shard(shard)))))
	}
	counted := must.Have(census.Tally(t.Context(), sheets))
	for phase, exact := range counted.Exact {
		if diff := cmp.Diff(want.Loads[phase], counted.Sites[phase], withoutNeeds); exact && diff != "" {
			t.Fatalf("the census of phase %d (-plain +counted):\n%s", phase, diff)
		}
	}
}

var withoutNeeds = cmpopts.IgnoreFields(report.Load{}, "Needed", "NeededAt", "WhenNeeded")

func TestSharesAndRecordsEqualThePlainSchedulers(t *testing.T) {
	for kind, draw := range map[string]func(*testing.T, uint64) (*plan.Plan, *population.Population){
		"storm": func(t *testing.T, seed uint64) (*plan.Plan, *population.Population) {
			return storm.Any(seed).Load(t)
		},
		"rollover": func(t *testing.T, seed uint64) (*plan.Plan, *population.Population) {
			return populationtest.Brief(seed, 40).Flooded(seed).Load(t)
		},
		"changing": func(t *testing.T, seed uint64) (*plan.Plan, *population.Population) {
			return populationtest.Changing(seed, 24).Recent().Flooded(seed).Load(t)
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
					stage := stageOf(p, people, seed)
					stage.Threads, stage.Room = 1+int(seed%3), 1<<(18+seed%5*4)
					if seed%4 == 3 {
						stage.Lottery = load.Lottery{Number: int(seed % 7), Most: seed%8 == 3, Candidate: 1}
					}
					if compare(t, stage, seed).Dropped() {
						short.Add(1)
					}
				})
			}
		})
	}
}

// A busy resolver that an outage fails floods only if none of its draws since the outage began was won.
func TestAFloodRestsOnTheDrawsBeforeItBegan(t *testing.T) {
	const seed = 275
	p, people := populationtest.Brief(seed, 40).Flooded(seed).Load(t)
	stage := stageOf(p, people, seed)
	stage.Threads, stage.Room = 3, 1<<18
	stage.Lottery = load.Lottery{Number: 2, Most: true, Candidate: 1}
	compare(t, stage, seed)
}

// The candidate without fragments begins to count midway, in a lottery with the most load.
func TestCapturedResolversLoadTheRootAsInThePlainScheduler(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+*cases/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, people := storm.Any(seed).Captured(seed).Load(t)
			p.Sites = append(p.Sites, plan.Site{Name: "large", From: new(p.End / 2), Share: input.Whole / 2, MaxReply: 4096})
			stage := stageOf(must.Have(p.Validated()), people, seed)
			stage.Threads, stage.Room = 2, 1<<22
			stage.Lottery = load.Lottery{Number: 1, Most: true}
			compare(t, stage, seed)
		})
	}
}

func TestALaneThatIsOutIsNotSaturated(t *testing.T) {
	const seed = 115
	p, people := populationtest.Changing(seed, 24).Recent().Flooded(seed).Load(t)
	stage := stageOf(p, people, seed)
	stage.Threads, stage.Room = 2, 1<<18
	stage.Lottery = load.Lottery{Number: 3, Most: true, Candidate: 1}
	compare(t, stage, seed)
}

// A resolver that is brought just to a single restart has passed over those that repeat, and must take them up again.
func TestRestartsGoOnAfterASingleOne(t *testing.T) {
	const seed = 5201
	p, people := storm.Any(seed).Load(t)
	stage := stageOf(p, people, seed)
	stage.Threads, stage.Room = 3, 1<<22
	compare(t, stage, seed)
}

// A resolver that is made again from its runner must still wait for the day on which it is sure of an early key.
// Otherwise it is in no doubt after the switch, and a lottery with the most load lacks its flood.
func TestARunnerKeepsTheDateOfAnUnsureKey(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 3d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {A: {algorithm: ED25519}, B: {algorithm: ED25519}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, udp_per_second: 1}]
steps: [{id: publish, at: 1h, publish: [B]}, {id: switch, at: 2d, sign: [B]}]`)))
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: early, count: 60, software: unbound, anchors: [A, B], restarts: [{every: 5h}]}`)))
	for seed := range uint64(3) {
		stage := stageOf(p, people, seed)
		stage.Threads, stage.Room = 1, 1<<26
		stage.Lottery = load.Lottery{Number: 1, Most: true}
		if !compare(t, stage, seed).Dropped() {
			t.Error("nothing is dropped")
		}
	}
}

// All the courses of a resolver share one drawing of it, into which their checkpoints point. With ample room the
// troupe keeps many of those, and none may be played on as another resolver.
func TestACheckpointKeepsItsOwnCourse(t *testing.T) {
	const seed = 3
	p, people := populationtest.Changing(seed, 24).Recent().Flooded(seed).Load(t)
	stage := stageOf(p, people, seed)
	stage.Threads, stage.Room = 1, 1<<28
	stage.Lottery = load.Lottery{Number: 1, Most: true}
	compare(t, stage, seed)
}

// A flood that is told again may be cut at the end of a page, where it was not before.
func TestFiguresHoldAfterAnyRound(t *testing.T) {
	const seed = 910243
	p, people := storm.Any(seed).Load(t)
	stage := stageOf(p, people, seed)
	stage.Threads, stage.Room = 2, 1<<30
	stage.Lottery = load.Lottery{Number: 5, Most: true, Candidate: 1}
	want := hold(t, stage, 0)
	for pace := range uint64(3) {
		compareProgress(t, want, hold(t, stage, seed+pace))
	}
}

func TestPlaysWithoutFiguresEndAlike(t *testing.T) {
	for seed := range uint64(4) {
		p, people := storm.Any(seed).Load(t)
		stage := stageOf(p, people, seed)
		stage.Threads, stage.Room = 2, 1<<26
		want, one := hold(t, stage, seed), holdWith(t, stage, seed, true)
		if one.Progress != want.Progress || one.Dropped() != want.Dropped() {
			t.Errorf("seed %d: %+v, want %+v, or only one has drops", seed, one.Progress, want.Progress)
		}
		if diff := cmp.Diff(one.Save(), holdWith(t, stage, ^seed, true).Save()); diff != "" {
			t.Errorf("seed %d: two plays save other things:\n%s", seed, diff)
		}
	}
}

func compare(t *testing.T, stage troupe.Config, seed uint64) *play.Play {
	t.Helper()
	root := stage.Root
	want, err := reference.Hold(t.Context(), root.Timeline, stage.Roster, stage.Lottery)
	if err != nil {
		t.Fatal(err)
	}
	p := hold(t, stage, seed)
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
	for phase := range root.Phases {
		if diff := cmp.Diff(drops(want.Loads[phase]), drops(p.Figures(phase))); diff != "" {
			t.Fatalf("the drops of phase %d (-plain +played):\n%s", phase, diff)
		}
	}
	compareProgress(t, p, hold(t, stage, ^seed))
	shares := stored(p)
	if stage.Lottery == (load.Lottery{}) {
		compareCensus(t, stage, shares, want)
	}
	compareRecords(t, stage, shares, want)
	return p
}

// compareRecords replays each resolver alone.
func compareRecords(t *testing.T, stage troupe.Config, shares *load.Shares, want *reference.Outcome) {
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
			got := alone.Account
			if !slices.Equal(got.Records, plain.Records) || !slices.Equal(got.Failures, plain.Failures) {
				t.Fatalf("%s:\nplain %v %v\nalone %v %v", shard.AppendID(nil, index-shard.First),
					plain.Records, plain.Failures, got.Records, got.Failures)
			}
		}
	}
}
