package census

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

func (c *Census) hasDoubts() bool {
	return slices.ContainsFunc(c.Doubts, func(v View) bool { return v != View{} })
}

// A shortage is when the sites may lack capacity in one phase. Its seconds are as in a Census.
type shortage struct {
	shortFrom, mostFrom, overFrom int64
	// lanes holds a view of each that is short of the most.
	lanes []View
}

// A lane is one transport of a site, in one phase.
type lane struct {
	known, inDoubt *cell
	site           int
	transport      keyset.Transport
	capacity       int64
}

func (l *lane) hidden() int64 {
	return (l.known.hidden[l.transport] + l.inDoubt.hidden[l.transport]).Whole()
}

func (l *lane) loadIn(slot int) load.Rate {
	return l.known.slots[slot][l.transport] + l.inDoubt.slots[slot][l.transport]
}

func (t *tally) isIdle(l *lane, slot int) bool {
	return l.transport == keyset.TCP && l.loadIn(slot) == 0 && t.idlesTCP(t.Schedule, l.known.slotSpan(slot))
}

// firstUse returns the first second in which anybody may use a lane, or keyset.Never.
func (t *tally) firstUse(l *lane) int64 {
	for slot := range l.known.slots {
		if !t.isIdle(l, slot) {
			return l.known.slotSpan(slot).From
		}
	}
	return keyset.Never
}

// add takes in a lane whose peaks are too high, beside a flood of the unknown.
func (s *shortage) add(t *tally, l *lane, unknown load.Rate) {
	known := l.known
	s.shortFrom, s.overFrom = min(s.shortFrom, known.gauge.AlarmAt), min(s.overFrom, known.overFrom)
	if known.gauge.Alarm[l.transport] < 0 {
		s.shortFrom = min(s.shortFrom, t.firstUse(l))
		if most(0, t.finest(t.Schedule.Timeline, l.site)) > l.capacity { // No sample could clear it.
			s.overFrom = min(s.overFrom, t.firstUse(l))
		}
	}
	v, room := View{Span: keyset.Span{From: keyset.Never}}, surelyWithin(l.capacity-l.hidden(), known.grain)-unknown
	v.Sites[l.transport] = 1 << l.site
	for slot := range known.slots {
		if span := known.slotSpan(slot); l.loadIn(slot) > room && !t.isIdle(l, slot) {
			v.From, v.To = min(v.From, span.From), span.To
		}
	}
	if v.From != keyset.Never {
		s.mostFrom, s.lanes = min(s.mostFrom, v.From), append(s.lanes, v)
	}
}

// doubt returns what a closer look should take in, to decide all that comes before a site is really short.
func (s *shortage) doubt() (all View) {
	all.Span = keyset.Span{From: keyset.Never, To: keyset.Always}
	for _, v := range s.lanes {
		if v.From < s.overFrom {
			all.From, all.To = min(all.From, v.From), max(all.To, min(v.To, s.overFrom))
			all.Sites[keyset.UDP] |= v.Sites[keyset.UDP]
			all.Sites[keyset.TCP] |= v.Sites[keyset.TCP]
		}
	}
	if all.sites() == 0 {
		return View{}
	}
	return all
}

// addShortage appends that of a phase. A closer look is called for where it could spare a play that costs more.
// Once it is, it takes in later phases at little more, and the first also decides about the most.
func (c *Census) addShortage(t *tally, s *shortage) {
	timeline, doubt := t.Schedule.Timeline, s.doubt()
	next, isDenser := t.next(timeline, doubt)
	c.Unsure = append(c.Unsure, View{})
	if isDenser && s.overFrom == keyset.Never {
		c.Unsure[len(c.Unsure)-1] = doubt
	}
	wanted := c.hasDoubts() && t.Closer == 0 && s.overFrom == keyset.Never
	if s.shortFrom < s.overFrom {
		spared := Fetches(timeline, keyset.Span{From: s.shortFrom, To: s.overFrom})
		wanted = c.hasDoubts() || spared > next.Cost(timeline)
	}
	if !wanted || !isDenser || slices.ContainsFunc(c.OverFrom, func(from int64) bool { return from != keyset.Never }) {
		doubt = View{}
	}
	c.ShortFrom, c.MostFrom = append(c.ShortFrom, s.shortFrom), append(c.MostFrom, s.mostFrom)
	c.OverFrom, c.Doubts = append(c.OverFrom, s.overFrom), append(c.Doubts, doubt)
}
