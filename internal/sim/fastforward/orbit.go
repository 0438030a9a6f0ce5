package fastforward

import (
	"math/bits"
	"sort"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A resolver whose clock is slow fails in each signing cycle, so no proof lasts. But the root repeats itself from one
// cycle to the next. Once the resolver's State and timers have done so too, it is in an orbit. Only its Account is told
// of the further rounds.

// An orbit is what has happened since some fetch, which began it.
type orbit struct {
	// began is keyset.Always without one.
	began  int64
	state  resolver.State
	timers resolver.Rhythm
	// consulted sums up that of all its events, apart from the signatures' ends.
	consulted resolver.Consulted
	changes   []change
	// postponedAt is when it last started the hold-downs of consulted.Postponed again.
	postponedAt int64
}

// A change is how a resolver fares from some seconds into a round.
type change struct {
	after int64
	resolver.Standing
}

// mostCycles is the longest round that is looked for.
const mostCycles = 2

// circle follows a fetch that the rules have played, and returns the second of the last that it has passed over.
func (p *Player) circle(now int64, changed bool) int64 {
	o, r, cycle := &p.orbit, &p.r, p.Scene.ResignEvery
	if o.began != keyset.Always {
		o.note(r, now, changed)
	}
	if !changed {
		return now
	}
	timers, ok := r.Rhythm(now)
	switch round := now - o.began; {
	case !ok:
	case o.began == keyset.Always || round > mostCycles*cycle:
		o.began, o.state = now, r.State
		o.timers, o.changes = timers, o.changes[:0]
		o.consulted = resolver.Consulted{Until: keyset.Never, Ranges: resolver.AnyRanges}
		p.proofs.forget() // What they consulted would be missing.
	case round > 0 && round%cycle == 0 && timers == o.timers && identical(&r.State, &o.state):
		last := now
		for horizon := p.orbitUntil(round); last+round < horizon; last += round {
			for i := range o.changes {
				r.Fare(last+o.changes[i].after, true, &o.changes[i].Standing)
			}
		}
		r.Shift(last - now)
		r.Postpone(&r.State, o.consulted.Postponed, o.postponedAt+last-now)
		p.proofs.follow(&r.State, last)
		o.began, p.proofs.changedAt = keyset.Always, last
		return last
	}
	return now
}

func (o *orbit) note(r *resolver.Resolver, now int64, changed bool) {
	c, sum := &r.Consulted, &o.consulted
	sum.Until, sum.Sites = min(sum.Until, c.Until), sum.Sites|c.Sites
	if c.ThisSet {
		sum.Until = keyset.Always
	}
	if c.Postponed != 0 {
		r.Postpone(&o.state, c.Postponed, now)
		sum.Postponed, o.postponedAt = c.Postponed, now
	}
	for m := resolver.Expiration + 1; m < resolver.Measures; m++ {
		sum.Ranges[m] = sum.Ranges[m].And(c.Ranges[m])
	}
	if changed {
		o.changes = append(o.changes, change{now - o.began, r.Standing()})
	}
}

// orbitUntil returns until when each round goes as the first did, within the present phase.
func (p *Player) orbitUntil(round int64) int64 {
	o, s, t := &p.orbit, p.Scene, &p.r.Timers
	phase := sort.Search(len(s.Phases)-1, func(i int) bool { return s.Phases[i].To > o.began+round })
	alike, _ := s.sitesUntil(&o.consulted, o.began)
	until := min(alike, o.consulted.Until, s.Phases[phase].To, t.Life, t.Restart.Next, p.end, p.classUntil,
		s.Shares.NextRiskAnywhere(o.began))
	for sites := o.consulted.Sites; sites != 0; sites &= sites - 1 {
		until = s.repeatsUntil(bits.TrailingZeros64(sites), keyset.Span{From: o.began, To: until})
	}
	return until
}

// repeatsUntil returns for how much of a span a site gets a set in each signing cycle, which expires a cycle later.
func (root *Root) repeatsUntil(site int, span keyset.Span) int64 {
	served, cycle := &root.Served[site], root.ResignEvery
	for s := served.Stretches[served.At(span.From):]; s[0].From < span.To; s = s[1:] {
		if s[0].To-s[0].From != cycle || root.Sets[s[1].Set].Expiration != root.Sets[s[0].Set].Expiration+cycle {
			return min(span.To, max(s[0].From, span.From))
		}
	}
	return span.To
}
