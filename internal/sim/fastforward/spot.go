package fastforward

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// Where signatures are short, a fetch goes otherwise for a part of each signing cycle, so no proof lasts longer than
// that. But most series of fetches miss those times. A spot check finds that out, at a few comparisons for each cycle.

// A spotCheck extends a proof to the very seconds of one series.
type spotCheck struct {
	// Before until, the proof's event would go the same way wherever its feeds have measures within the ranges.
	until  int64
	feeds  []feedAt
	ranges ranges
	// A series with this period has been checked up to its fetch at next.
	period, next int64
}

// feedAt is a feed, with a stretch that has begun.
type feedAt struct {
	*feed
	stretch int
}

// prepareSpotCheck follows a fetch that has become a proof, and reports whether a check could take that further.
func (p *Player) prepareSpotCheck(s *spotCheck, made *proof, now int64) bool {
	c, root := &p.r.Consulted, p.Scene.Root
	if c.ThisSet || p.history != nil || made.until == c.Until {
		return false
	}
	s.until, s.feeds = c.Until, s.feeds[:0]
	for sites := c.Sites; sites != 0; sites &= sites - 1 {
		site := bits.TrailingZeros64(sites)
		s.feeds = append(s.feeds, feedAt{&root.sites[site], root.Served[site].At(now)})
	}
	for i, upstream := range p.r.Upstreams {
		if reader := &p.readers[i]; c.Upstreams && upstream != nil {
			if reader.service(reader.stretch).Offers != (resolver.Offers{}) {
				return false
			}
			s.feeds = append(s.feeds, feedAt{&reader.feed, reader.stretch})
		}
	}
	for _, f := range s.feeds {
		s.until = min(s.until, f.outlooks[f.stretch].until)
	}
	s.ranges, s.period = c.Ranges, 0
	return s.until > made.until
}

// holdsUntil returns until when the proof holds for each fetch of a series. It looks no further than a horizon.
func (s *spotCheck) holdsUntil(w *root.World, first, period, horizon int64) int64 {
	if period != s.period || s.next < first || (s.next-first)%period != 0 {
		s.period, s.next = period, first
	}
	until := min(horizon, s.until, w.End)
	for _, f := range s.feeds {
		until = f.firstUnlike(w, keyset.Span{From: s.next, To: until}, period, &s.ranges)
	}
	if until > s.next {
		s.next += (until - s.next) / period * period
	}
	return until
}

// firstUnlike returns the first second of a series in which a measure is out of its range, or else the series' end.
func (f feedAt) firstUnlike(w *root.World, series keyset.Span, period int64, wanted *ranges) int64 {
	stretches, at := f.stretches, f.stretch
	if f.outlooks[at].within(wanted) {
		return series.To
	}
	at = gallop(at, len(stretches), func(i int) bool { return stretches[i].From <= series.From })
	for now, sets := series.From, w.Sets; now < series.To; {
		for stretches[at].To <= now {
			at++
		}
		s := &stretches[at]
		switch set := &sets[s.Set]; {
		case !isWithin(set, now, wanted):
			return now
		case s.To <= now+period:
			now += period
		default:
			lasts := withinUntil(set, keyset.Span{From: now, To: min(s.To, series.To)}, wanted) - now
			now += (lasts + period - 1) / period * period
		}
	}
	return series.To
}

func isWithin(set *keyset.KeySet, now int64, c *ranges) bool {
	has := func(m resolver.Measure) bool { return c[m].Least <= m.Of(set, now) && m.Of(set, now) <= c[m].Most }
	return has(resolver.Expiration) && has(resolver.ZoneSince) && has(resolver.ZoneUntil) && has(resolver.Bytes)
}
