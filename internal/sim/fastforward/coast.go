package fastforward

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// coast looks ahead through the resolver's lulls, and takes it as far as it can be known exactly again: to the scene's
// end, to a fresh state, to a mend, or to its last start. It reports whether it did.
//
// The resolver is at one of a lull's members, and the first turn is that of the present second.
func (p *Player) coast(from *lull, first turn, now int64) bool {
	r := &p.r
	horizon := min(r.Routine(now, &p.node.shape), p.classUntil, p.coastsUntil())
	p.detours = p.detours[:0]
	if len(r.Upstreams) == 0 {
		horizon = p.answeredUntil(keyset.Span{From: max(now, p.Scene.Origin), To: horizon})
	}
	ends, beginsAgain := p.final && horizon == p.coastsUntil(), horizon < p.end && r.BeginsAgainAt(horizon)
	mended := horizon < p.end && !p.class.Hurried() && r.RestartsForMend(horizon)
	if !ends && !beginsAgain && !mended && !r.MayStartBefore(horizon) {
		p.lookedTo = horizon
		return false
	}
	p.lookAhead(from, first, keyset.Span{From: now, To: horizon})
	if len(p.legs) == 0 {
		return false
	}
	if p.window.tell != nil {
		p.enterWindow(ends && p.legs[len(p.legs)-1].To == horizon && !p.course.open)
		ends = p.window.told
	}
	last := &p.legs[len(p.legs)-1]
	p.lookedTo = last.To
	switch {
	case last.To < horizon || p.course.open:
	case ends:
		p.passLegs(horizon)
		r.Stop()
		p.notice = keyset.Never
		return true
	case beginsAgain && p.canForget(last):
		p.passLegs(horizon)
		r.BeginAgain(last.lull.shape, horizon)
		p.wake(horizon)
		return true
	case mended && last.isExact():
		p.landBefore(last)
		return true
	}
	return p.landAtLastStart()
}

// canForget reports whether the resolver can begin again after a leg, whose lull then stands for one more second.
func (p *Player) canForget(last *leg) bool {
	return last.lull.forgettable && p.course.next() > last.To &&
		p.firstOpenRecord(last.lull, keyset.Span{From: last.To, To: last.To + 1}) == keyset.Never
}

// coastOn is coast for a resolver that is awake, and has had any Notice of the present second.
func (p *Player) coastOn(now int64) bool {
	timing, idle := p.r.Timing()
	if !idle {
		return false
	}
	entrance := &p.node.entrances[timing.Number()]
	from := entrance.Load()
	if from == nil {
		own := member{p.node, timing, p.r.Standing()}
		from = p.Scene.automaton.lull(p.class, &lull{members: []member{own}})
		entrance.Store(from)
	}
	return from != nil && (from != p.stuckIn || now >= p.stuckUntil) && p.coast(from, onward, now)
}

// landAtLastStart reports whether any of the legs has a start that leaves no doubt about the resolver.
func (p *Player) landAtLastStart() bool {
	restart := population.RestartCursor{Next: keyset.Never}
	for i := len(p.legs) - 1; i >= 0; i-- {
		leg := &p.legs[i]
		if p.class.Hurried() && !leg.mayStartTwice() {
			continue
		}
		if leg.landsAtRestart && restart.Next >= leg.To {
			restart = p.r.Restarts().Last(leg.To)
		}
		switch {
		case leg.landsAtRestart && restart.Next > leg.From:
			p.land(restart, leg.restart)
			return true
		case leg.landsAtEntry:
			p.land(population.RestartCursor{Next: leg.From}, leg.entry)
			return true
		}
	}
	return false
}

// passLegs records the legs before a second.
func (p *Player) passLegs(until int64) {
	p.Legs += int64(len(p.legs))
	p.r.Reach(p.legs[0].From)
	for i := range p.legs {
		leg := &p.legs[i]
		if leg.From >= until {
			break
		}
		if leg.shows || i == 0 {
			p.r.Fare(leg.From, leg.lull.on, &leg.lull.failure)
		}
		p.r.CoastTo(min(leg.To, until), leg.lull.shape)
	}
}

// isExact reports whether all but the resolver's timers is known in the leg's last second.
func (l *leg) isExact() bool { return l.From < l.To-1 && len(l.lull.members) == 1 && l.lull.timeless }

// landBefore takes the resolver to the end of such a leg, where an event will set its timers anew.
func (p *Player) landBefore(last *leg) {
	now, t := last.To-1, &p.r.Timers
	p.passLegs(now)
	p.r.Land(population.RestartCursor{Next: now}, last.lull.shape)
	t.Restart.Next, t.Fetch = keyset.Never, noFetches
	p.findNotice(now)
	p.node, p.until = nil, keyset.Always
	p.proofs.reset()
}

// land takes the resolver through a start of one of its legs.
func (p *Player) land(start population.RestartCursor, e *edge) {
	now := start.Next
	p.passLegs(now)
	p.r.Land(start, &e.to.shape)
	p.findNotice(now)
	p.take(resolver.Restart, e, now)
	if p.class.Hurried() {
		p.r.Timers.Restart = start
		p.SecondStarts++
	}
	p.until, p.idled = p.shapeUntil(now, &e.to.shape), 0
	p.proofs.reset()
	p.proofs.changedAt = now
}
