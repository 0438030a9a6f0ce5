package model

import (
	"sort"

	"halvard.example/rollcall/internal/root"
)

// A forwarder's copy of the set expires with its cache's, or after its own longest
// life if that is sooner, and it then fetches again. So each fetch fixes the time of
// the next. This file finds where that chain comes out, without the state machine.

// renewal is a second in which a cache's copy is replaced, and when the new one expires.
type renewal struct{ at, expires int32 }

func fetchAfter(now, life, expires int64) int64 { return max(min(now+life, expires), now+1) }

// follow returns the first fetch from horizon on, of a forwarder that fetches at
// next and keeps a set for at most life. The cache must offer a set all that time.
func (h *History) follow(next, horizon, life int64) int64 {
	switch {
	case next >= horizon:
		return next
	case h.renewals != nil:
		return h.followRenewals(next, horizon, life)
	case h.upstream != nil && horizon-next > 2*life:
		next = max(next, h.bottleneck(horizon, life))
	}
	for next < horizon {
		next = h.followStretch(next, horizon, life)
	}
	return next
}

// followStretch takes at least one step. Where the cache keeps a rhythm, it takes whole cycles at once.
func (h *History) followStretch(next, horizon, life int64) int64 {
	i := h.stretchAt(next)
	s := &h.stretches[i]
	end := min(horizon, h.froms[i+1], s.last+s.period+s.lag)
	switch {
	case s.period == 0:
		return fetchAfter(next, life, s.held.Expires)
	case s.inherited || next >= end:
		return fetchAfter(next, life, h.Offer(next).Expires)
	case life <= s.leastLife():
		return next + max((end-next)/life, 1)*life
	}
	// Two expiries taken from one rhythm lie at the same point of it, so what lay between them repeats.
	for previous := root.Never; next < end; {
		expires := s.latest(next) + s.life
		if next = fetchAfter(next, life, expires); next == expires && next < end {
			if cycle := next - previous; cycle > 0 {
				next += (end - next) / cycle * cycle
			}
			previous = next
		}
	}
	return next
}

func (h *History) followRenewals(next, horizon, life int64) int64 {
	ahead := h.renewals[sort.Search(len(h.renewals), func(i int) bool { return int64(h.renewals[i].at) > next })-1:]
	for i := 0; next < horizon; {
		for int64(ahead[i+1].at) <= next {
			i++
		}
		next = fetchAfter(next, life, int64(ahead[i].expires))
	}
	return next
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
