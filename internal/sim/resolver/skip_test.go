package resolver_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sort"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/population/populationtest"
)

var (
	briefCases = flag.Uint64("cases", 100, "random cases in which every way of skipping is compared with single steps")
	firstCase  = flag.Uint64("first-case", 1, "seed of the first case")
)

// Each resolver is taken alone, under made-up congestion, so a case costs little and a difference names its cause.
func TestSkippingChangesNoAttemptRecordOrOffer(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+*briefCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareSkips(t, seed) })
	}
}

func TestSkippingInCasesThatOnceDiffered(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a forwarding cache's next real probe brings the copy that it had":        4359,
		"the expiry of the cache above moves back, and forward again":             37773,
		"a restart frees a stranded forwarder":                                    1109602,
		"a cache offers an expired copy for hours, to a clock that is far behind": 2107697,
		"a cache offers an expired copy for hours, across a ZSK roll":             2109012,
	} {
		t.Run(name, func(t *testing.T) { compareSkips(t, seed) })
	}
}

func compareSkips(t *testing.T, seed uint64) {
	t.Parallel()
	c := populationtest.Brief(seed, 240)
	p, pop := c.Load(t)
	timeline := must.Have(keyset.Build(p))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
	b := bench{t: t, world: resolver.NewWorld(timeline), random: rand.New(rand.NewPCG(seed, 0)), roster: roster, caches: map[int]*twinCache{}}
	b.congest()
	defer func() {
		if t.Failed() {
			t.Log(c.Plan)
		}
	}()
	for index := range roster.Shards() {
		shard := must.Have(roster.Shard(index))
		for i := range shard.Len() {
			var drawn population.Resolver
			shard.Draw(i, &drawn)
			b.compare(string(shard.AppendID(nil, i)), drawn.Key, &drawn.Behaviours[0])
		}
	}
}

// bench runs the resolvers of one case both ways.
type bench struct {
	t        *testing.T
	world    *resolver.World
	random   *rand.Rand
	roster   *population.Roster
	cutoffs  load.Cutoffs
	gate     *load.Gate
	pressure resolver.Pressure
	caches   map[int]*twinCache
}

// congest makes up cut-offs and pressure, mostly where the steps are, and so many other events.
func (b *bench) congest() {
	w := b.world
	some := func(most, longestRun int, draw func() uint32) load.Cutoffs {
		all := make(load.Cutoffs, w.Lanes())
		for lane := range all {
			for range b.random.IntN(most + 1) {
				at := w.Phases[b.random.IntN(len(w.Phases))].From + b.random.Int64N(2)*b.random.Int64N(w.End/600)*600
				for second := range b.random.Int64N(int64(longestRun)) + 1 {
					all[lane] = append(all[lane], load.Cutoff{Second: int32(at + second), Draw: draw()})
				}
			}
			slices.SortFunc(all[lane], func(x, y load.Cutoff) int { return cmp.Compare(x.Second, y.Second) })
			all[lane] = slices.CompactFunc(all[lane], func(x, y load.Cutoff) bool { return x.Second == y.Second })
		}
		return all
	}
	b.cutoffs = some([]int{0, 2, 20}[b.random.IntN(3)], []int{1, 20, 500}[b.random.IntN(3)], b.random.Uint32)
	b.gate = load.NewGate(b.cutoffs)
	if b.random.IntN(5) == 0 {
		b.pressure = load.Pressure(some(4, 1, func() uint32 { return max(b.random.Uint32(), -b.random.Uint32N(2)) }))
	}
}

// twinCache is a shared cache's history, and what it held after each single step.
type twinCache struct {
	history resolver.History
	depth   int
	seconds []int64
	held    []resolver.Holding
	story   string
	slow    bool
}

func (c *twinCache) Offer(now int64) resolver.Offer {
	return resolver.Offer{Holding: c.held[sort.Search(len(c.seconds), func(i int) bool { return c.seconds[i] > now })-1]}
}

func (b *bench) surround(behaviour *population.Behaviour, skipping bool) *resolver.Surroundings {
	env := &resolver.Surroundings{World: b.world, Network: b.gate, Pressure: b.pressure}
	if behaviour.Upstream != population.None {
		cache := b.cache(behaviour.Upstream)
		if env.Upstream, env.Depth = cache, cache.depth; skipping {
			env.Upstream = &cache.history
		}
	}
	return env
}

func (b *bench) cache(index int) *twinCache {
	if known := b.caches[index]; known != nil {
		return known
	}
	drawn, c := must.Have(b.roster.Cache(index)), &twinCache{}
	b.caches[index] = c
	behaviour := &drawn.Behaviours[0]
	var r resolver.Resolver
	r.Start(b.surround(behaviour, false), drawn.Key, behaviour)
	for now := int64(0); now < b.world.End; now = r.Next().Second() {
		if len(c.seconds) > mostSteps || b.tooSlow(behaviour) {
			c.slow = true
			return c
		}
		for r.Next().Second() == now {
			r.Step()
		}
		c.seconds, c.held = append(c.seconds, now), append(c.held, r.Offer(now).Holding)
	}

	env := b.surround(behaviour, true)
	env.History, c.depth, c.story = &c.history, env.Depth+1, b.describe(behaviour)
	r.Start(env, drawn.Key, behaviour)
	r.Run(b.world.End)
	r.Finish(b.world.End)
	for _, second := range c.seconds {
		for _, now := range []int64{max(second-1, 0), second} {
			if want, got := c.Offer(now).Holding, c.history.Offer(now).Holding; want != got {
				b.t.Fatalf("cache %d offers %+v at %d, want %+v\n%s", index, got, now, want, c.story)
			}
		}
	}
	return c
}

// mostSteps leaves out the few resolvers that would take most of the time, such as one that fetches every second.
const mostSteps = 5000

func (b *bench) tooSlow(behaviour *population.Behaviour) bool {
	return behaviour.Upstream != population.None && b.cache(behaviour.Upstream).slow
}

func (b *bench) describe(behaviour *population.Behaviour) string {
	short := *behaviour
	short.Restarts, short.Outages = short.Restarts[:min(len(short.Restarts), 8)], short.Outages[:min(len(short.Outages), 4)]
	story := fmt.Sprintf("%+v\n%+v\n", short, *short.Profile)
	if behaviour.Upstream != population.None {
		story += "below " + b.cache(behaviour.Upstream).story
	}
	return story
}

// trial is all that one way of running a resolver leaves. It implements model.Network too.
type trial struct {
	outcome
	// Met is a sum of hashes of the attempts that met a cut-off.
	Met uint64

	bench *bench
	// undecidedFrom is the first second on which the network has not decided yet.
	undecidedFrom int64
}

func (o *trial) Admit(lane resolver.Lane, now int64, lot uint32) (resolver.Admission, int64) {
	if now >= o.undecidedFrom {
		return resolver.Undecided, now
	}
	if admission, _ := o.bench.gate.Admit(lane, now, ^uint32(0)); admission == resolver.Dropped {
		o.Met += draw.Key(lot).At(now)
	}
	admission, openUntil := o.bench.gate.Admit(lane, now, lot)
	return admission, min(openUntil, o.undecidedFrom)
}

func (b *bench) compare(id string, key draw.Key, behaviour *population.Behaviour) {
	if b.tooSlow(behaviour) {
		return
	}
	end, steps := b.world.End, 0
	var r resolver.Resolver
	try := func(skipping, metered, judged bool, drive func(*trial, *resolver.Surroundings)) *trial {
		o, env, account := &trial{bench: b, undecidedFrom: keyset.Never}, b.surround(behaviour, skipping), resolver.Account{}
		if env.Network = o; metered {
			env.Meter = o
		}
		if judged {
			env.Account = &account
		}
		r.Start(env, key, behaviour)
		drive(o, env)
		r.Finish(end)
		o.Records, o.Failures = account.Records, account.Failures
		return o
	}
	stepped := try(false, true, true, func(*trial, *resolver.Surroundings) {
		for ; r.Next().Second() < end && steps < mostSteps; steps++ {
			r.Step()
		}
	})
	if steps == mostSteps {
		return
	}

	run := func(*trial, *resolver.Surroundings) { r.Run(end) }
	pause := func(o *trial, env *resolver.Surroundings) {
		until := b.random.Int64N(end)
		r.Run(until)
		o.undecidedFrom = until + b.random.Int64N(end-until)
		r.Run(end)
		r.Restore(env, key, behaviour, r.Save(nil))
		o.undecidedFrom = keyset.Never
		r.Run(end)
	}
	leap := func(*trial, *resolver.Surroundings) {
		for r.Next().Second() < end {
			r.Leap(end)
		}
	}
	for _, way := range []struct {
		name            string
		metered, judged bool
		drive           func(*trial, *resolver.Surroundings)
	}{{"run", true, true, run}, {"unmetered", false, true, run}, {"unjudged", true, false, run}, {"paused", true, true, pause}, {"leaping", true, true, leap}} {
		want, got := *stepped, try(true, way.metered, way.judged, way.drive)
		if !way.metered {
			want.Attempts, want.Background = 0, 0
		}
		if !way.judged {
			want.Records, want.Failures = nil, nil
		}
		if want.Met != got.Met || !reflect.DeepEqual(want.outcome, got.outcome) {
			b.t.Fatalf("%s, %s: met %x for %x (-stepped +skipped):\n%s%s", id, way.name, got.Met, want.Met,
				gocmp.Diff(want.outcome, got.outcome, gocmp.AllowUnexported(resolver.Ending{})), b.describe(behaviour))
		}
	}
}
