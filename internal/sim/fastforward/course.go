package fastforward

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A leg is the time in which a resolver is in one lull, with the crossing that led there.
type leg struct {
	keyset.Span
	*crossing
	// These say whether the resolver is known exactly after the crossing's entry, and after any restart in the leg.
	landsAtEntry, landsAtRestart bool
}

// A course is what a Player knows of its resolver, besides its lull, while it looks ahead.
type course struct {
	agenda resolver.Agenda
	looks  resolver.Looks
	// then is the observation that it awaits after the last that it has passed.
	then resolver.Sight
	// detours holds those that are not over.
	detours []keyset.Span
	// overdue is the time in which the running timers of its anchors run out.
	overdue keyset.Span
	// timesKnown is set while its anchors have the times with which it began to coast, as far as any rule reads them.
	timesKnown bool
	// timeouts is the next TimeoutsChange.
	timeouts int64
	// fetchedBy is when the fetches have come that were due as it began to coast.
	fetchedBy int64
	// restart is the next, if that is to be a turn. restarts stands no later than that.
	restart  int64
	restarts population.RestartCursor
	// phase is no later than the present one. open is set if the last leg ends with one whose record is not known.
	phase int
	open  bool
	// taken holds where the last start and the last halt led. One with many outages takes those again and again.
	taken [2]taken
}

type taken struct {
	from  *lull
	by    turn
	to    *crossing
	until int64
}

// next returns the second of the next turn that is the resolver's own.
func (k *course) next() int64 { return min(k.agenda.Next(), k.looks.Next()) }

// mostLegs bounds the memory of one look ahead, and the time until the next interruption.
const mostLegs = 1 << 14

var noTimer = keyset.Span{From: keyset.Never, To: keyset.Always}

// lookAhead lists the legs from the beginning of a span, for as far into it as there are any.
func (p *Player) lookAhead(in *lull, next turn, span keyset.Span) {
	r := &p.r
	p.legs = p.legs[:0]
	k := &p.course
	*k = course{}
	k.agenda, k.looks = r.Agenda(), r.Looks()
	k.overdue, k.fetchedBy = r.Deadlines(span.From), r.FetchedBy()
	k.detours, k.timesKnown = p.detours, true
	k.timeouts = r.TimeoutsChange(span.From)
	readers, notice := p.readers, p.notice
	for now := span.From; now < span.To && next != noTurn && len(p.legs) < mostLegs; {
		c, until := p.cross(in, next, now)
		until = min(until, p.notice, k.timeouts, k.next(), span.To)
		if c == nil && len(p.legs) == 0 {
			p.stuckIn, p.stuckUntil = in, min(until, in.survey)
		}
		if c == nil || !p.addLegs(c, keyset.Span{From: now, To: min(until, c.lull.survey, k.nextDetourTurn(c.lull))}) {
			break
		}
		switch {
		case next >= looked && next < started:
			p.Looks++
		case next == surveyed:
			p.Surveys++
		case next == detourEnds:
			p.Detours++
		}
		last := &p.legs[len(p.legs)-1]
		in, now = last.lull, last.To
		if now < span.To {
			next = p.turnAt(now, in)
		}
	}
	p.readers, p.notice = readers, notice
}

// cross returns where a turn leads from a lull, and until when that holds. It is nil if timers then matter.
func (p *Player) cross(from *lull, t turn, now int64) (*crossing, int64) {
	slot, last := &from.turns[t], &p.course.taken[t%2]
	if last.from == from && last.by == t && now < last.until {
		return last.to, last.until
	}
	e, until := p.find(slot, now)
	if e == nil {
		e, until = p.learnEdge(slot, now, func() placed { return p.findLull(from, t, now) })
	}
	if e == nil {
		return nil, now
	}
	if t >= started {
		*last = taken{from, t, e.crossing, until}
	}
	return e.crossing, until
}

// addLegs adds that of a crossing, and another if its lull settles in a span. It reports whether coasting can go on.
func (p *Player) addLegs(c *crossing, span keyset.Span) bool {
	k := &p.course
	landsAtEntry := c.entry != nil && (k.timesKnown || c.entry.Dating.Cleared)
	if landsAtEntry && c.entry.Dating.Cleared {
		k.overdue = noTimer
	}
	k.begin(c.entering, span.From)
	k.end(c.entering, span.From)
	for now := span.From; ; c, landsAtEntry = c.rest, false {
		k.begin(c.inside, now)
		k.timesKnown = k.timesKnown || c.lull.timeless
		to := p.limitByTimers(c, keyset.Span{From: now, To: span.To})
		k.restart = keyset.Never
		if c.narrows {
			p.r.Restarts().Seek(&k.restarts, now+1)
			k.restart, to = k.restarts.Next, min(to, k.restarts.Next)
		}
		restsAt := max(now, k.fetchedBy) + int64(c.settlesIn)
		settles := c.rest != nil && restsAt < to
		if settles {
			to = restsAt
		}
		k.end(c.inside, to)
		phaseEnd := keyset.Never
		if c.lull.varied || c.lull.blameVaries {
			phaseEnd = p.firstOpenRecord(c.lull, keyset.Span{From: now, To: to})
		}
		landsAtRestart := c.restart != nil && (k.timesKnown || c.restart.Dating.Cleared)
		p.legs = append(p.legs, leg{keyset.Span{From: now, To: min(to, phaseEnd)}, c, landsAtEntry, landsAtRestart})
		k.open = to >= phaseEnd
		if k.open || !settles {
			return !k.open
		}
		p.Settled++
		now = to
	}
}

// firstOpenRecord returns the first end of a phase in a leg whose record depends on the member, or keyset.Never.
func (p *Player) firstOpenRecord(in *lull, leg keyset.Span) int64 {
	for k := &p.course; k.phase < len(p.Scene.Phases) && p.Scene.Phases[k.phase].To <= leg.To; k.phase++ {
		phase := &p.Scene.Phases[k.phase]
		if phase.To <= leg.From {
			continue
		}
		risk := p.r.RiskWith(in.shape, phase)
		differs := func(m member) bool { return p.r.RiskWith(&m.node.shape, phase) != risk }
		if in.varied || slices.ContainsFunc(in.members[1:], differs) {
			return phase.To
		}
	}
	return keyset.Never
}

// begin and end note the first and the last second in which some events may set the anchors' times.
func (k *course) begin(d dating, now int64) {
	k.timesKnown = k.timesKnown && !d.redates
	if d.longest > 0 {
		k.overdue.From = min(k.overdue.From, now+d.shortest)
	}
}

func (k *course) end(d dating, now int64) {
	if d.longest > 0 {
		k.overdue.To = max(k.overdue.To, now+d.longest)
	}
}

// limitByTimers ends a leg where the first of the anchors' timers may run out, or where the last has.
func (p *Player) limitByTimers(c *crossing, span keyset.Span) (to int64) {
	overdue := &p.course.overdue
	switch {
	case !c.lull.running:
		*overdue = noTimer
		return span.To
	case c.lull.aging && c.inside.longest > 0:
		return span.To
	case c.lull.aging:
		return min(span.To, max(overdue.To, span.From))
	}
	// No timer runs out while restarts clear them in time.
	for overdue.From < span.To && c.restart != nil && c.restart.Dating.Cleared && c.inside.longest > 0 {
		restart := p.r.Restarts().Last(overdue.From).Next
		if restart <= span.From || restart+c.inside.shortest <= overdue.From {
			break
		}
		overdue.From = restart + c.inside.shortest
	}
	return min(span.To, max(overdue.From, span.From))
}

// turnAt returns what ends a leg in a lull, and moves the course past that.
func (p *Player) turnAt(now int64, in *lull) turn {
	k := &p.course
	switch {
	case now == in.survey && now == k.next():
		return noTurn
	case now == in.survey:
		p.passNotices(now)
		return surveyed
	case now == k.nextDetourTurn(in):
		return k.passDetourTurn(in)
	case in.running && !in.aging && now >= k.overdue.From:
		return mayRunOut
	case in.detoured && now == k.next(): // It might cut a fetch short.
		return noTurn
	}
	switch isNoticed := p.passNotices(now); {
	case now == k.looks.Next():
		return p.lookTurn(now)
	case now == k.agenda.Next():
		return p.scheduledTurn(now, in)
	case isNoticed:
		return noticed
	case now == k.restart:
		return started
	case in.aging && now >= k.overdue.To:
		k.overdue = noTimer
		return haveRunOut
	}
	return onward
}

// passNotices moves the course past those of a second, and reports whether there are any.
func (p *Player) passNotices(now int64) bool {
	if now != p.notice && now != p.course.timeouts {
		return false
	}
	p.findNotice(now)
	p.course.timeouts = p.r.TimeoutsChange(now)
	return true
}

// lookTurn returns that of an observation, which stops all timers of the anchors.
func (p *Player) lookTurn(now int64) turn {
	k := &p.course
	then, ok := p.r.PassLook(&k.looks)
	if !ok || now == k.agenda.Next() {
		return noTurn
	}
	k.then, k.overdue = then, noTimer
	return p.class.lookBefore(then)
}

func (p *Player) scheduledTurn(now int64, in *lull) turn {
	t := started
	on, restarted, installs := p.r.Advance(&p.course.agenda, now)
	switch {
	case len(installs) > 1, on && in.on && !restarted:
		return noTurn
	case !on:
		t = switchedOff
	}
	if len(installs) == 0 {
		return t
	}
	return p.class.withImage(t, installs[0].Anchors)
}
