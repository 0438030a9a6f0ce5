package play

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// guess returns what a site's shares may be from the window's end on. Storms that have come round once come round
// again. Any other overload goes on for as long again as it has lasted, and one that is no storm for much longer.
func (s *site) guess(window int64) (g load.Guess) {
	const atLeast, longestStorm, muchLonger = 256, 1 << 12, 16
	g.Span, g.Cycle = keyset.Span{From: window, To: window}, s.storms.cycle(s.frontier)
	for transport := range g.Shares {
		g.Shares[transport] = s.Shares.Of(s.number, 1<<transport, window-1)
	}
	if g.Shares == [...]load.Share{load.All, load.All} {
		s.overloadedSince = keyset.Never
		return g
	}
	s.overloadedSince = min(s.overloadedSince, s.Shares.NextDrop(s.number, load.OverBoth, min(s.frontier, window-1)))
	now, then := s.Shares.Of(s.number, load.OverBoth, window-1), s.Shares.Of(s.number, load.OverBoth, window-1-g.Cycle)
	if g.Cycle > 0 && min(now, then) > max(now, then)/4*3 {
		return g
	}
	lasted := max(window-s.overloadedSince, 0)
	g.To += lasted + min(atLeast, int64(load.All/now-1)*muchLonger)
	if lasted > longestStorm {
		g.To = max(g.To, min(window+muchLonger*lasted, s.Schedule.RegimeAt(window).To))
	}
	return g
}

// storms holds a site's latest, in order: the times in which it dropped queries, and not for floods alone.
type storms []storm

type storm struct {
	keyset.Span
	events int64
}

func (all *storms) add(span keyset.Span, events int64) {
	const longestPause, remembered = 4 * input.Minute, 256
	last := len(*all) - 1
	if last < 0 || span.From-(*all)[last].To > longestPause {
		*all = append((*all)[max(last-remembered, 0):], storm{span, events})
		return
	}
	(*all)[last].To = span.To
	(*all)[last].events += events
}

// cycle returns the time between the last two great ones, unless the next is overdue. Fleets restart by the clock,
// so nearly whole minutes are taken to be whole.
func (all storms) cycle(now int64) int64 {
	const least, nearly = 512, 3
	greatest, last := int64(least), int64(0)
	for _, s := range all {
		greatest = max(greatest, s.events)
	}
	cycle, seen := int64(0), false
	for _, s := range all {
		// One that has just begun, when it was due, may yet grow great.
		if s.events < greatest/2 && (cycle == 0 || max(s.From-last-cycle, last+cycle-s.From) > input.Minute) {
			continue
		}
		if seen {
			cycle = s.From - last
		}
		last, seen = s.From, true
	}
	if now > last+cycle+min(cycle/2, input.Hour) {
		return 0
	}
	if over := (cycle + nearly) % input.Minute; over <= 2*nearly {
		return cycle + nearly - over
	}
	return cycle
}
