package overload

import (
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// A cohort is some members of a class who begin their next fetch evenly over a span. They are an amount, not a number.
type cohort struct {
	keyset.Span
	class  *class
	errand errand
	amount float64
	ends   ends
	// closed is set once no others may join it.
	closed bool
	// inPool is set while it is a surge that has not begun.
	inPool bool
	// surged is set if it began as one.
	surged bool
	// stillOverdue is what its class's was when it was made.
	stillOverdue float64
}

func (g *cohort) rate() float64 { return g.amount / float64(g.To-g.From) }

// An errand is why some resolvers fetch, which decides what becomes of them after.
type errand struct {
	stage stage
	// left is how long the cache will last after a reprobe has failed.
	left int32
}

type stage uint8

const (
	// starting is the first fetch after a start, and regular any that comes a period after an answer.
	starting stage = iota
	regular
	// reprobing follows a probe that failed and left the cache alone, and overdue is the same once that has expired.
	reprobing
	overdue
	// lapsed is the fetch of its clients then.
	lapsed
	// retrying follows a failure after a fixed pause, and waited after a random one.
	retrying
	waited
)

// holds reports whether those on an errand are among the class's away.
func (c *class) holds(e errand) bool { return e.stage < lapsed || !c.clientsApart() }

// age lets go of those who have restarted or left the class by a second, and reports whether any are left.
func (g *cohort) age(now int64) bool {
	if gone := times(g.amount, 1-g.ends.reach(now)); gone > 0 {
		g.amount -= gone
		g.class.release(g.errand, gone)
	}
	return g.amount > 0
}

// release returns some who were on an errand to the pool.
func (c *class) release(e errand, amount float64) {
	if c.holds(e) {
		c.leave(-amount)
	}
	if e.stage == overdue {
		c.overdueInStep -= amount
	}
}

// ends says when the resolvers of a cohort cease to keep its rhythm. An equal part does at each of some times.
type ends struct {
	// at is in order. The first passed of them are over.
	at     [endParts]int32
	passed uint8
}

const (
	endParts = 16
	endless  = math.MaxInt32
)

func (e *ends) next() int64 {
	if e.passed == endParts {
		return keyset.Never
	}
	return int64(e.at[e.passed])
}

// reach moves on to a second, and returns the share that stays.
func (e *ends) reach(now int64) (stays float64) {
	before := endParts - e.passed
	for e.next() <= now {
		e.passed++
	}
	return float64(endParts-e.passed) / float64(max(before, 1))
}

// An ending is an amount that ends in one second.
type ending struct {
	at     int32
	amount float64
}

// endsOf takes endings in order of time. Each part ends with its median, which depends on nothing later.
func endsOf(endings []ending) (e ends) {
	var total, sum float64
	for _, one := range endings {
		total += one.amount
	}
	for part := range e.at {
		for len(endings) > 1 && sum+endings[0].amount < times(total, (float64(part)+0.5)/endParts) {
			sum, endings = sum+endings[0].amount, endings[1:]
		}
		e.at[part] = endings[0].at
	}
	return e
}

// endsAtRandom returns the ends of those who each restart at some rate.
func endsAtRandom(now int64, rate float64) (e ends) {
	// These are the medians of the parts of an exponential distribution, in hundredths of its mean.
	medians := [endParts]float64{3, 10, 17, 25, 33, 42, 52, 63, 76, 90, 107, 127, 152, 186, 237, 347}
	for part, median := range medians {
		e.at[part] = int32(min(float64(now+1)+median/100/max(rate, 0x1p-60), endless))
	}
	return e
}

// mixed returns the ends of two amounts together.
func mixed(a *ends, ofA float64, b *ends, ofB float64) ends {
	switch {
	case ofB <= 0 || b.passed == endParts:
		return *a
	case ofA <= 0 || a.passed == endParts:
		return *b
	}
	var room [2 * endParts]ending
	all := room[:0]
	x := a.at[a.passed:]
	y := b.at[b.passed:]
	ofA, ofB = ofA/float64(len(x)), ofB/float64(len(y))
	for len(x)+len(y) > 0 {
		if len(y) == 0 || len(x) > 0 && x[0] <= y[0] {
			all, x = append(all, ending{x[0], ofA}), x[1:]
		} else {
			all, y = append(all, ending{y[0], ofB}), y[1:]
		}
	}
	return endsOf(all)
}

// label returns the ends of those of a class who are being followed.
func (c *class) label(now int64) ends {
	c.ends.reach(now)
	if c.ends.passed == endParts || c.followed == 0 || c.fromPool > c.followed/endParts {
		atRandom := endsAtRandom(now, c.restartRate())
		c.ends = mixed(&c.ends, c.followed, &atRandom, max(c.fromPool, nobody))
		c.followed, c.fromPool = c.followed+c.fromPool, 0
	}
	return c.ends
}

// expect makes a cohort of some who are being followed. If it is much like the last one in the
// slot, the two are joined. A mere trace, which would cut ticks as short as any other, joins the pool.
func (s *solver) expect(slot **cohort, c *class, e errand, span keyset.Span, amount float64) {
	const trace = nobody / 8
	if amount <= 0 {
		return
	}
	if last := *slot; last != nil && !last.closed {
		rate := amount / float64(span.To-span.From)
		if last.Span == span || last.To == span.From && s.alike(c, last.rate(), rate) {
			if last.Span == span && amount > last.amount { // A few who are about to end must not end a burst.
				ends := c.label(s.now)
				last.ends = mixed(&last.ends, last.amount, &ends, amount)
			}
			last.To, last.amount = span.To, last.amount+amount
			return
		}
		s.close(last)
	}
	if amount < trace {
		c.release(e, amount)
		return
	}
	*slot = &cohort{Span: span, class: c, errand: e, amount: amount, ends: c.label(s.now), stillOverdue: c.stillOverdue}
	s.open = append(s.open, *slot)
}

// alike reports whether two rates differ by little, either of themselves or of what their site can serve.
func (s *solver) alike(c *class, a, b float64) bool {
	capacity := &s.capacity[c.Home]
	little := min(s.traffic.offered[c.Home][keyset.UDP], capacity[keyset.UDP], capacity[keyset.TCP]) / 256
	return math.Abs(a-b) <= max(max(a, b)/32, little)
}

func (s *solver) close(g *cohort) {
	g.closed = true
	if g.errand.stage == regular {
		s.putToSleep(g)
	} else {
		s.due.add(g.From, g)
	}
}

// admit begins the cohorts that are due, and returns until when no other begins or ends.
func (s *solver) admit() (until int64) {
	until = keyset.Never
	s.open = slices.DeleteFunc(s.open, func(g *cohort) bool {
		if !g.closed && g.From <= s.now {
			s.close(g)
		} else if !g.closed {
			until = min(until, g.From)
		}
		return g.closed
	})
	for s.due.next() <= s.now {
		g := s.due.take()
		c := g.class
		s.stir(c)
		if g.inPool {
			c.leave(g.amount)
			c.surgedAt, g.surged = s.now, true
			s.fallInStep(g.rate())
		}
		if !c.holds(g.errand) {
			g.amount = times(times(g.amount, c.stillOverdue/g.stillOverdue),
				float64(bit(c.stillOverdue <= g.stillOverdue)))
		}
		// One that changes its class does so with this fetch, which the census then has as a surge of the new class.
		last := s.now
		if g.errand.stage == regular {
			last = min(g.To, s.phase.To) - 1
		}
		if g.inPool || g.age(last) {
			g.inPool = false
			if g.amount > c.followed/(2*endParts) { // Fewer could not move any part.
				c.ends.reach(s.now)
				c.ends = mixed(&c.ends, c.followed, &g.ends, g.amount)
			}
			c.followed += g.amount
			s.arriving = append(s.arriving, g)
		}
	}
	for _, c := range s.stirring {
		for _, q := range c.queues {
			q.arriving, q.exact = 0, 0
		}
	}
	for _, g := range s.arriving {
		q, rate := g.class.queue(g.errand), g.amount/float64(g.To-s.now)
		q.arriving, until = q.arriving+rate, min(until, g.To)
		if g.To-g.From == 1 {
			q.exact += rate
		}
	}
	if s.limited { // What a site needs may err on the high side.
		s.findChangeovers()
	}
	return min(until, s.due.next())
}

// advanceCohorts takes those who began their fetch in a tick out of their cohorts.
func (s *solver) advanceCohorts(tick keyset.Span) {
	s.arriving = slices.DeleteFunc(s.arriving, func(g *cohort) bool {
		g.amount = times(g.amount, float64(g.To-tick.To)/float64(g.To-tick.From))
		return g.To == tick.To
	})
}
