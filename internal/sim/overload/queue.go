package overload

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// A queue is those of a class who are fetching on one errand.
type queue struct {
	errand
	// arriving is the rate of those who begin in this tick, and exact the part of it whose very second is known.
	arriving, exact float64
	// trying holds those with tries left, by the second in which they began, modulo the Budget.
	// It is used only while ticks are single seconds, and inTries is its sum.
	trying  []float64
	inTries float64
	// Those who began before settled are only load: a longer tick has already said what becomes of them.
	settled int64
	// before is the rate of arriving in the last tick.
	before float64
	// answered and lost are how many got an answer in this tick, and how many used up their tries.
	answered, lost float64
	// next holds the last cohorts that were made of the lost, which more may join.
	next [3]*cohort
}

func (c *class) queue(e errand) *queue {
	for _, q := range c.queues {
		if q.errand == e {
			return q
		}
	}
	q := &queue{errand: e}
	c.queues = append(c.queues, q)
	return q
}

// cell returns the place of those who began in a second.
func (q *queue) cell(began int64) *float64 {
	length := int64(len(q.trying))
	return &q.trying[(began+length)%length]
}

// fill puts those in a queue who would be in the middle of their tries, had they been arriving at a rate.
func (q *queue) fill(r *route, now int64, rate float64) {
	q.trying, q.inTries = make([]float64, r.Budget()), 0
	for age := int64(1); age < r.Budget(); age++ {
		left := times(rate, r.unanswered[(age-1)/int64(r.Gap)])
		*q.cell(now - age), q.inTries = left, q.inTries+left
	}
}

// beginSeconds gives each try its own second from now on.
func (s *solver) beginSeconds() {
	for _, c := range s.stirring {
		for _, q := range c.queues {
			if q.stage != waited {
				q.fill(c.route, s.now, q.before)
				q.settled = s.now
			}
		}
		if c.waiting > 0 {
			q := c.queue(errand{stage: waited})
			q.fill(c.route, s.now, c.waiting/c.retryGap())
			c.waiting, q.settled = c.waiting-q.inTries, keyset.Always
		}
	}
}

// endSeconds settles all tries that are under way as if the shares stayed as they are.
func (s *solver) endSeconds() {
	for _, c := range s.stirring {
		r := c.route
		for _, q := range c.queues {
			for age := int64(1); age < int64(len(q.trying)) && s.now-age >= q.settled; age++ {
				amount, unanswered := *q.cell(s.now - age), r.unanswered[(age-1)/int64(r.Gap)]
				if q.stage == waited {
					c.waiting += amount
					continue
				}
				lost := times(amount, r.missed/max(unanswered, r.missed, 0x1p-60))
				q.answered, q.lost = q.answered+amount-lost, q.lost+lost
			}
			q.trying, q.inTries = nil, 0
		}
	}
}

// offer adds the fetches of a class that is stirring to its route's.
func (c *class) offer(now int64, bySecond bool) {
	r := c.route
	r.fetches += c.poolFetches(now) + c.afterProbes()
	r.asking += times(c.asking, c.busy)
	if c.owed != 0 {
		r.roundEnd = min(r.roundEnd, c.roundEnd)
	}
	if !bySecond {
		r.fetches += c.retries()
	} else if c.waiting > 0 {
		c.queue(errand{stage: waited}).arriving = c.waiting / (float64(c.Pause) + 1)
	}
	for _, q := range c.queues {
		r.exact += q.exact
		if !bySecond {
			r.fetches += q.arriving
			continue
		}
		r.tries[0], r.bySecond = r.tries[0]+q.arriving, true
		for try := 1; try < len(r.tries) && q.inTries > 0; try++ {
			r.tries[try] += *q.cell(now - int64(try)*int64(r.Gap))
		}
	}
}

// advanceSecond plays one second of single tries.
func (q *queue) advanceSecond(r *route, now int64) {
	if q.trying == nil {
		q.trying = make([]float64, r.Budget())
	}
	*q.cell(now), q.inTries = q.arriving, q.inTries+q.arriving
	take := func(began int64, share float64) float64 {
		amount := times(*q.cell(began), share)
		*q.cell(began), q.inTries = *q.cell(began)-amount, q.inTries-amount
		if began < q.settled {
			return 0
		}
		return amount
	}
	for try, chance := range r.chances {
		q.answered += take(now-int64(try)*int64(r.Gap), chance)
	}
	q.lost += take(now+1-r.Budget(), 1)
	if q.inTries < 0x1p-20 && !slices.ContainsFunc(q.trying, func(amount float64) bool { return amount != 0 }) {
		q.inTries = 0
	} else {
		q.inTries = max(q.inTries, 0x1p-60)
	}
}

// advance moves everybody on by a tick.
func (s *solver) advance(tick keyset.Span) {
	for i := range s.sites {
		s.sites[i].answered, s.sites[i].losing = 0, 0
	}
	for _, r := range s.routes {
		home := &s.sites[r.Home]
		home.answered += times(r.resting.fetches, 1-r.missed)
		home.unanswered += times(times(r.fetches+r.tries[0], r.missed), float64(tick.To-tick.From))
	}
	for _, c := range s.stirring {
		s.advanceClass(c, tick)
	}
	for _, c := range s.stirring {
		for _, q := range c.queues {
			s.passOnAnswers(c, q.errand, tick, q.answered)
			s.passOnFailures(c, q, tick)
			q.answered, q.lost = 0, 0
		}
		s.finishTick(c, tick)
	}
	s.advanceCohorts(tick)
	for _, r := range s.routes {
		s.advanceResting(r, tick)
	}
	s.stirring = slices.DeleteFunc(s.stirring, func(c *class) bool {
		if rest := &c.route.resting; len(c.queues) == 0 && rest.behind == 0 && !s.isRestless(c) {
			c.calmDown()
			c.stirred, rest.known = false, false
			rest.troubled = rest.troubled || !c.calm()
		}
		return !c.stirred
	})
}

// advanceClass finds how many of a class are answered in a tick, and how many lose all their tries.
func (s *solver) advanceClass(c *class, tick keyset.Span) {
	seconds, home := float64(tick.To-tick.From), &s.sites[c.Home]
	for _, q := range c.queues {
		q.before = q.arriving
		if s.pace.bySecond {
			q.advanceSecond(c.route, tick.From)
		} else {
			begun := times(q.arriving, seconds)
			lost := times(begun, c.route.missed)
			q.answered, q.lost = q.answered+begun-lost, q.lost+lost
		}
		home.answered += q.answered / seconds
		if q.stage == waited {
			c.waiting -= q.arriving
		} else {
			home.losing += q.lost / seconds
		}
	}
	c.advancePool(seconds, s.pace.bySecond)
	home.answered += c.relieved/seconds + times(c.poolRegular+c.poolStarts, 1-c.route.missed)
}

// finishTick has those of a class who were answered come back.
func (s *solver) finishTick(c *class, tick keyset.Span) {
	s.passOnAnswers(c, errand{stage: waited}, tick, c.relieved)
	s.echo(c, tick, c.echoing[0], false)
	s.echo(c, tick, c.echoing[1], true)
	c.echoing = [2]float64{}
	c.tidy(tick)
}

// tidy drops the queues that are empty, and keeps the amounts within what the census allows.
func (c *class) tidy(tick keyset.Span) {
	seconds, inQueues := float64(tick.To-tick.From), 0.0
	c.queues = slices.DeleteFunc(c.queues, func(q *queue) bool {
		inQueues += q.inTries
		return q.inTries == 0 && q.arriving == 0
	})
	over := c.excess(tick.To)
	if c.clientsApart() {
		gone := min(over, c.overdue)
		c.overdue, over = c.overdue-gone, c.waiting-max(c.members, c.away)
		c.leave(-gone)
	}
	if gone := min(over, c.waiting); gone > 0 {
		c.waiting -= gone
		c.releaseClients(gone)
	}
	if c.route.askingChance == 0 && c.kind == stranded {
		c.asking = 0 // They are still cut off.
	}
	c.asking /= 1 + times(times(seconds, c.busy), c.route.askingChance)
	c.asking = min(c.asking, max(c.members, c.away))
	if all := c.followed + c.fromPool; all > inQueues+c.waiting+nobody {
		share := (inQueues + c.waiting + nobody) / all
		c.followed, c.fromPool = times(c.followed, share), times(c.fromPool, share)
	}
}
