package overload

import (
	"maps"
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// class is a source of the census, and where a solver has its members.
type class struct {
	source
	route *route
	// probes is the class that stands for its Probes, if it makes any beside its regular fetches.
	// It has probesOnly set.
	probes     *class
	probesOnly bool

	// level is the census's. It gives the members, their regular fetches and their starts in a
	// second, and their mean Busy.
	level                          level
	members, regular, starts, busy float64
	// surging is the rate of the starts that come as surges.
	surging float64
	// surgedAt is when the last one began.
	surgedAt int64
	// shrinksUntil is a period after it last lost members, unless it has gained any since.
	shrinksUntil int64

	// away is all who are not in the pool.
	away float64
	// Each in the pool fetches once in a round of one period. So one whose fetch fails lessens the rate only from the
	// next round on, and one who returns adds to it only then. owed is the balance of those in the present round.
	owed     float64
	roundEnd int64

	queues []*queue
	// waiting is those whose users are failing and who try again at random, and probing those whose cache still lasts.
	waiting, probing float64
	// If its clients are apart, overdue is those whose cache has expired while their probes go on failing, and
	// overdueInStep the same in cohorts. stillOverdue falls by the share of both that has a probe answered.
	overdue, overdueInStep, stillOverdue float64
	// asking is those whose users add to their tries, which they do from a failure until any answer.
	asking  float64
	stirred bool
	// ends describes those who are being followed, of whom fromPool have not been mixed into it yet.
	ends               ends
	followed, fromPool float64
	// echoes holds the last cohorts that were made of it without jitter, with it, of clients who are apart,
	// and of those whose first try was dropped.
	echoes [4]*cohort

	// In this tick, poolRegular and poolStarts are the pool's rates, and relieved how many of the waiting are answered.
	poolRegular, poolStarts, relieved float64
	// joining is the rate at which the others begin to wait, and echoing how many will come back
	// without jitter and with it.
	joining float64
	// growth is by how many the waiting grew. The step is implicit, so the next tick allows for as many again.
	growth  float64
	echoing [2]float64
}

// addClasses makes one for each source, in the same order, and then those of their probes.
func (s *solver) addClasses(sources []source) {
	for _, from := range sources {
		s.classes = append(s.classes, &class{source: from, surgedAt: keyset.Always, stillOverdue: 1})
	}
	for _, c := range s.classes {
		if p := c.Probes; p.Period > 0 {
			probes := c.path()
			probes.Period, probes.Jitter = p.Period, p.Jitter
			probes.Pause = p.Pause
			c.probes = &class{source: source{Class: probes}, probesOnly: true, surgedAt: keyset.Always}
			s.classes = append(s.classes, c.probes)
		}
	}
	routes := map[Class]*route{}
	for _, c := range s.classes {
		if c.kind == floods {
			s.floods = append(s.floods, c)
			continue
		}
		key := c.path()
		if routes[key] == nil {
			routes[key] = newRoute(c.Route, c.loss())
			routes[key].fragmented, routes[key].bound = s.fragmentedWays(&key), !s.limited
		}
		c.route = routes[key]
		c.route.classes = append(c.route.classes, c)
	}
	// Load is added up in this order, so it must not depend on classes that come only in a later phase.
	for _, key := range slices.SortedFunc(maps.Keys(routes), compareClasses) {
		s.routes = append(s.routes, routes[key])
	}
}

// applyLevels takes up the changes that are due, and finds when the next are: at the next bin of the
// calendar, or as soon as they have moved a site's load by enough to matter.
func (s *solver) applyLevels() {
	for ; len(s.changes) > 0 && int64(s.changes[0].at) <= s.now; s.changes = s.changes[1:] {
		c := s.classes[s.changes[0].source]
		c.noteChange(s.changes[0].members, s.now)
		c.level = c.level.plus(s.changes[0].level)
		if c.route != nil {
			c.readLevel()
		}
	}
	s.floodsChanged = true
	var loads, moves [maxSites][reaches]float64
	for i := range s.sites {
		s.sites[i].steady, s.sites[i].restarts = 0, 0
	}
	for _, c := range s.classes {
		home := &s.sites[c.Home]
		home.steady += c.regular + c.starts
		home.restarts += c.starts
		loads[c.Home][s.reach(c)] += c.rateOf(c.level)
	}
	s.nextLevels = s.calendar.edges[s.calendar.bin(s.now)+1]
	for _, next := range s.changes {
		if int64(next.at) >= s.nextLevels {
			break
		}
		c := s.classes[next.source]
		load, moved := loads[c.Home][s.reach(c)], &moves[c.Home][s.reach(c)]
		*moved += c.rateOf(next.level)
		if !s.limited {
			*moved += s.allowFor(c, &next.level)
		}
		capacity := min(s.capacity[c.Home][keyset.UDP], s.capacity[c.Home][keyset.TCP])
		if math.Abs(*moved) > nobody+max(load/64, min(load/8, capacity/256)) {
			s.nextLevels = int64(next.at)
		}
	}
}

// rateOf returns about how many queries a level of the class sends in a second.
func (c *class) rateOf(l level) float64 {
	if c.kind == fetches {
		return (l.restarts + l.fetches + l.probes).perSecond()
	}
	return l.queries.perSecond()
}

func (c *class) readLevel() {
	l := &c.level
	c.members, c.regular = l.members.perSecond(), l.fetches.perSecond()
	c.starts, c.route.resting.known = l.restarts.perSecond(), false
	if c.members > 0 {
		c.busy = l.queries.perSecond() / c.members
	}
	if p := c.probes; p != nil {
		p.members, p.regular = c.members, l.probes.perSecond()
	}
}

// leave takes an amount from the pool. A negative one returns to it.
func (c *class) leave(amount float64) {
	c.away += amount
	if !c.stirred {
		c.route.resting.known = false
	}
}

// clientsApart reports whether its members' probes and their clients' fetches are retried without regard to each other.
// Then a member is where its probe is, and what stands for its clients is not among those away.
func (c *class) clientsApart() bool { return c.Grace > 0 && !c.Probes.Resume }

// excess returns how many more are away than the class has members, once those have surely been counted.
// Levels are spread over time, so they can lag behind a surge.
func (c *class) excess(now int64) float64 {
	if now < c.surgedAt+longestBin {
		return 0
	}
	return max(c.away-c.members, 0)
}

// restartRate is how often each member starts afresh.
func (c *class) restartRate() float64 { return c.starts / max(c.members, 1) }

// poolFetches sets the pool's rates for a tick that begins now, and returns their sum.
func (c *class) poolFetches(now int64) float64 {
	if now >= c.roundEnd {
		c.owed, c.roundEnd = 0, keyset.Never
	}
	if c.owed != 0 {
		c.roundEnd = min(c.roundEnd, now+int64(c.Period))
	}
	// A fetch that takes long makes the next one later.
	period := float64(c.Period)
	c.poolRegular = max(times(c.regular, period)-c.away+c.owed, 0) / (period + c.route.busy)
	if now < c.shrinksUntil {
		c.poolRegular = times(c.poolRegular, 1-c.route.changingOver)
	}
	c.poolStarts = max(c.starts-c.surging, 0)
	return c.poolRegular + c.poolStarts
}

// retryGap is the mean time from one fetch to the next of one who waits, and reprobeGap of one who is probing.
func (c *class) retryGap() float64   { return max(float64(c.Pause)+c.route.busy, 1) }
func (c *class) reprobeGap() float64 { return max(float64(c.Probes.Pause)+c.route.busy, 1) }

// reprobeStep is the time from one failed probe to the next.
func (c *class) reprobeStep() int32 { return c.Probes.Pause + int32(c.Budget()) }

// race returns the rates at which one who is probing probes again, and at which a cache that lasts so long expires.
// They are such that the right share is answered first.
func (c *class) race(lasts int32) (reprobe, expiry float64) {
	missed, retries := c.route.missed, lasts/c.reprobeStep()
	expires, made := power(missed, int64(retries)), float64(retries)
	if missed < 1 {
		made = (1 - expires) / (1 - missed)
	}
	stays := max(times(made, c.reprobeGap())+times(expires, float64(lasts%c.reprobeStep())), 1)
	return made / stays, expires / stays
}

// refetching returns the rate at which the copy of one who is overdue expires.
func (c *class) refetching() float64 {
	_, expiry := c.race(int32(c.ttl()))
	return expiry
}

// dueAtExpiry returns how far the pause before its next probe has run when a cache expires.
func (c *class) dueAtExpiry() float64 {
	if !c.clientsApart() {
		return 0
	}
	return float64(c.Grace%c.reprobeStep()) / float64(c.reprobeStep())
}

// ttl is how long a copy lasts that a client has fetched, in a class with a Grace.
func (c *class) ttl() int64 { return int64(c.Period+c.Grace) + c.Budget() }

// afterProbes returns the rate of the fetches of those who are probing or overdue, apart from the waiting.
func (c *class) afterProbes() float64 {
	if c.probing+c.overdue == 0 {
		return 0
	}
	reprobe, expiry := c.race(c.Grace)
	clients := times(max(c.overdue-c.waiting, 0), c.refetching())
	return times(c.probing, reprobe+times(expiry, 1+c.dueAtExpiry())) + c.overdue/c.reprobeGap() + clients
}

// advancePool plays a tick for the pool, and those who are probing or waiting.
// Each step is implicit, so it may be of any length. In a tick of a second, the waiting have a queue instead.
func (c *class) advancePool(seconds float64, bySecond bool) {
	missed, restarts := c.route.missed, c.restartRate()
	answered := (1 - missed) / c.retryGap()
	if bySecond {
		answered = 0
	}
	drains := answered + restarts
	if c.Grace > 0 {
		drains = (1-missed)/c.reprobeGap() + restarts
	}
	failed := times(times(seconds, missed), c.poolRegular)
	if seconds > float64(c.Period) { // The pool feels its losses within the tick.
		c.roundEnd = 0
		joining := missed / (float64(c.Period) + c.route.busy)
		stays := 1 / (1 + times(seconds, drains))
		out := c.waiting
		if c.Grace > 0 {
			out = c.probing + c.overdue
		}
		failed += times(times(seconds, joining), times(out, 1-stays))
		failed /= 1 + times(times(seconds, joining), stays)
	}
	unstarted := times(times(seconds, missed), c.poolStarts)
	free := max(c.members-c.away, 0) + times(times(seconds, drains), c.waiting+c.probing+c.overdue)
	failed, unstarted = min(failed, free), min(unstarted, max(free-failed, 0)+times(seconds, c.starts))
	c.leave(failed + unstarted)
	c.owed += failed

	failing := failed + unstarted
	if c.Grace > 0 {
		failing = c.advanceProbing(seconds, failed, unstarted)
	}
	c.asking, c.fromPool = c.asking+failing, c.fromPool+failing
	c.joining = failing / seconds
	before := c.waiting + failing
	after := before / (1 + times(seconds, answered+restarts))
	c.waiting, c.growth = after, max(after-c.waiting, 0)
	c.relieved = times(times(seconds, answered), c.waiting)
	c.releaseClients(before - c.waiting - c.relieved)
}

// advanceProbing takes on the pool's failed probes and failed starts, and returns how many begin to fail their users.
func (c *class) advanceProbing(seconds, failed, unstarted float64) (failing float64) {
	missed, restarts := c.route.missed, c.restartRate()
	reprobe, expiry := c.race(c.Grace)
	before := c.probing + failed
	c.probing = before / (1 + times(seconds, times(1-missed, reprobe)+expiry+restarts))
	expired := times(times(seconds, expiry), c.probing)
	failing = times(expired, missed) + unstarted
	if !c.clientsApart() {
		c.comeBackToPool(before + unstarted - c.probing - failing)
		return failing
	}
	// The next probe is due soon after, if the last was long before.
	saved := times(times(expired, 1-missed), c.dueAtExpiry())
	failing -= times(saved, missed)
	c.comeBackToPool(before - c.probing - expired + saved)
	before = c.overdue + expired - saved + unstarted
	c.overdue = before / (1 + times(seconds, (1-missed)/c.reprobeGap()+restarts))
	c.comeBackToPool(before - c.overdue)
	c.callOffClients(before-c.overdue, before+c.overdueInStep)

	expiring := times(times(seconds, missed), c.refetching())
	refetched := times(expiring, max(c.overdue-c.waiting, 0))
	return failing + refetched/(1+expiring/(1+times(seconds, 1-missed)/c.retryGap()))
}

// callOffClients ends the clients' fetches of some of all who are overdue, whose probe has been answered.
func (c *class) callOffClients(some, all float64) {
	stay := max(1-some/max(all, nobody), 0)
	c.waiting, c.stillOverdue = times(c.waiting, stay), times(c.stillOverdue, stay)
	if c.stillOverdue < 0x1p-500 { // Cohorts from before find that it has risen, and that none of them is left.
		c.stillOverdue = 1
	}
}

// comeBackToPool returns some who have just been answered, so that their next fetch is a period away.
func (c *class) comeBackToPool(amount float64) {
	c.leave(-amount)
	c.owed -= amount
}

// releaseClients is comeBackToPool for those whose clients were fetching.
func (c *class) releaseClients(amount float64) {
	if !c.clientsApart() {
		c.comeBackToPool(amount)
	}
}

// retries returns the rate of the fetches of those who are waiting.
func (c *class) retries() float64 {
	return (c.waiting + min(c.growth, times(c.waiting, hardly))) / c.retryGap()
}

// calm reports whether all its members are in the pool, in cohorts or in queues.
func (c *class) calm() bool { return c.waiting+c.probing+c.overdue+c.asking == 0 }

// calmDown returns the last traces of a failure to the pool, once every fetch is answered. It must have no queue.
func (c *class) calmDown() {
	if c.route.missed > 0 || c.waiting+c.probing+c.overdue >= nobody {
		return
	}
	c.releaseClients(c.waiting)
	c.comeBackToPool(c.probing + c.overdue)
	c.waiting, c.asking = 0, 0
	c.probing, c.overdue = 0, 0
	c.followed, c.fromPool = 0, 0
}

// power returns x^n, with the same bits on every processor.
func power(x float64, n int64) float64 {
	result := 1.0
	for ; n > 0; x, n = times(x, x), n/2 {
		if n%2 == 1 {
			result = times(result, x)
		}
	}
	return result
}

// decay returns about e^-x, for an x that is not negative.
func decay(x float64) float64 {
	return 1 / (1 + times(x, 1+times(x/2, 1+times(x/3, 1+times(x, 0.25)))))
}
