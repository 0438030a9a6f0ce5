package resolver

import (
	"slices"
	"sort"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// This file says when anything happens before the plan's start.

// A search is for the first of some moments that is after now.
type search struct{ now, next int64 }

func (s *search) consider(moments ...int64) {
	for _, moment := range moments {
		if moment > s.now {
			s.next = min(s.next, moment)
		}
	}
}

// considerSorted takes each of some moments so much later.
func (s *search) considerSorted(moments []int64, later int64) {
	if i, _ := slices.BinarySearch(moments, s.now+1-later); i < len(moments) {
		s.consider(moments[i] + later)
	}
}

// nextMoment returns the first after now at which anything happens to the resolver, the root or its caches.
func (p *past) nextMoment(now int64) int64 {
	s := search{now, min(0, p.schedules.next, p.nextMend(), p.life.clockSetAt, p.upkeep.repairAt)}
	s.consider(p.givenAt, p.evidence.next, p.starvedUntil, p.forwarding.shunsUntil, p.forwarding.fallsBackAt)
	if p.keepsFirstSet(now) {
		s.consider(p.firstAt + p.oversleeps())
	}
	s.considerSorted(p.World.pastMoments, 0)
	s.considerSorted(p.World.pastExpiries, p.clock.late)
	s.considerSorted(p.World.pastExpiries, p.clock.late-p.date(0))
	p.considerSigning(&s)
	for _, upstream := range p.Upstreams {
		if gap := gapFrom(upstream, now); gap != nil {
			s.consider(gap.From, gap.To)
			if gap.kept {
				s.consider(p.rejectsFrom(gap.expires))
			}
		}
	}
	refresh, awaited := p.behaviour.AnchorRefresh, p.awaitsRefresh(now)
	if awaited && refresh.Every > 0 {
		s.consider(p.helperRuns().From(now + 1))
	}
	if now > dawn && (p.automatic && p.startsWithWrongClock() || awaited && refresh.AtStart) {
		var restart population.RestartCursor
		p.restarts.Seek(&restart, max(now+1, burstEnd(max(p.started, dawn))))
		s.consider(restart.Next)
	}
	s.consider(p.lastRestart(s.next))
	return s.next
}

// gapFrom returns a cache's first gap that is not over at a moment, or nil.
func gapFrom(cache Upstream, now int64) *Gap {
	if cache == nil {
		return nil
	}
	gaps := cache.Gaps()
	if i := sort.Search(len(gaps), func(i int) bool { return gaps[i].To > now }); i < len(gaps) {
		return &gaps[i]
	}
	return nil
}

// burstEnd returns until when the restarts that follow one are not played, but only keep its clock from being set.
// That is 21 minutes for one of two months ago, so that no past has more than 60,000 to play.
func burstEnd(restart int64) int64 { return restart + 1 - restart/4096 }

// lastRestart returns the last one before a second, or keyset.Always if no restart can change its anchors or rhythm.
// Of several between two other moments, only the last leaves a trace, unless its clock is wrong at each.
func (p *past) lastRestart(before int64) int64 {
	matters := p.behaviour.State != population.Kept || p.automatic && p.life.image&^p.World.InitialSigners != 0 ||
		p.startsWithWrongClock() || p.since > dawn || len(p.restarts.Cycles) > 0
	if !matters || before <= dawn {
		return keyset.Always
	}
	return p.restarts.Before(before)
}

// cyclesPlayed is how many of the last signing cycles are, for a clock that rejects a part of each.
const cyclesPlayed = 256

// playsCycles reports whether its clock is such a one, and a moment lies in those cycles.
func (p *past) playsCycles(now int64) bool {
	if p.date(0) == 0 || now < -cyclesPlayed*p.World.ResignEvery {
		return false
	}
	sometimes, always := p.keepsTime(&p.World.Sets[0])
	return sometimes && !always
}

// considerSigning finds when such a clock next begins or ceases to accept the set of any site.
func (p *past) considerSigning(s *search) {
	w := p.World
	if !p.playsCycles(0) {
		return
	}
	if s.now <= dawn { // Until anything else happens, only its rhythm is in question.
		s.consider(-2 * w.ResignEvery)
		return
	}
	s.consider(-cyclesPlayed * w.ResignEvery)
	if !p.playsCycles(s.now) {
		return
	}
	age := p.copyAge(s.now)
	s.considerSorted(w.pastMoments, age)
	for site := range w.Sites {
		delay, stretch := w.Sites[site].Propagation+age, w.Served[site].Stretches[w.Served[site].At(s.now-age)]
		set := w.resigned(&w.Sets[stretch.Set], s.now-delay)
		rejects := p.rejectsFrom(set.Expiration)
		s.consider(rejects, rejects-1-p.clock.late-w.validity-p.clock.early)
		s.consider(stretch.To+age, set.From+w.ResignEvery+delay)
	}
}

// findPastMoments returns those before the start at which the root changes in a way that anchors may notice,
// and apart from them those at which a set that is served for long expires.
func (w *World) findPastMoments() (moments, expiries []int64) {
	for i := range w.Sites {
		site := &w.Sites[i]
		for _, key := range w.Keys {
			if key.PublishedSince > keyset.Always {
				moments = append(moments, key.PublishedSince+site.Propagation)
			}
		}
		for _, outage := range slices.Concat(site.Outages[:]...) {
			moments = append(moments, outage.From, outage.To)
		}
		for _, change := range slices.Concat(site.Changes[:]...) {
			moments = append(moments, change.At)
		}
		stretches := w.Served[i].Stretches
		for k, s := range stretches[:w.Served[i].At(-1)+1] {
			set := &w.Sets[s.Set]
			if set.Expiration+1 < s.To || w.lingers(set, min(s.To, 0)-1) {
				moments, expiries = append(moments, s.To), append(expiries, set.Expiration+1)
				moments = append(moments, edgesWithin(w.discord, keyset.Span{From: set.Expiration, To: s.To})...)
			}
			if k > 0 && w.eraOf[s.Set] != w.eraOf[stretches[k-1].Set] {
				moments = append(moments, s.From)
			}
		}
	}
	slices.Sort(moments)
	slices.Sort(expiries)
	return slices.DeleteFunc(slices.Compact(moments), func(at int64) bool { return at >= 0 }), expiries
}

// edgesWithin returns the beginnings and ends of some spans that lie within another.
func edgesWithin(spans []keyset.Span, within keyset.Span) (edges []int64) {
	for at := within.From; at < min(within.To, 0); {
		_, at = keyset.Within(spans, at)
		edges = append(edges, min(at, within.To))
	}
	return edges
}
