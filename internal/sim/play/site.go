package play

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A site turns one's count into its shares and its figures.
type site struct {
	*Play
	// number is its place in the plan, and box that of its changes in each part.
	number, box int
	count       count
	gauge       *load.Gauge
	// corrected and gauged follow the floods up to the frontier, and up to the last second that was read.
	corrected, gauged tide
	// overloadedSince is when the drops began that go on at the window's end.
	overloadedSince int64
	// lists is room for collect.
	lists [][]change
}

var allAnswered = [...]load.Share{load.All, load.All}

// collect counts the parts' changes that begin in the tile.
func (s *site) collect() {
	turning := int(s.count.tile) < s.tileOf(s.tile.From)
	s.lists = s.lists[:0]
	for _, tier := range s.tiers {
		for _, part := range tier {
			if box := part.box(s.box, s.tile.From); len(*box) > 0 {
				s.lists, *box = append(s.lists, *box), (*box)[:0]
			}
		}
	}
	if turning {
		s.count.turn(s.lists)
		s.corrected, s.gauged = tide{}, tide{}
		return
	}
	for _, list := range s.lists {
		for i := range list {
			s.count.add(&list[i])
		}
	}
}

// correct works out the shares of the window from what the actors now mean to send, and guesses those after it.
func (s *site) correct() {
	s.collect()
	if s.sample != nil {
		return
	}
	c, base := &s.count, s.tile.From
	at := int32(s.frontier - base)
	c.floodsAt(&s.corrected, at)
	t, last := s.corrected, allAnswered
	s.Shares.Set(s.number, s.frontier, last)
	for at < int32(s.window-base) {
		g := s.Shares.RegimeAt(base + int64(at))
		planned, offered := &g.Sites[s.number], load.Offered{Floods: c.floodsAt(&t, at)}
		end, room := c.stepped.next(at+1, int32(min(g.To, s.window)-base)), planned.Room(&offered.Floods)
		for at < end {
			if last == allAnswered {
				at, _ = c.firstOver(room, at, end)
			}
			if at == end {
				break
			}
			offered.Tries = c.triesAt(at)
			if shares := planned.Serve(&offered); shares != last {
				last = shares
				s.Shares.Set(s.number, base+int64(at), shares)
			}
			at = c.sameUntil(at, end)
		}
	}
	s.guess(last == allAnswered)
}

// guess has an overload go on for as long again as it has lasted.
func (s *site) guess(over bool) {
	const atLeast = 256
	if over {
		s.overloadedSince = keyset.Never
		return
	}
	s.overloadedSince = min(s.overloadedSince, s.Shares.NextDrop(s.number, load.OverBoth, s.frontier))
	s.Shares.Set(s.number, 2*s.window-s.overloadedSince+atLeast, allAnswered)
}

// events counts those of some final seconds.
func (s *site) events(span keyset.Span) (events int64) {
	for span.From < span.To {
		share, until := s.Shares.At(s.number, load.OverBoth, span.From)
		until = min(until, span.To)
		for at := span.From; at < until && share != load.All; at++ {
			t := s.count.triesAt(int32(at - s.tile.From))
			events += 1 + (t[0] + t[1] + t[2]).Whole()
		}
		span.From = until
	}
	return events
}

// read gives the gauge some final seconds.
func (s *site) read(span keyset.Span) {
	const mostInSum = 1 << 12 // More seconds' tries might not fit a Rate.
	c, base := &s.count, s.tile.From
	for at := int32(span.From - base); at < int32(span.To-base); {
		now, offered := base+int64(at), load.Offered{Floods: c.floodsAt(&s.gauged, at)}
		room, until := s.gauge.Calm(now, &offered.Floods)
		end := c.stepped.next(at+1, int32(min(until, span.To, now+mostInSum)-base))
		at, offered.Tries = c.firstOver(room, at, end)
		s.gauge.Sum(&offered, base+int64(at)-now)
		for planned := &s.Shares.RegimeAt(now).Sites[s.number]; at < end; at = c.sameUntil(at, end) {
			if over, _ := c.firstOver(room, at, at+1); over > at {
				break
			}
			offered.Tries = c.triesAt(at)
			shares := allAnswered
			if s.sample == nil {
				shares = planned.Serve(&offered)
			}
			s.gauge.Pass(keyset.Span{From: base + int64(at), To: base + int64(c.sameUntil(at, end))}, &offered, shares)
		}
	}
}
