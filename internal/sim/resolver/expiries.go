package resolver

import (
	"sort"

	"halvard.example/rollcall/keyset"
)

// A forwarder's copy of the set expires with its cache's, or after its own longest
// life if that is sooner, and it then fetches again. So each fetch fixes the time of
// the next. This file finds where that chain comes out, without the state machine.

// renewal is a second in which a cache's copy is replaced, and when the new one expires.
type renewal struct{ at, expires int32 }

func fetchAfter(now, life, expires int64) int64 { return max(min(now+life, expires), now+1) }

// chain is a forwarder's refetches from a cache that offers a set throughout.
type chain struct {
	cache *History
	// life is the longest that the forwarder keeps a set, and next is its next refetch.
	life, next int64
	// left counts the refetches before one that is lost. It is only kept exact if that is within reach.
	left int64
	// ahead is what remains of the cache's list of renewals, once it has been looked at.
	ahead []renewal
}

func (c *chain) lossless() bool { return c.left > c.cache.world.End }

// follow passes over the refetches before the horizon, or before one that is lost.
func (c *chain) follow(horizon int64) {
	h := c.cache
	if h.renewals != nil {
		for c.next < horizon && c.left > 0 {
			expires := c.listedExpiry(c.next)
			c.fetchBefore(min(horizon, int64(c.ahead[1].at)), expires)
		}
		return
	}
	if h.upstream != nil && c.lossless() && horizon-c.next > 2*c.life {
		c.next = max(c.next, h.bottleneck(horizon, c.life))
	}
	for c.next < horizon && c.left > 0 {
		c.followStretch(horizon)
	}
}

// listedExpiry returns when the copy that the cache offers at a time expires. Times must not go back.
func (c *chain) listedExpiry(now int64) int64 {
	if all := c.cache.renewals; c.ahead == nil {
		c.ahead = all[sort.Search(len(all), func(i int) bool { return int64(all[i].at) > now })-1:]
	}
	for int64(c.ahead[1].at) <= now {
		c.ahead = c.ahead[1:]
	}
	return int64(c.ahead[0].expires)
}

func (c *chain) fetch(expires int64) {
	c.next, c.left = fetchAfter(c.next, c.life, expires), c.left-1
}

// fetchBefore is fetch, but takes all the refetches before a time if the copy on offer has expired: one each second.
func (c *chain) fetchBefore(until, expires int64) {
	if expires > c.next {
		c.fetch(expires)
	} else {
		c.repeat(1, 1, max(until-c.next, 1))
	}
}

// repeat takes as many cycles of a length and a number of refetches as fit in some time, and returns their total length.
func (c *chain) repeat(length, fetches, within int64) int64 {
	cycles := within / length
	if cycles*fetches > c.left {
		cycles = c.left / fetches
	}
	c.next, c.left = c.next+cycles*length, c.left-cycles*fetches
	return cycles * length
}

// followStretch passes over at least one refetch. Where the cache keeps a rhythm, it takes whole cycles at once.
func (c *chain) followStretch(horizon int64) {
	h := c.cache
	i := h.stretchAt(c.next)
	s := &h.stretches[i]
	end := min(horizon, h.froms[i+1], s.last+s.period+s.lag)
	switch {
	case s.period == 0:
		c.fetchBefore(min(horizon, h.froms[i+1]), s.held.Expires)
	case s.inherited || c.next >= end:
		offer := h.Offer(c.next)
		c.fetchBefore(min(horizon, offer.Renewal), offer.Expires)
	case c.life <= s.leastLife():
		c.repeat(c.life, 1, max(end-c.next, c.life))
	default:
		c.followRhythm(&s.series, end)
	}
}

// followRhythm uses that two expiries lie at the same point of a rhythm, so what lay between them repeats.
func (c *chain) followRhythm(s *series, end int64) {
	previous, left := keyset.Never, c.left
	for c.next < end && c.left > 0 {
		began := s.latest(c.next)
		expires := began + s.life
		if c.fetchBefore(min(end, began+s.period+s.lag), expires); c.next != expires || c.next >= end {
			continue
		}
		if previous < c.next {
			c.repeat(c.next-previous, left-c.left, end-c.next)
		}
		previous, left = c.next, c.left
	}
}

// probing is a series of probes, each of which may take as long as the budget.
type probing struct {
	cycle
	budget int64
}

// putOff returns where a probe moves a refetch that would be due at the given time, as concludeProbe does.
func (p probing) putOff(now, due int64) int64 {
	if due-now >= p.interval {
		return max(due, now+p.period+p.budget+1)
	}
	return due
}

// followProbes passes over the probes from first on and before end, each of which sets the refetch's timer
// anew, and over the refetches between them. It stops at a lost refetch, and returns the next probe.
func (c *chain) followProbes(first, end int64, probes probing) int64 {
	if first < end && c.lossless() {
		// Only the last probe matters, unless it matters whether a refetch fell in its second.
		last := end - 1 - (end-1-first)%probes.period
		if due := fetchAfter(last, c.life, c.cache.Offer(last).Expires); probes.putOff(last, due) == due {
			c.next = due
			return last + probes.period
		}
	}
	// mark is an earlier probe under the cache's present rhythm.
	var mark struct{ at, next, left, rhythmUntil int64 }
	at := first
	for ; at < end; at += probes.period {
		if c.follow(at); c.next <= at && c.left == 0 {
			break
		}
		rhythm := c.probe(at, probes)
		switch {
		case at >= mark.rhythmUntil:
			mark.at, mark.next, mark.left, mark.rhythmUntil = at, c.next, c.left, rhythm.RhythmUntil
		case (at-mark.at)%rhythm.Period == 0:
			if c.next-mark.next == at-mark.at {
				at += c.repeat(at-mark.at, mark.left-c.left, min(end, mark.rhythmUntil)-1-at)
			}
			mark.at, mark.next, mark.left = at, c.next, c.left
		}
	}
	return at
}

// probe passes over one probe, and returns what the cache promised it.
func (c *chain) probe(now int64, probes probing) Outlook {
	var offer Offer
	if c.cache.renewals != nil {
		offer.Expires = c.listedExpiry(now)
	} else {
		offer = c.cache.Offer(now)
	}
	if c.next == now { // the refetch goes ahead, and has the last word
		c.fetch(offer.Expires)
	} else {
		c.next = probes.putOff(now, fetchAfter(now, c.life, offer.Expires))
	}
	return offer.Outlook
}

// bottleneck returns a second shortly before horizon in which every forwarder
// fetches, since no copy handed out earlier outlasts it. It returns zero if it finds none.
func (h *History) bottleneck(horizon, life int64) int64 {
	expires := h.Offer(horizon - life).Expires
	if expires > horizon {
		return 0
	}
	for at := max(expires-life, 0); at < expires; {
		offer := h.Offer(at)
		if offer.Expires > expires {
			return 0
		}
		at = offer.Renewal
	}
	return expires
}

// listRenewals spells out the history of a cache that is itself a forwarder, and so keeps no rhythm.
// One that renews more often than it can probe lets its copies run out, which makes bottlenecks.
func (h *History) listRenewals() {
	const leastMeanGap = hour / 2
	count := int64(len(h.stretches))
	for i := range h.stretches {
		count += h.stretches[i].fetches()
	}
	if h.upstream == nil || count > h.world.End/leastMeanGap {
		return
	}
	h.renewals = make([]renewal, 0, count+1)
	for at := int64(0); at < h.world.End; {
		offer := h.Offer(at)
		h.renewals = append(h.renewals, renewal{int32(at), int32(offer.Expires)})
		at = offer.Renewal
	}
	h.renewals = append(h.renewals, renewal{at: int32(h.world.End)})
}
