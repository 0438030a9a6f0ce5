package overload

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// Census is the Counter of the first pass, in which every site that is in service answers everything.
//
// All fetches are in the level of their class. Those of a Spell are a series as well, unless its seconds were drawn
// at random. So nothing here guesses who is in step: Solve sees that from how the series crowd.
type Census struct {
	*sample
	calendar *Calendar
	count    *Count
}

// NewCensus returns a Counter that adds to a count.
func NewCensus(calendar *Calendar, count *Count) *Census {
	return &Census{sample: &calendar.census, calendar: calendar, count: count}
}

// Wants implements Counter. Only the first candidate of an opaque resolver adds load.
func (c *Census) Wants(m *Member) bool { return m.candidate == 0 && c.sample.Wants(m) }

// Demand implements Counter.
func (c *Census) Demand(m *Member, d *Demand, span keyset.Span) {
	if d.Period > 0 {
		for part, weight := range c.weights(m, span, 0) {
			c.enrol(d.Class, level{members: PerSecond, restarts: d.Restarts, queries: d.Busy}, weight, part)
		}
	}
	sent := *d
	if d.Period == 0 {
		sent.Flood += d.Busy
	}
	for s, rate := range sent.floods {
		for part, weight := range c.weights(m, span, c.denser(rate)) {
			c.count.raise(c.calendar, s, level{queries: rate}, weight, part, floodSlot(rate))
		}
	}
}

func (c *Census) enrol(class Class, l level, weight int64, span keyset.Span) {
	c.count.raise(c.calendar, source{Class: class}, l, weight, span, fetchesPerSlot*int64(class.Period))
}

// fetchesPerSlot is how many of a resolver's queries may fall in the slot over which a change of level is spread.
const fetchesPerSlot = 16

func floodSlot(rate Rate) int64 { return int64(PerSecond / rate) }

// floods yields what a demand sends besides its fetches.
func (d *Demand) floods(yield func(source, Rate) bool) {
	s := source{Class: Class{Route: Route{Home: d.Home, Pinned: d.Pinned, Tries: 1, Buffer: d.Buffer}}, kind: floods}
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
		if opens && s.Opening.Extra {
			c.single(s, weight)
		}
		if s.Period == 0 {
			continue
		}
		number := c.count.number(source{Class: s.Class})
		c.cycles(s, number, part, weight)
		run := s.Runs[0]
		if s.Opening.Regular {
			run.First, run.Period = s.From, int64(s.Period)
		}
		run, any := run.within(keyset.Span{From: part.From, To: min(part.To, s.Restart)})
		if any && !s.AtRandom {
			c.count.addSeries(series{
				source: number, first: int32(run.First), end: int32(endOfRun(s, run.First, part.To)),
				resumed: !opens || !s.Opening.Regular || !s.Opening.Start, count: weight,
			})
		}
	}
}

// single counts a fetch that is part of no rhythm. It has a class of its own, to which it belongs for one period.
func (c *Census) single(s *Spell, weight int64) {
	const period = 1 << 12
	class := Class{Route: s.Route, Period: period, Pause: s.Pause, Loss: s.Loss}
	span := keyset.Span{From: s.From, To: min(s.From+period, c.calendar.End)}
	c.enrol(class, level{members: PerSecond}, weight, span)
	c.count.addSeries(series{
		source: c.count.number(source{Class: class}), first: int32(span.From), end: int32(span.To), count: weight,
	})
}

// cycles counts the restarts that repeat at a fixed gap. Their series are changes of a number, which have no end.
func (c *Census) cycles(s *Spell, number int32, part keyset.Span, weight int64) {
	if s.Restart >= part.To {
		return
	}
	for _, cycle := range s.Restarts.Cycles {
		for i, at := range [...]int64{max(part.From, s.Restart), part.To} {
			if first := cycle.From(at); first < c.calendar.End {
				c.count.addSeries(series{
					source: number, first: int32(first), end: int32(first), every: everyOf(cycle), count: weight * int64(1-2*i),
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
func endOfRun(s *Spell, first, to int64) int64 {
	end := halfwayAfterLast(first, int64(s.Period), s.Restart)
	if len(s.Restarts.Cycles) > 0 {
		end = min(end, s.Restart)
	}
	return min(end, to)
}

// halfwayAfterLast returns a time between a series' last fetch before a restart and the one that would have followed.
func halfwayAfterLast(first, period, restart int64) int64 {
	return first + (restart-1-first)/period*period + (period+1)/2
}
