package overload

import (
	"iter"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Census is the Counter of the first pass, in which every site that is in service answers everything.
//
// All fetches are in the level of their class. Those of a Spell are a series as well, unless its seconds were drawn
// at random. So nothing here guesses who is in step: Solve sees that from how the series crowd.
type Census struct {
	sample
	calendar *Calendar
	count    *Count
}

// NewCensus returns a Counter that adds to a count.
func NewCensus(calendar *Calendar, count *Count) *Census {
	return &Census{sample: calendar.census, calendar: calendar, count: count}
}

// Unknown counts a resolver of which nothing is known, by the most that it could send to any site.
func (c *Census) Unknown(most Rate) { c.count.unknown += most }

// Demand implements Counter.
func (c *Census) Demand(m *Member, d *Demand, span keyset.Span) {
	c.doubt(m, &d.Doubt, span)
	denser := 0
	if d.Period == 0 { // When a site is back, each of the stranded sends a flood's worth at once.
		denser = c.denser(d.Busy)
	}
	for part, weight := range c.weights(m, span, denser) {
		l := level{members: PerSecond, queries: d.Busy}
		switch {
		case d.Period > 0:
			l.restarts = d.Restarts
			l.fetches, l.probes = rateOf(d.between(d.Period)), rateOf(d.between(d.Probes.Period))
			c.count.raise(c.calendar, m.source(d.Class, fetches), l, weight, part, precisionOf(int64(d.Period)))
		case d.Busy > 0:
			class := Class{Route: d.Route, Period: once, Busyness: BusynessOf(d.Busy)}
			c.count.raise(c.calendar, m.source(class, stranded), l, weight, part, precision{})
		}
	}
	for class, rate := range d.floods {
		uncertain := d.inNoCertainSecond(c.calendar, rate, span)
		if uncertain && rate >= PerSecond {
			class.Busyness = BusynessOf(rate)
		}
		s := m.source(class, floods)
		for part, weight := range c.weights(m, span, c.denser(rate)) {
			c.count.raise(c.calendar, s, floodLevel(rate, weight, uncertain), weight, part, floodPrecision(uncertain))
		}
	}
	// No spell has the seconds of these tries, so the bound takes all who make them to be in step.
	for span := range d.withoutTCP(c.calendar, span) {
		l := level{queries: d.Unanswered + d.Busy, most: PerSecond + d.Busy}
		for part, weight := range c.weights(m, span, c.denser(l.queries)) {
			c.count.raise(c.calendar, m.source(d.truncated(), floods), l, weight, part, precision{})
		}
	}
}

func (c *Census) doubt(m *Member, d *Doubt, span keyset.Span) {
	for route, rate := range d.Floods {
		s := source{Class: Class{Route: route}, kind: floods, doubtful: true}
		// No sample is denser than that for which the member was wanted.
		for part, weight := range c.weights(m, span, c.denser(min(rate, m.loudest))) {
			c.count.raise(c.calendar, s, floodLevel(rate, weight, false), weight, part, floodPrecision(false))
		}
	}
}

func (m *Member) source(class Class, kind sourceKind) source {
	return source{Class: class, kind: kind, doubtful: m.doubtful}
}

// withoutTCP yields the parts of a span in which it is cut off although its home site answers over UDP.
// Each of its tries then gets a truncated reply.
func (d *Demand) withoutTCP(calendar *Calendar, span keyset.Span) iter.Seq[keyset.Span] {
	return func(yield func(keyset.Span) bool) {
		outages := &calendar.Sites[d.Home].Outages
		for at := span.From; at < span.To && d.Unanswered > 0 && d.Buffer > 0; {
			noUDP, udpUntil := keyset.Within(outages[keyset.UDP], at)
			noTCP, tcpUntil := keyset.Within(outages[keyset.TCP], at)
			part := keyset.Span{From: at, To: min(span.To, udpUntil, tcpUntil)}
			if noTCP && !noUDP && !yield(part) {
				return
			}
			at = part.To
		}
	}
}

// truncated is the class of those tries, which take only UDP.
func (d *Demand) truncated() Class { return Class{Route: Route{Home: d.Home, Pinned: true, Tries: 1}} }

// inNoCertainSecond reports whether a mean may stand for a flood that is brief, came by chance, and is small.
// One that lasts to the end of its phase is not brief, since only a later phase could tell.
func (d *Demand) inNoCertainSecond(calendar *Calendar, rate Rate, span keyset.Span) bool {
	return d.ByChance && span.To-span.From < Brief && span.To < calendar.Phases[calendar.PhaseAt(span.From)].To &&
		!d.fewFillSite(calendar, rate, span.From)
}

// fewFillSite reports whether its site has room for only a few floods of some rate. Chance can bring those together.
func (d *Demand) fewFillSite(calendar *Calendar, rate Rate, at int64) bool {
	const few = 32
	var row Row
	calendar.Ample.At(at, &row)
	way := d.Way(0, int(row.services[d.Home].bytes))
	for transport := range keyset.Transports {
		capacity, _ := calendar.Sites[d.Home].CapacityAt(transport, at)
		if way&(1<<transport) != 0 && int64(few*rate/PerSecond) >= capacity {
			return true
		}
	}
	return false
}

// floodLevel gives a flood a bound, or a variance if its slots are too long for one.
func floodLevel(rate Rate, weight int64, uncertain bool) level {
	if !uncertain {
		return level{queries: rate, most: rate}
	}
	return level{queries: rate, variance: rateOf(times(times(rate.perSecond(), rate.perSecond()), float64(weight)))}
}

// precisionOf returns that of a level of fetches with some period.
func precisionOf(period int64) precision { return precision{period / 2, 16 * period} }

// floodPrecision is fine enough for a flood to meet the bursts of its time, unless a mean may stand for it.
func floodPrecision(uncertain bool) precision {
	if uncertain {
		return precision{longestBin, longestBin}
	}
	return precision{longest: 1 << 10}
}

// floods yields what a demand sends besides its fetches.
func (d *Demand) floods(yield func(Class, Rate) bool) {
	s := Class{Route: Route{Home: d.Home, Pinned: d.Pinned, Tries: 1, Buffer: d.Buffer}}
	if d.Flood > 0 && !yield(s, d.Flood) {
		return
	}
	s.Tries = d.Turns
	if d.InTurn > 0 {
		yield(s, d.InTurn)
	}
}

// Spell implements Counter.
func (c *Census) Spell(m *Member, s *Spell) {
	for part, weight := range c.weights(m, s.Span, 0) {
		opens := part.From == s.From
		if opens && s.Opening.Extra && !s.Opening.AtRandom {
			c.single(m, s, weight)
		}
		if s.Period == 0 {
			continue
		}
		number := c.count.number(m.source(s.Class, fetches))
		c.cycles(s, number, part, weight)
		runs, roles := s.Runs, [...]role{midway, besideProbes}
		if opens && s.Opening.Regular {
			runs[0].Answer, runs[0].First = s.Opening.Answer, s.From
			runs[0].Period = int64(s.Period)
			if s.Opening.Start && s.probesFollowStart() { // Solve knows when they come.
				roles[0], runs[1] = afterStart, Run{}
			}
		}
		if o := s.Opening; opens && o.Way != 0 && !o.Regular && !o.Extra { // It is the first of the probes.
			runs[1].Answer, runs[1].First = o.Answer, s.From
		}
		for i, run := range runs {
			run, some := run.within(keyset.Span{From: part.From, To: min(part.To, s.Restart)})
			if some && !s.AtRandom[i] {
				c.count.addSeries(series{
					source: number, role: roles[i], count: weight,
					first: c.began(s, run.Answer, run.First), end: int32(endOfRun(s, run, part.To)),
				})
			}
		}
	}
}

// probesFollowStart reports whether any probes begin a period after the spell does, as far as their jitter allows.
func (s *Spell) probesFollowStart() bool {
	probes := &s.Runs[1]
	off := probes.First - probes.Period - s.From
	return probes.Period == 0 || max(off, -off) <= int64(s.Probes.Jitter)/2+1
}

// began returns when a fetch began, as far as Solve is concerned: it takes two tries to reach another site.
func (c *Census) began(s *Spell, a Answer, answered int64) int32 {
	if a.Site == s.Home {
		return int32(answered)
	}
	return int32(max(answered-int64(s.Gap), c.calendar.Phases[c.calendar.PhaseAt(answered)].From))
}

// single counts a fetch that is part of no rhythm. It has no level, so it is left out unless it is in a surge.
func (c *Census) single(m *Member, s *Spell, weight int64) {
	class := s.path()
	class.Period, class.Pause = once, s.Pause
	first := c.began(s, s.Opening.Answer, s.From)
	number := c.count.number(source{Class: class, doubtful: m.doubtful || s.Opening.Fruitless})
	c.count.addSeries(series{source: number, first: first, end: first, count: weight})
}

// cycles counts the restarts that repeat at a fixed gap. Their series are changes of a number, which have no end.
func (c *Census) cycles(s *Spell, number int32, part keyset.Span, weight int64) {
	if s.Restart >= part.To {
		return
	}
	all := s.Restarts.Rate(int64(PerSecond))
	for place, cycle := range s.Restarts.Cycles {
		others, r := all-int64(PerSecond)/cycle.Every, afterStart
		if s.Restarts.DrawnGaps>>place&1 != 0 {
			r = afterDrawnGap
		}
		for i, at := range [...]int64{max(part.From, s.Restart), part.To} {
			if first := cycle.From(at); first < c.calendar.End {
				c.count.addSeries(series{
					source: number, first: int32(first), end: int32(first), every: everyOf(cycle), role: r,
					count: weight * int64(1-2*i), restarts: others * weight * int64(1-2*i),
				})
			}
		}
	}
}

func everyOf(cycle population.Cycle) int32 {
	const longerThanAnyPlan = 1 << 29
	return int32(min(cycle.Every, longerThanAnyPlan))
}

// endOfRun returns the end of a spell's series. A restart that repeats is known beforehand, so it can end the
// series at a round time, at which others do too.
func endOfRun(s *Spell, run Run, to int64) int64 {
	end := halfwayAfterLast(run.First, run.Period, s.Restart)
	if len(s.Restarts.Cycles) > 0 {
		end = min(end, s.Restart)
	}
	return min(end, to)
}

// halfwayAfterLast returns a time between a series' last fetch before a restart and the one that would have followed.
func halfwayAfterLast(first, period, restart int64) int64 {
	return first + (restart-1-first)/period*period + (period+1)/2
}
