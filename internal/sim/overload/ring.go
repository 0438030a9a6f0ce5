package overload

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// blockSeconds is the time for which cohorts are woken together, and in which surges are looked for.
const blockSeconds = 256

// A ring holds the sleeping cohorts of one site, period and buffer, by their second in the period.
// Each is taken to be answered at once in every lap. Its span is that of the first lap that has not been counted.
type ring struct {
	period int64
	buffer int32
	// repeats is the most that any of its cohorts asks again although answered. Only needed allows for that.
	repeats repeats
	// slots holds blockSeconds of the period each. No cohort reaches beyond its slot.
	slots    []slot
	sleepers int
	// most is at least the highest of the slots' peaks, if known is set.
	most  float64
	known bool
	// None of its cohorts dwindles before nextEnd. They were last aged at swept.
	nextEnd, swept int64
}

type slot struct {
	cohorts []cohort
	// peak is the most that they send in a second, if known is set.
	peak  float64
	known bool
}

// mostRings bounds the cost of looking at a site. The cohorts of any further period join the pool.
const mostRings = 64

func (s *solver) ringOf(c *class) *ring {
	home, again := &s.sites[c.Home], s.repeatsOf(c)
	for _, r := range home.rings {
		if r.period == int64(c.Period) && r.buffer == c.Buffer && r.repeats.admits(again) {
			return r
		}
	}
	if len(home.rings) == mostRings {
		return nil
	}
	slots := make([]slot, (c.Period+blockSeconds-1)/blockSeconds)
	r := &ring{period: int64(c.Period), buffer: c.Buffer, slots: slots, nextEnd: keyset.Never, swept: s.now}
	r.repeats = again
	home.rings = append(home.rings, r)
	return r
}

// putToSleep puts a cohort in its ring, but for any part that is due while its site is awake.
// One that is too thin to be much of a bump, even with those of many other classes, joins the pool.
func (s *solver) putToSleep(g *cohort) {
	const manyClasses = 32
	var r *ring
	if g.To-g.From < int64(g.class.Period) && times(g.rate(), manyClasses) >= s.leastBump(g.class.Home) {
		r = s.ringOf(g.class)
	}
	if r == nil {
		g.class.leave(-g.amount)
		return
	}
	for rest := *g; rest.From < rest.To; {
		at := rest.From % r.period
		if awake := s.sites[g.class.Home].wokenUntil; rest.From < awake {
			part := rest.cut(awake)
			s.due.add(part.From, &part)
			continue
		}
		part := rest.cut(rest.From + min(blockSeconds-at%blockSeconds, r.period-at))
		r.add(&r.slots[at/blockSeconds], part)
	}
}

// cut takes from a cohort those who begin before a second.
func (g *cohort) cut(at int64) (before cohort) {
	before = *g
	if at < g.To {
		before.To, before.amount = at, times(g.rate(), float64(at-g.From))
	}
	g.From, g.amount = before.To, g.amount-before.amount
	return before
}

func (r *ring) add(to *slot, g cohort) {
	to.cohorts, to.known = append(to.cohorts, g), false
	r.sleepers, r.known = r.sleepers+1, false
	r.nextEnd = min(r.nextEnd, g.ends.next())
}

// sweepRings lets go of the sleepers who have ended. Unless all is set, it leaves a ring that it has swept lately.
func (s *solver) sweepRings(all bool) {
	const secondsPerSleeper = 32
	for i := range s.sites {
		s.sites[i].rings = slices.DeleteFunc(s.sites[i].rings, func(r *ring) bool {
			if all || s.now >= max(r.nextEnd, r.swept+secondsPerSleeper*int64(r.sleepers)) {
				s.sweep(r)
			}
			return r.sleepers == 0
		})
	}
}

func (s *solver) sweep(r *ring) {
	r.nextEnd, r.swept = keyset.Never, s.now
	for i := range r.slots {
		r.keep(&r.slots[i], func(g *cohort) bool {
			s.countLaps(r, g)
			g.age(s.now)
			// Members who were in the pool when they fell in step leave their class unannounced.
			if c := g.class; c.excess(s.now) > nobody {
				gone := times(g.amount, c.excess(s.now)/c.away)
				g.amount -= gone
				c.leave(-gone)
			}
			r.nextEnd = min(r.nextEnd, g.ends.next())
			return true
		})
	}
}

// keep lets a function change each cohort of a slot, and drops those that it refuses or empties.
func (r *ring) keep(in *slot, stays func(*cohort) bool) {
	kept := 0
	for i := range in.cohorts {
		g := &in.cohorts[i]
		amount := g.amount
		if !stays(g) {
			g.amount = 0
		}
		if g.amount != amount {
			in.known, r.known = false, false
		}
		if g.amount > 0 {
			if kept != i {
				in.cohorts[kept] = *g
			}
			kept++
		}
	}
	r.sleepers -= len(in.cohorts) - kept
	in.cohorts = in.cohorts[:kept]
}

// countLaps moves a sleeper on past the laps that are over, and gives the gauge their queries.
func (s *solver) countLaps(r *ring, g *cohort) {
	for g.To <= s.now && g.age(g.From) {
		laps := (min(s.now, g.ends.next()-1+g.To-g.From)-g.To)/r.period + 1
		g.From, g.To = g.From+laps*r.period, g.To+laps*r.period
		queries := times(times(g.amount, float64(laps)), g.class.route.triesWhenAnswered())
		s.gauge.count(int(g.class.Home), keyset.UDP, queries, 0)
		if s.needsTCP(g.class.Home, r) {
			s.gauge.count(int(g.class.Home), keyset.TCP, queries, 0)
		}
	}
}

// triesWhenAnswered is at least the tries of a fetch that no site drops.
func (r *route) triesWhenAnswered() float64 { return min(1/(1-r.loss), float64(r.Tries)) }

func (s *solver) needsTCP(home uint8, r *ring) bool {
	return r.buffer > 0 && s.row.tooLarge(r.buffer, home, false)
}

// slotsOf yields those that a span of a block or less touches.
func (r *ring) slotsOf(span keyset.Span) func(yield func(*slot) bool) {
	return func(yield func(*slot) bool) {
		at, left := span.From%r.period, span.To-span.From
		for range r.slots {
			if !yield(&r.slots[at/blockSeconds]) {
				return
			}
			step := min(blockSeconds-at%blockSeconds, r.period-at)
			at, left = at+step, left-step
			if left <= 0 {
				return
			}
			if at == r.period {
				at = 0
			}
		}
	}
}

func (r *ring) peakOf(in *slot) float64 {
	if in.known || len(in.cohorts) == 0 {
		return times(in.peak, float64(bit(in.known)))
	}
	var changes [blockSeconds + 1]float64
	first, last := int64(blockSeconds), int64(0)
	for i := range in.cohorts {
		g := &in.cohorts[i]
		from, rate := g.From%r.period%blockSeconds, times(g.rate(), g.class.route.triesWhenAnswered())
		changes[from] += rate
		changes[from+g.To-g.From] -= rate
		first, last = min(first, from), max(last, from)
	}
	var rate, peak float64
	for _, change := range changes[first : last+1] {
		rate += change
		if rate > peak { // The built-in max takes several times as long.
			peak = rate
		}
	}
	in.peak, in.known = peak, true
	return peak
}

// peak returns at least the most that its cohorts send in any second of a span. A long one stands for all time.
func (r *ring) peak(span keyset.Span) (peak float64) {
	if span.To-span.From <= blockSeconds {
		for in := range r.slotsOf(span) {
			peak = max(peak, r.peakOf(in))
		}
		return peak
	}
	if !r.known {
		r.most, r.known = 0, true
		for i := range r.slots {
			r.most = max(r.most, r.peakOf(&r.slots[i]))
		}
	}
	return r.most
}

// holdsAny reports whether any of its cohorts may fetch in a span. A long one stands for all time.
func (r *ring) holdsAny(span keyset.Span) bool {
	if span.To-span.From > blockSeconds {
		return r.sleepers > 0
	}
	for in := range r.slotsOf(span) {
		if len(in.cohorts) > 0 {
			return true
		}
	}
	return false
}

// emptyUntil returns how far the whole blocks go, from the start of a span, in which none of a site's sleepers fetch.
func (s *solver) emptyUntil(site int, span keyset.Span) int64 {
	until := span.To
	for _, r := range s.sites[site].rings {
		at := span.From % r.period
		i := int(at / blockSeconds)
		for begins := span.From - at%blockSeconds; begins < until; i = (i + 1) % len(r.slots) {
			if len(r.slots[i].cohorts) > 0 {
				until = begins - begins%blockSeconds
			}
			begins += min(blockSeconds, r.period-int64(i)*blockSeconds)
		}
		if until <= span.From {
			return span.From
		}
	}
	return until
}

// reserve returns at least the most that a site's sleepers send in any second of a span.
func (s *solver) reserve(site int, span keyset.Span) (most [keyset.Transports]float64) {
	for _, r := range s.sites[site].rings {
		peak := r.peak(span)
		most[keyset.UDP] += peak
		if s.needsTCP(uint8(site), r) {
			most[keyset.TCP] += peak
		}
	}
	return most
}

// disturbs reports whether any of a site's sleepers may go unanswered in a span, or make others.
func (s *solver) disturbs(site int, span keyset.Span) bool {
	if s.row.services[site].shares[keyset.UDP] != All || s.row.drops(site) {
		return slices.ContainsFunc(s.sites[site].rings, func(r *ring) bool { return r.holdsAny(span) })
	}
	if !s.overloads(site, s.reserve(site, span)) {
		return false
	}
	if span.To-span.From > blockSeconds {
		return true
	}
	// The peaks of several rings seldom come in one second.
	var most [keyset.Transports]float64
	for transport, seconds := range s.sleepersIn(site, span) {
		most[transport] = slices.Max(seconds[:span.To-span.From])
	}
	return s.overloads(site, most)
}

// overloads reports whether a site may leave any query unanswered, if it gets so many more in a second.
func (s *solver) overloads(site int, added [keyset.Transports]float64) bool {
	for transport, more := range added {
		if more == 0 {
			continue
		}
		load := s.traffic.offered[site][transport] + more + headroom(s.random(site, keyset.Transport(transport))+more)
		if s.row.services[site].shares[transport] != All || load > s.capacity[site][transport] {
			return true
		}
	}
	return false
}

// blocksOf yields a span in parts that each lie in one block.
func blocksOf(span keyset.Span) func(yield func(keyset.Span) bool) {
	return func(yield func(keyset.Span) bool) {
		for from := span.From; from < span.To; {
			to := min(from-from%blockSeconds+blockSeconds, span.To)
			if !yield(keyset.Span{From: from, To: to}) {
				return
			}
			from = to
		}
	}
}

// watchSleepers returns how far a tick can go before any sleeper may matter. If that is its start, it wakes them.
func (s *solver) watchSleepers(tick keyset.Span) (until int64) {
	var room [maxSites]int
	watched := room[:0]
	for i := range s.sites {
		home := &s.sites[i]
		if len(home.rings) > 0 && home.wokenUntil < tick.To && s.disturbs(i, tick) {
			watched = append(watched, i)
		}
	}
	if len(watched) == 0 {
		return tick.To
	}
	for block := range blocksOf(tick) {
		disturbed := false
		for _, i := range watched {
			if s.sites[i].wokenUntil >= block.To || !s.disturbs(i, block) {
				continue
			}
			if block.From == s.now {
				s.wake(i)
			}
			disturbed = true
		}
		if disturbed {
			return block.From
		}
	}
	return tick.To
}

// wake wakes those of a site who fetch in the rest of the present block.
func (s *solver) wake(site int) {
	home := &s.sites[site]
	home.wokenUntil = s.now - s.now%blockSeconds + blockSeconds
	for _, r := range home.rings {
		for in := range r.slotsOf(keyset.Span{From: s.now, To: home.wokenUntil}) {
			var passed []cohort
			r.keep(in, func(g *cohort) bool {
				s.countLaps(r, g)
				if g.amount == 0 || g.From >= home.wokenUntil {
					return true
				}
				woken := new(*g)
				if woken.From < s.now {
					passed = append(passed, woken.cut(s.now))
				}
				s.due.add(woken.From, woken)
				return false
			})
			for _, g := range passed {
				s.countLaps(r, &g)
				if g.amount > 0 {
					s.putToSleep(&g)
				}
			}
		}
	}
}

// sleepersIn returns what a site's sleepers send in each second of a block.
func (s *solver) sleepersIn(site int, block keyset.Span) (seconds [keyset.Transports][blockSeconds + 1]float64) {
	for _, r := range s.sites[site].rings {
		last := keyset.Transport(bit(s.needsTCP(uint8(site), r)))
		for in := range r.slotsOf(block) {
			for i := range in.cohorts {
				g := &in.cohorts[i]
				later := max(block.From-g.To+r.period, 0) / r.period * r.period
				for from := g.From + later; from < block.To; from += r.period {
					ends := g.ends
					rate := times(times(g.rate(), ends.reach(from)), g.class.route.triesWhenAnswered())
					for transport := range last + 1 {
						seconds[transport][max(from, block.From)-block.From] += rate
						seconds[transport][min(from+g.To-g.From, block.To)-block.From] -= rate
					}
				}
			}
		}
	}
	for transport := range seconds {
		for at := range block.To - block.From {
			seconds[transport][at+1] += seconds[transport][at]
		}
	}
	return seconds
}
