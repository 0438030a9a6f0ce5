package engine

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/profile"
)

// A dated start fixes the hour of each later fetch in the model, but not in a real program. So a replay needs more than
// other draws.

var (
	purposeHours = draw.NewPurpose("other hours")
	purposeHaste = draw.NewPurpose("haste")
)

// A retiming frees a behaviour's timers from its dates.
type retiming struct {
	change func(*population.Behaviour, draw.Key)
	// needs says which behaviours it would change. Nil stands for all.
	needs func(population.Behaviour) bool
}

var retimings = []retiming{
	{change: leaveAsDrawn},
	{change: hasten},
	{change: lessenJitter, needs: jitters},
}

// withoutUsers makes those alike who differ only in their users, which bear on nothing but floods.
var withoutUsers = retiming{change: func(b *population.Behaviour, _ draw.Key) { b.Users = 1 }}

func leaveAsDrawn(*population.Behaviour, draw.Key) {}

// hasten has each timer end up to a tenth early, as prefetching and jitter do. That adds up from the last start.
// A copy that probes renew keeps its whole life, since that carries the resolver through an outage.
func hasten(b *population.Behaviour, key draw.Key) {
	p := new(*b.Profile)
	b.Profile, p.Haste.OfProbes = p, profile.Haste(1+key.For(purposeHaste).Below(0, draw.Billion/10))
	if !b.TracksKeys() || !p.ProbeUsesCappedTTL && p.CappedTTL(input.Day) < input.Day {
		p.Haste.OfCache = p.Haste.OfProbes
	}
}

// lessenJitter has probes come between their mean interval and the whole one, as half of a real program's do.
func lessenJitter(b *population.Behaviour, key draw.Key) {
	b.Profile = new(*b.Profile)
	b.Profile.Haste.OfJitter = profile.Haste(1 + key.For(purposeHaste).Below(0, draw.Billion))
}

func jitters(b population.Behaviour) bool {
	return b.Profile.ProbeJitterPPB > 0 && b.TracksKeys() ||
		slices.ContainsFunc(b.Mends, func(m population.Mended) bool { return jitters(m.Then) })
}

func (t retiming) suits(r *population.Resolver) bool {
	return t.needs == nil || slices.ContainsFunc(r.Behaviours, t.needs)
}

// A retry is one of a retiming's replays.
type retry struct {
	retiming
	number int64
}

// of returns a resolver as it is in that replay.
func (t retry) of(r population.Resolver) population.Resolver {
	r.Key = draw.Key(r.Key.For(purposeHours).At(t.number))
	return t.retiming.of(r)
}

// of returns a resolver so changed, with its own draws.
func (t retiming) of(r population.Resolver) population.Resolver {
	r.Behaviours = slices.Clone(r.Behaviours)
	for k := range r.Behaviours {
		r.Behaviours[k] = *r.Behaviours[k].Altered(func(b *population.Behaviour) { t.change(b, r.Key) })
	}
	return r
}
