package fastforward

import (
	"cmp"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A leg is the time in which a resolver is in one lull, with the edge that led there.
type leg struct {
	keyset.Span
	*edge
	// settled is the Shape that stands for the resolver's from here on, if the last lull has just settled.
	settled *resolver.Shape
}

// coast looks ahead through the resolver's lulls, and takes it to the scene's end or to its last start in them.
// It reports whether it did. The resolver must be on, and have had any Notice of the present second.
func (p *Player) coast(now int64) bool {
	r := &p.r
	horizon, outages := r.Routine()
	horizon = min(horizon, p.classUntil, p.end)
	if len(r.Upstreams) == 0 {
		horizon = min(horizon, r.NextRisk(now))
	}
	if (horizon < p.end || !p.final) && min(r.Timers.Restart.Next, r.Timers.Halt) >= horizon {
		p.lookedTo = horizon
		return false
	}
	p.lookAhead(keyset.Span{From: now, To: horizon}, outages)
	if len(p.legs) == 0 {
		return false
	}
	if last := p.legs[len(p.legs)-1]; p.final && last.To == p.end && !last.lull.varied {
		p.passLegs(last.To)
		r.Stop()
		p.notice = keyset.Never
		return true
	}
	start := population.RestartCursor{Next: keyset.Never}
	p.lookedTo = p.legs[0].To
	for i := len(p.legs) - 1; i >= 0; i-- {
		leg := &p.legs[i]
		if leg.to == nil {
			continue
		}
		p.lookedTo = max(p.lookedTo, leg.To)
		if start.Next >= leg.To {
			start = r.LastStart(leg.To)
		}
		if start.Next > leg.From {
			p.land(start, leg.edge)
			return true
		}
	}
	return false
}

// lookAhead lists the legs from the beginning of a span, for as far into it as there are any.
func (p *Player) lookAhead(span keyset.Span, outages bool) {
	p.legs = p.legs[:0]
	timing, idle := p.r.Timing()
	if !idle {
		return
	}
	readers, notice := p.readers, p.notice
	var in *lull
	var settled *resolver.Shape
	slot := &p.node.lulls[entrance(timing, outages)]
	for now := span.From; now < span.To; slot = &in.onward {
		noticed := now == p.notice
		if noticed {
			slot = &in.noticed
			p.findNotice(now)
		}
		e, until := p.find(slot, now)
		if e == nil {
			from := cmp.Or(in, p.lullOfOne(timing, outages))
			e, until = p.learnEdge(slot, now, func() placed { return p.findLull(from, noticed, now) })
		}
		if e == nil || e.lull == nil {
			break
		}
		until = min(until, p.notice, span.To)
		limit := p.limit(e.edge, now)
		next := leg{keyset.Span{From: now, To: min(until, limit)}, e.edge, settled}
		in, settled = e.lull, nil
		if e.unsettled && next.settled == nil { // One that is stirred up again at once would never come to rest.
			if rest, at := p.settle(in, next.Span); rest != nil {
				in, settled = rest, &rest.members[0].node.shape
				next.To = at
			}
		}
		if next.To > now {
			p.legs = append(p.legs, next)
		}
		if next.To >= limit {
			break
		}
		now = next.To
	}
	p.readers, p.notice = readers, notice
}

// lullOfOne returns the resolver's own place as a lull.
func (p *Player) lullOfOne(timing resolver.Timing, outages bool) *lull {
	failure := p.r.Standing()
	return &lull{traits: traits{failure: failure, outages: outages}, members: []member{{p.node, timing, failure}}}
}

// settle returns what is left of a lull, and from when, if it settles within a span.
func (p *Player) settle(in *lull, span keyset.Span) (rest *lull, at int64) {
	e, until := p.find(&in.settles, span.From)
	if e == nil {
		e, until = p.learnEdge(&in.settles, span.From, func() placed { return p.findSettled(in, span.From) })
	}
	if e == nil || e.lull == nil {
		return nil, 0
	}
	at = p.r.Undisturbed(span.From, int64(e.period))
	if at >= min(until, span.To) {
		return nil, 0
	}
	return e.lull, at
}

// entrances is the number of ways from a node into a lull, and entrance picks one.
const entrances = 8

func entrance(t resolver.Timing, outages bool) (n int) {
	for i, set := range [...]bool{t.Set[resolver.Refetch], t.Set[resolver.Probe], outages} {
		if set {
			n |= 1 << i
		}
	}
	return n
}

// limit returns when something of the resolver's own would end all coasting, in a leg that begins now.
func (p *Player) limit(e *edge, now int64) int64 {
	limit := keyset.Never
	if !e.lull.redated || p.node.shape.Dated() {
		limit = p.until
	}
	if e.lull.varied {
		limit = min(limit, p.Scene.Phases[p.Scene.PhaseAt(now)].To)
	}
	return limit
}

// passLegs records the legs up to a second.
func (p *Player) passLegs(until int64) {
	from := p.legs[0].From
	p.Legs += int64(len(p.legs))
	for i := range p.legs {
		leg := &p.legs[i]
		if leg.settled != nil && leg.From < until {
			p.r.Settle(leg.settled, leg.From)
			p.Settled++
		}
		if i+1 == len(p.legs) || p.legs[i+1].lull.failure != leg.lull.failure || p.legs[i+1].settled != nil {
			p.r.Coast(keyset.Span{From: from, To: min(leg.To, until)}, leg.lull.failure)
			from = leg.To
		}
	}
}

// land takes the resolver through a start of one of its legs.
func (p *Player) land(start population.RestartCursor, e *edge) {
	now := start.Next
	p.passLegs(now)
	p.r.Land(start, &e.to.shape)
	p.findNotice(now)
	p.take(resolver.Restart, e, now)
	p.until, p.idled = p.shapeUntil(now, &e.to.shape), 0
	p.proofs.reset()
	p.proofs.changedAt = now
}
