package overload

import (
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// pace chooses the length of ticks by how quickly the shares move.
type pace struct {
	// bySecond is set while each tick is a second, and each try is offered in its own.
	bySecond bool
	// stride is how long any other tick may be while anything is dropped, and last how long the last one was.
	stride, last int64
	// anchor holds the shares, unrounded, from which a movement is measured. They have not moved much since anchoredAt.
	anchor, present load
	anchoredAt      int64
}

const (
	// sharpSeconds is the longest time in which it matters that a second try comes some seconds after the first.
	sharpSeconds = 32
	// A share that moves by less than hardly lets ticks grow, and one that moves by more than much ends a long one.
	hardly, much = 1.0 / 64, 1.0 / 8
)

// moved returns the most by which a share differs from its anchor, as a part of the larger.
func (p *pace) moved() (most float64) {
	for site := range p.present {
		for transport, now := range p.present[site] {
			if was := p.anchor[site][transport]; was != now {
				most = max(most, math.Abs(now-was)/max(now, was))
			}
		}
	}
	return most
}

func (p *pace) played(tick keyset.Span) {
	p.last = tick.To - tick.From
	if !p.bySecond || p.moved() > much/2 {
		copy(p.anchor, p.present)
		p.anchoredAt = tick.To
	}
}

// findShares settles the shares of a tick that begins now, and returns when it ends, which is no later than until.
func (s *solver) findShares(until int64) int64 {
	p := &s.pace
	if p.bySecond && (s.now-p.anchoredAt >= sharpSeconds && !s.burstIsDropped() || s.idle()) {
		s.endSeconds()
		p.bySecond, p.stride = false, sharpSeconds/2
	}
	dropping := s.settle()
	moved := p.moved()
	if !p.bySecond && (moved > much || s.burstIsDropped()) {
		s.restoreChances()
		s.beginSeconds()
		p.bySecond, p.anchoredAt = true, s.now
		s.settle()
	}
	switch {
	case p.bySecond:
		return s.now + 1
	case moved > hardly:
		p.stride = max(min(p.stride, p.last)/2, 2)
	case moved > hardly/8: // That they hardly moved in a tick that was cut short says nothing of a long one.
		p.stride = min(max(p.stride, 2*p.last, 2), longestBin)
	default:
		p.stride = min(max(p.stride, 4*p.last, 2), longestBin)
	}
	for _, c := range s.stirring {
		if c.waiting+c.probing+c.overdue >= nobody || c.route.missed > 0 {
			dropping = true
		}
		until = min(until, s.now+s.drainsIn(c))
		if c.kind == stranded && c.asking >= nobody {
			until = min(until, s.now+1+int64(1/max(c.busy, nobody)))
		}
	}
	for _, r := range s.routes {
		dropping = dropping || r.resting.troubled
		if r.roundEnd < until && s.owesMuch(r) {
			until = r.roundEnd
		}
	}
	if dropping {
		return min(until, s.now+p.stride)
	}
	p.stride = min(p.stride, sharpSeconds)
	return until
}

// burstIsDropped reports whether brief cohorts are much of the load of a site that drops some of it.
// Their second tries come after they are over, even if the share has hardly moved.
func (s *solver) burstIsDropped() bool {
	var brief [maxSites]float64
	for _, g := range s.arriving {
		home := g.class.Home
		if g.To-g.From <= sharpSeconds && s.row.drops(int(home)) {
			brief[home] += g.amount / float64(g.To-s.now)
			if times(brief[home], 3) > s.traffic.offered[home][keyset.UDP] {
				return true
			}
		}
	}
	return false
}

// drainsIn returns how long it takes for a class's waiting to fall by a seventh, if they are much of their site's load.
func (s *solver) drainsIn(c *class) int64 {
	rate := c.waiting / c.retryGap()
	falling := times(rate, 1-c.route.missed) - c.joining
	if c.waiting < nobody || falling < times(rate, 0x1p-20) || times(rate, 64) < s.traffic.offered[c.Home][keyset.UDP] {
		return longestBin
	}
	return 1 + int64(c.waiting/7/falling)
}

// owesMuch reports whether the end of a round will move a route's load by enough to end a tick.
func (s *solver) owesMuch(r *route) bool {
	for _, c := range r.classes {
		owed := math.Abs(c.owed)
		if owed > nobody+times(max(c.members-c.away+c.owed, 0), 1.0/16) &&
			owed > times(float64(c.Period), s.negligible(r.Home)) {
			return true
		}
	}
	return false
}

// idle reports whether nobody is in the middle of their tries, and nobody can lose them all.
func (s *solver) idle() bool {
	if slices.ContainsFunc(s.routes, func(r *route) bool { return r.missed > 0 && r.fetches+r.tries[0] > 0 }) {
		return false
	}
	for _, c := range s.stirring {
		for _, q := range c.queues {
			if q.inTries > 0 {
				return false
			}
		}
	}
	return true
}

// restoreChances has the routes say again what became of a fetch in the last tick.
func (s *solver) restoreChances() {
	if s.recorder.last == nil {
		return
	}
	s.traffic.begin(&Row{services: s.recorder.last, sites: s.row.sites})
	for _, r := range s.routes {
		r.offer(s.traffic)
	}
}

// settle finds the shares that the load brings about, which in turn set how much of it is tried again.
// It reports whether any fetch can go unanswered.
func (s *solver) settle() (dropping bool) {
	const mostRounds = 12
	for _, r := range s.routes {
		r.beginTick(s.now)
	}
	for _, c := range s.stirring {
		c.offer(s.now, s.pace.bySecond)
	}
	for round := 1; ; round++ {
		s.offer()
		if round == mostRounds || !s.moveShares() {
			break
		}
	}
	for _, r := range s.routes {
		dropping = dropping || r.missed > 0 && r.fetches+r.tries[0] > 0
	}
	return dropping
}

// offer adds up the load on each site under the present shares.
func (s *solver) offer() {
	t := s.traffic
	if s.floodsChanged {
		t.forgetFloods()
		t.begin(&s.row)
		for _, c := range s.floods {
			if rate := s.floodRate(c); rate > 0 {
				t.flood(&c.source, rate)
			}
		}
		t.keepFloods()
		s.floodsChanged = false
	}
	t.begin(&s.row)
	t.spread()
	copy(t.floods, t.offered)
	clear(s.certain)
	for _, r := range s.routes {
		r.offer(t)
		s.certain[r.Home] += r.exact
	}
	t.spread()
}

// random returns the part of a lane's load that comes in no certain second.
func (s *solver) random(site int, transport keyset.Transport) float64 {
	offered := &s.traffic.offered[site]
	if offered[transport] == 0 {
		return 0
	}
	fetches := offered[transport] - s.traffic.floods[site][transport]
	random := max(times(fetches, 1-s.certain[site]/max(offered[keyset.UDP], nobody)), 0)
	if transport == keyset.TCP { // UDP that is overloaded hands on the same number in every second.
		random = times(random, power(s.row.services[site].shares[keyset.UDP].chance(), 4))
	}
	return random
}

// moveShares sets each share to what the load leaves of it, and reports whether any changed.
// One that would hardly move stays, so that a steady overload is one row.
func (s *solver) moveShares() (changed bool) {
	for site := range s.row.services {
		for transport := range keyset.Transports {
			share, exact := &s.row.services[site].shares[transport], &s.pace.present[site][transport]
			if *share == Out {
				*exact = 1
				continue
			}
			capacity, offered := s.capacity[site][transport], s.traffic.offered[site][transport]
			*exact = served(capacity, offered, s.random(site, transport))
			was := share.chance()
			if share.drawn() && *exact < 1 && *exact > 0 &&
				math.Abs(*exact-times(was, 1+1.0/192)) <= times(was, 1.0/192) {
				continue
			}
			next := shareOf(*exact)
			*share, changed = next, changed || next != *share
		}
	}
	return changed
}
