package engine

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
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
	// onlyProbes is set if it says nothing of when a copy expires. A probe without a reply then does no harm.
	onlyProbes bool
}

var retimings = []retiming{
	{change: leaveAsDrawn},
	{change: hasten},
	{change: lessenJitter, needs: jitters},
	{change: addProbes, needs: mayAddProbes, onlyProbes: true},
}

func leaveAsDrawn(*population.Behaviour, draw.Key) {}

// hasten has each timer end up to a tenth early, as prefetching and jitter do. That adds up from the last start.
// A copy that probes renew keeps its whole life, since that carries the resolver through an outage. A restart does not
// set the hour of a cache that does not validate, which waits until it is asked.
func hasten(b *population.Behaviour, key draw.Key) {
	if b.Validation == population.Off && len(b.Mends) == 0 {
		b.Restarts, b.Installs = population.Restarts{}, nil
	}
	p := new(*b.Profile)
	b.Profile, p.Haste.OfProbes = p, profile.Haste(1+key.For(purposeHaste).Below(0, draw.Billion/10))
	if !probes(b) || !p.ProbeUsesCappedTTL && p.CappedTTL(input.Day) < input.Day {
		p.Haste.OfCache = p.Haste.OfProbes
	}
}

func probes(b *population.Behaviour) bool {
	return b.Profile.TracksKeys && b.Updates == population.Automatic && b.Validation != population.Off
}

// lessenJitter has probes come between their mean interval and the whole one, as half of a real program's do.
func lessenJitter(b *population.Behaviour, key draw.Key) {
	b.Profile = new(*b.Profile)
	b.Profile.Haste.OfJitter = profile.Haste(1 + key.For(purposeHaste).Below(0, draw.Billion))
}

func jitters(b population.Behaviour) bool {
	return b.Profile.ProbeJitterPPB > 0 && probes(&b) ||
		slices.ContainsFunc(b.Mends, func(m population.Mended) bool { return jitters(m.Then) })
}

// addProbes stands for those that a real program may send beside the model's.
func addProbes(b *population.Behaviour, key draw.Key) {
	switch {
	case keepsProbeTime(*b):
		b.Profile = new(*b.Profile)
		b.Profile.Haste.SendsStoredProbe = true
	case probesWhenStatic(*b):
		hasten(b, key)
		b.Profile.Haste.OfCache += draw.Billion / 100 * 45
	}
}

func mayAddProbes(b population.Behaviour) bool { return keepsProbeTime(b) || probesWhenStatic(b) }

func probesWhenStatic(b population.Behaviour) bool {
	return b.Profile.MayProbeWhenStatic && b.Updates != population.Automatic
}

func keepsProbeTime(b population.Behaviour) bool {
	return b.Profile.KeepsProbeTime && b.Updates == population.Automatic && b.State != population.Lost
}

// needsEveryRestart reports whether each life hands a probe to the next, and they are few enough to play.
func needsEveryRestart(b *population.Behaviour, span keyset.Span) bool {
	const mostRestarts = 1024
	if !b.Profile.Haste.SendsStoredProbe {
		return false
	}
	var restart population.RestartCursor
	b.Restarts.Seek(&restart, span.From)
	for n := 0; n < mostRestarts && restart.Next < span.To; n++ {
		b.Restarts.Seek(&restart, restart.Next+1)
	}
	return restart.Next >= span.To
}

func (t retiming) suits(r *population.Resolver) bool {
	return t.needs == nil || slices.ContainsFunc(r.Behaviours, t.needs)
}

func (t retiming) ignores(f verdict.Failure) bool { return t.onlyProbes && f.Cause.IsSilence() }

// A retry is one of a retiming's replays.
type retry struct {
	retiming
	number int64
}

// of returns a resolver as it is in that replay.
func (t retry) of(r population.Resolver) population.Resolver {
	r.Key, r.Behaviours = draw.Key(r.Key.For(purposeHours).At(t.number)), slices.Clone(r.Behaviours)
	for k := range r.Behaviours {
		b := altered(&r.Behaviours[k], func(b *population.Behaviour) { t.change(b, r.Key) })
		for i := range b.Mends { // A life keeps its place in one set of schedules.
			then := &b.Mends[i].Then
			then.Installs, then.Outages = b.Installs, b.Outages
			then.Restarts = b.Restarts
		}
		r.Behaviours[k] = *b
	}
	return r
}
