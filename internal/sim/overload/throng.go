package overload

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// A solver follows cohorts only roughly. It lets them end in parts, misses those who come into step a few at a time,
// and has an echo return after the period of its class, though each fetch may take some seconds more.
// So what a site needs has a second bound, which owes nothing to cohorts: the census's own count of those who keep
// the same second of the same period. They are taken to come at any time: the largest alone, or else all those
// together who gathered by degrees, since of those the solver may know nothing.

// A throng is the fetches that one route may make in one second, again and again within a span.
type throng struct {
	keyset.Span
	// route is a place among the solver's.
	route  int
	period int32
	// gathered is the part of its size that did not come into step in one second.
	size, gathered float64
}

// A gathering holds the gathered parts of a route's throngs of one period. most is the highest.
type gathering struct {
	period int32
	crests crests
	most   float64
}

// A beat is a second of a period, and the series of one route that keep it.
type beat struct{ route, period, second int32 }

func (b beat) hash() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return ((uint64(b.route)*odd+uint64(b.period))*odd + uint64(b.second)) * odd >> 32
}

// A beatChange is some who take up a beat, or leave it.
type beatChange struct {
	beat
	at, by int32
}

// findThrongs returns those of the series that happen once, in order of their beginning.
func (s *solver) findThrongs() []throng {
	routes := make([]int32, len(s.classes))
	for i, c := range s.classes {
		routes[i] = int32(slices.Index(s.routes, c.route))
	}
	each := func(visit func(b beat, one single, c *class)) {
		for _, singles := range [...][]single{s.input.singles, s.input.sparse} {
			for _, one := range singles {
				c := s.classes[one.kind>>roleBits]
				if period := c.keptPeriod(role(one.kind % (1 << roleBits))); period > 0 && one.end > one.first {
					visit(beat{routes[one.kind>>roleBits], period, one.first % period}, one, c)
				}
			}
		}
	}
	// Most beats have too few at any time, which a tally by their hash shows without sorting.
	tally := make([]uint8, 4*(len(s.input.singles)+len(s.input.sparse))+1)
	each(func(b beat, one single, c *class) {
		sum := &tally[b.hash()%uint64(len(tally))]
		*sum = uint8(min(int32(*sum)+(one.count-1)>>s.calendar.census[c.Home]+1, fewestInSurge))
	})
	changes := make([][]beatChange, len(s.routes))
	each(func(b beat, one single, c *class) {
		if tally[b.hash()%uint64(len(tally))] == fewestInSurge {
			by := one.count * c.fetchesAtOnce(role(one.kind%(1<<roleBits)))
			changes[b.route] = append(changes[b.route], beatChange{b, one.first, by}, beatChange{b, one.end, -by})
		}
	})
	found := make([][]throng, len(s.routes))
	parallel.For(len(found), func(i int) {
		found[i] = throngsOf(changes[i], times(2*fewestInSurge-1, s.calendar.census.weight(int(s.routes[i].Home))))
	})
	all := slices.Concat(found...)
	slices.SortFunc(all, func(a, b throng) int { return cmp.Compare(a.From, b.From) })
	return all
}

// keptPeriod returns that of a series which keeps its second, or else zero.
func (c *class) keptPeriod(r role) int32 {
	switch {
	case r == besideProbes:
		return c.Probes.Period
	case c.Period == once, r == afterStart && c.Jitter > 0:
		return 0
	}
	return c.Period
}

// fetchesAtOnce is two if a series also stands for probes, and those meet its regular fetches.
func (c *class) fetchesAtOnce(r role) int32 {
	p := c.Probes
	exact := r == afterStart && p.Period > 0 && p.Jitter == 0
	return 1 + bit(exact && max(c.Period, p.Period)%min(c.Period, p.Period) == 0)
}

// throngsOf returns those of at least some size. One that dwindles keeps its size until a quarter have left.
func throngsOf(changes []beatChange, least float64) (found []throng) {
	slices.SortFunc(changes, func(a, b beatChange) int {
		return cmp.Or(int(a.period-b.period), int(a.second-b.second), int(a.at-b.at))
	})
	var present throng
	var size, joining, atOnce float64
	for i, c := range changes {
		size, joining = size+float64(c.by), joining+float64(max(c.by, 0))
		if i+1 < len(changes) && changes[i+1].beat == c.beat && changes[i+1].at == c.at {
			continue
		}
		atOnce, joining = min(max(atOnce, joining), size), 0
		if size <= present.size && size > times(present.size, 0.75) && size-atOnce <= present.gathered {
			continue
		}
		present.To = int64(c.at)
		if present.size >= least {
			found = append(found, present)
		}
		present = throng{keyset.Span{From: int64(c.at)}, int(c.route), c.period, size, size - atOnce}
	}
	return found
}

// takeThrong has a route allow for one from now on.
func (r *route) takeThrong(t *throng) {
	r.throngs.add(crest{t.size, t.To})
	if t.gathered == 0 {
		return
	}
	byPeriod := func(g gathering, period int32) int { return cmp.Compare(g.period, period) }
	i, known := slices.BinarySearchFunc(r.gatherings, t.period, byPeriod)
	if !known {
		r.gatherings = slices.Insert(r.gatherings, i, gathering{period: t.period})
	}
	r.gatherings[i].crests.add(crest{t.gathered, t.To})
}

// ageThrongs moves on to a second, and reports whether that changes what the route allows for.
func (r *route) ageThrongs(now int64) (changed bool) {
	update := func(most *float64, cs *crests) {
		highest := cs.highest(now)
		*most, changed = highest, changed || highest != *most
	}
	update(&r.throng, &r.throngs)
	for i := range r.gatherings {
		update(&r.gatherings[i].most, &r.gatherings[i].crests)
	}
	r.gatherings = slices.DeleteFunc(r.gatherings, func(g gathering) bool { return g.most == 0 })
	return changed
}

// gathered adds up the gatherings that are larger than the route's steady fetches make by chance.
func (r *route) gathered(weight float64) (sum float64) {
	var steady float64
	for _, c := range r.classes {
		steady += c.regular
	}
	for _, g := range r.gatherings {
		sum += times(g.most, float64(bit(g.most > mostByChance(steady, weight))))
	}
	return sum
}

func mostByChance(mean, weight float64) float64 {
	return mean + times(rareDeviations, math.Sqrt(times(mean, weight)))
}

// noteTurn makes throngs of those who start in a window, until they start again.
func (s *solver) noteTurn(w *window, start, until int64) {
	for _, members := range w.members {
		c := s.classes[members.source]
		if c.keptPeriod(afterStart) > 0 {
			most := slices.Max(members.seconds[:max(min(until-start, w.length), 1)]) * c.fetchesAtOnce(afterStart)
			c.route.throngs.add(crest{float64(most), start + w.length + w.every})
		}
	}
}

// allowForThrongs makes room for the largest that may reach each lane, beside its floods and its steady fetches.
func (s *solver) allowForThrongs(tick keyset.Span) {
	for ; len(s.throngs) > 0 && s.throngs[0].From < tick.To; s.throngs = s.throngs[1:] {
		s.routes[s.throngs[0].route].takeThrong(&s.throngs[0])
	}
	for _, r := range s.routes {
		changed := r.ageThrongs(tick.From)
		if changed {
			s.thronged = nil
		}
	}
	if s.thronged == nil {
		s.thronged = s.largestThrongs()
	}
	for i := range s.sites {
		home := &s.sites[i]
		byChance := mostByChance(home.steady, home.weight)
		for transport, most := range s.thronged[i] {
			if most > byChance && s.row.services[i].shares[transport] != Out {
				// It is a count and not a mean, so no second is sharper.
				load := s.traffic.floods[i][transport] + (home.steady+most)/sharper
				s.gauge.meters[i][transport].need(load, tick.From, home)
			}
		}
	}
}

// largestThrongs returns the most that each lane gets from any one, or from all gatherings, with all their tries.
func (s *solver) largestThrongs() load {
	most := make(load, len(s.sites))
	take := func() {
		s.aside.spread()
		for i, offered := range s.aside.offered {
			for transport := range offered {
				most[i][transport] = max(most[i][transport], offered[transport])
			}
		}
	}
	for _, r := range s.routes {
		if r.throng > 0 {
			s.aside.begin(&s.row)
			r.offerAside(s.aside, r.throng)
			take()
		}
	}
	s.aside.begin(&s.row)
	for _, r := range s.routes {
		if len(r.gatherings) > 0 {
			r.offerAside(s.aside, r.gathered(s.sites[r.Home].weight))
		}
	}
	take()
	return most
}
