package fastforward

import (
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A leg is the time in which a resolver is in one lull, with the edge that led there.
type leg struct {
	keyset.Span
	*edge
}

// coast looks ahead through the resolver's lulls, and takes it to the scene's end or to its last start in them.
// It reports whether it did. The resolver must be on, and have had any Notice of the present second.
func (p *Player) coast(now int64) bool {
	r := &p.r
	horizon, outages := r.Routine()
	horizon = min(horizon, p.classUntil, p.Scene.Until)
	if len(r.Upstreams) == 0 {
		horizon = min(horizon, p.nextRisk(now))
	}
	if horizon < p.Scene.Until && min(r.Timers.Restart.Next, r.Timers.Halt) >= horizon {
		p.lookedTo = horizon
		return false
	}
	p.lookAhead(keyset.Span{From: now, To: horizon}, outages)
	if len(p.legs) == 0 {
		return false
	}
	last := p.legs[len(p.legs)-1]
	p.lookedTo = last.To
	if last.To == p.Scene.Until && !last.lull.varied {
		p.passLegs(last.To)
		r.Stop()
		p.notice = keyset.Never
		return true
	}
	start := population.RestartCursor{Next: keyset.Never}
	for _, leg := range slices.Backward(p.legs) {
		if leg.to != nil && start.Next >= leg.To {
			start = r.LastStart(leg.To)
		}
		if leg.to != nil && start.Next > leg.From {
			p.land(start, leg.edge)
			return true
		}
	}
	return false
}

func (p *Player) nextRisk(now int64) int64 {
	if risks := p.r.Risks().From(now); len(risks) > 0 {
		return risks[0].From
	}
	return keyset.Never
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
	for now := span.From; now < span.To; {
		slot, noticed := &p.node.lulls[entrance(timing, outages)], now == p.notice
		if noticed {
			slot = &in.noticed
			p.findNotice(now)
		} else if in != nil {
			slot = &in.onward
		}
		e, until := p.find(slot, now)
		if e == nil {
			from := in
			if from == nil {
				failure := p.r.Failure()
				from = &lull{traits: traits{failure: failure, outages: outages}, members: []member{{p.node, timing, failure}}}
			}
			e, until = p.learnLull(slot, from, noticed, now)
		}
		if e == nil || e.lull == nil {
			break
		}
		in, span.To = e.lull, min(span.To, p.limit(e.edge, now, until))
		until = min(until, p.notice, span.To)
		if until > now {
			p.legs = append(p.legs, leg{keyset.Span{From: now, To: until}, e.edge})
		}
		now = until
	}
	p.readers, p.notice = readers, notice
}

func (p *Player) learnLull(slot *atomic.Pointer[edges], from *lull, noticed bool, now int64) (*placed, int64) {
	return p.learnEdge(slot, now, func() placed { return p.findLull(from, noticed, now) })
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

// limit returns when something of the resolver's own ends all coasting, if that is in a leg from now until some time.
func (p *Player) limit(e *edge, now, until int64) int64 {
	limit := keyset.Never
	if !e.lull.redated || p.node.shape.Dated() {
		limit = p.until
	}
	if e.lull.varied {
		limit = min(limit, p.Scene.Phases[p.Scene.PhaseAt(now)].To)
	}
	if e.atRisk {
		limit = min(limit, p.nextRisk(now))
	}
	if limit > min(until, p.notice) {
		return keyset.Never
	}
	return limit
}

// passLegs records the legs up to a second.
func (p *Player) passLegs(until int64) {
	from := p.legs[0].From
	p.Legs += int64(len(p.legs))
	for i, leg := range p.legs {
		if i+1 == len(p.legs) || p.legs[i+1].lull.failure != leg.lull.failure {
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
