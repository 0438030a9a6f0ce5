package resolver

import (
	"math/bits"
	"sort"

	"halvard.example/rollcall/keyset"
)

// History is everything that a shared cache offered during a plan. Influence flows
// only downstream, so a cache can be run to the end before any of its clients.
// A nil History keeps nothing; a complete one is safe for concurrent use.
type History struct {
	world    *World
	upstream *History
	// froms holds the first second of each stretch, apart so that it is quick to search.
	froms     []int64
	stretches []stretch
	latest    Holding
	// byBlock holds the stretch in which each block of 1<<shift seconds starts.
	byBlock []int32
	shift   int
	// renewals is nil, or lists every change of expiry (see listRenewals).
	renewals []renewal
}

// stretch is a time in which a cache held one copy of the set, or renewed it at a fixed period.
type stretch struct {
	held Holding
	// A series with a period renews from a site, or from the cache's own upstream.
	series
	site      uint8
	inherited bool
	// until and keysUntil are those of the Outlook.
	until, keysUntil int64
}

// series is a run of fetches that begin from first to last, end lag later, and keep their set for life.
type series struct {
	first, last, period, lag, life int64
	// refetches is set if they are a forwarder's probes, between which it also fetches whenever its copy expires.
	refetches bool
}

// latest returns when the last fetch to have ended by now began.
func (s *series) latest(now int64) int64 {
	return min(s.first+(now-s.first-s.lag)/s.period*s.period, s.last)
}

// leastLife is what remains of a set's life when the next fetch replaces it.
func (s *series) leastLife() int64 { return s.life - s.period - s.lag }

// fetches returns about how many fetches follow the first.
func (s *series) fetches() int64 {
	switch span := s.last - s.first; {
	case s.period == 0:
		return 0
	case s.refetches:
		return span/s.period + span/s.life
	default:
		return span / s.period
	}
}

// runsOut reports whether a real fetch has followed a series from another cache. It
// may bring the copy that the series began with, since that cache's expiry can move back.
func (s *stretch) runsOut(now int64) bool { return s.inherited && now >= s.last+s.period+s.lag }

// overdue reports whether the cache goes on offering a copy for over an hour after its expiry, as one
// with a long retry can. Clients skip nothing there, since their rules take a set to be fresher (see staleness).
func (s *stretch) overdue(end int64) bool {
	switch {
	case s.period == 0:
		return s.held.Set != noSet && end-s.held.Expires > hour
	case s.inherited:
		return s.held.Bogus && s.period > hour
	}
	return s.period-s.life > hour
}

// note records what the resolver offers from now on, if that has changed.
func (h *History) note(r *Resolver, now int64) {
	if h == nil {
		return
	}
	held := r.Offer(now).Holding
	if last := len(h.stretches) - 1; last >= 0 && held == h.latest && !h.stretches[last].runsOut(now) {
		return
	}
	h.world, h.latest = r.env.World, held
	h.upstream, _ = r.env.Upstream.(*History)
	if !h.continues(held, now) {
		h.add(now, stretch{held: held})
	}
}

// continues extends the last series, if the new holding is its next renewal.
func (h *History) continues(held Holding, now int64) bool {
	if len(h.stretches) == 0 {
		return false
	}
	s := &h.stretches[len(h.stretches)-1]
	if s.period == 0 || s.refetches || now != s.last+s.period+s.lag || held != h.renewal(s, now-s.lag) {
		return false
	}
	_, sameSize := h.alike(held, s.held)
	if sameSize {
		s.last += s.period
	}
	return sameSize
}

// repeat records skipped fetches, each of which renewed the set as the one that just ended did.
func (h *History) repeat(r *Resolver, now int64, got *reply, skipped series) {
	if h == nil {
		return
	}
	h.note(r, now)
	if h.latest.Set != noSet {
		h.add(skipped.first+skipped.lag, stretch{held: h.latest, series: skipped, site: got.site, inherited: got.inherited})
	}
}

func (h *History) add(from int64, s stretch) {
	if last := len(h.froms) - 1; last >= 0 && h.froms[last] == from {
		h.stretches[last] = s
		return
	}
	h.froms, h.stretches = append(h.froms, from), append(h.stretches, s)
}

func (h *History) complete() {
	if h == nil {
		return
	}
	h.froms = append(h.froms, keyset.Never)
	h.index()
	until, keysUntil := keyset.Never, keyset.Never
	for i := len(h.stretches) - 1; i >= 0; i-- {
		s := &h.stretches[i]
		s.until, s.keysUntil = until, keysUntil
		sameKeys, sameSize := h.alike(h.stretches[max(i-1, 0)].held, s.held)
		if s.overdue(min(h.froms[i+1], h.world.End)) {
			s.until, s.keysUntil, sameKeys, sameSize = 0, 0, false, false
		}
		if !sameKeys {
			keysUntil = h.froms[i]
		}
		if !sameSize {
			until = h.froms[i]
		}
	}
	h.listRenewals()
}

func (h *History) index() {
	h.shift = bits.Len64(uint64(h.world.End / int64(len(h.stretches))))
	for at, i := int64(0), int32(0); at <= h.world.End; at += 1 << h.shift {
		for h.froms[i+1] <= at {
			i++
		}
		h.byBlock = append(h.byBlock, i)
	}
}

// stretchAt returns the index of the stretch that holds a second of the plan.
func (h *History) stretchAt(now int64) int {
	block := int(now >> h.shift)
	first, last := int(h.byBlock[block]), len(h.stretches)-1
	if block+1 < len(h.byBlock) {
		last = int(h.byBlock[block+1])
	}
	return first + sort.Search(last-first, func(i int) bool { return h.froms[first+i+1] > now })
}

// alike reports whether two holdings differ only in dates and size, and whether only in dates.
func (h *History) alike(a, b Holding) (sameKeys, sameSize bool) {
	if a.Set == noSet || b.Set == noSet {
		return a == b, a == b
	}
	x, y := h.world.era(a.Set), h.world.era(b.Set)
	sameKeys = a.Bogus == b.Bogus && x.keysFrom == y.keysFrom
	return sameKeys, sameKeys && x == y
}

// Len returns its size, in units of about 100 bytes.
func (h *History) Len() int { return len(h.stretches) + len(h.renewals)/12 }

// Offer returns what the cache offered at the end of a second.
func (h *History) Offer(now int64) Offer {
	i := h.stretchAt(now)
	s, end := &h.stretches[i], h.froms[i+1]
	offer := Offer{Holding: s.held, Outlook: Outlook{Until: s.until, KeysUntil: s.keysUntil, Renewal: end, RhythmFrom: keyset.Never}}
	if s.period == 0 {
		return offer
	}
	began := s.latest(now)
	if began < s.last {
		offer.Renewal = began + s.period + s.lag
	}
	if s.refetches {
		held, until := h.refetched(s, began, now)
		offer.Holding, offer.Renewal = held, min(offer.Renewal, until)
		return offer
	}
	offer.Holding = h.renewal(s, began)
	if !s.inherited {
		offer.RhythmFrom, offer.RhythmUntil = h.froms[i], min(end, s.last+s.period+s.lag)
		offer.Period, offer.LeastLife = s.period, s.leastLife()
	}
	return offer
}

// sameSetUntil returns a time before which the cache offers only the given set, from now on.
func (h *History) sameSetUntil(now int64, set int32) int64 {
	offer, i := h.Offer(now), h.stretchAt(now)
	switch s := &h.stretches[i]; {
	case offer.Set != set:
		return now
	case s.period == 0:
		return offer.Renewal
	case s.inherited:
		return max(offer.Renewal, min(h.froms[i+1], h.upstream.sameSetUntil(now, set)))
	default:
		return max(offer.Renewal, min(h.froms[i+1], h.world.replacedAt(set)+h.world.Sites[s.site].Propagation))
	}
}

// refetched returns what a forwarding cache holds if its last probe began at the given time, and until when refetches leave that so.
func (h *History) refetched(s *stretch, probed, now int64) (held Holding, until int64) {
	refetches := chain{cache: h.upstream, life: s.life, next: probed, left: keyset.Never}
	refetches.follow(now - s.life + 1)
	var above Offer
	for held = s.held; refetches.next <= now; refetches.fetchBefore(min(now, above.Renewal), held.Expires) {
		above = h.upstream.Offer(refetches.next)
		held.Set, held.Expires = above.Set, min(refetches.next+s.life, above.Expires)
	}
	if held.Expires <= now {
		return held, above.Renewal
	}
	return held, held.Expires
}

// renewal returns what a cache holds after the fetch of a series that began at the given time.
func (h *History) renewal(s *stretch, began int64) Holding {
	held, ended := s.held, began+s.lag
	held.Expires = began + s.life
	if s.inherited {
		above := h.upstream.Offer(ended)
		held.Set, held.Expires = above.Set, min(held.Expires, above.Expires)
	} else {
		held.Set = h.world.setAt(ended - h.world.Sites[s.site].Propagation)
	}
	return held
}
