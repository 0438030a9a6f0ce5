package overload

import "halvard.example/rollcall/keyset"

// There can be thousands of classes, and most are too small to move a share within some seconds. Those rest: their
// load is taken to be constant, and they catch up with many short ticks in one step, under the mean of their chances.

// longestRest is the seconds after which they do so.
const longestRest = 128

// An outlook says what becomes of a route's fetches.
type outlook struct {
	// missed is the chance that a fetch gets no answer, and busy the mean seconds that it takes.
	// askingChance is that of an answer to a user's query.
	missed, busy, askingChance float64
}

// plus adds another outlook with some weight.
func (o outlook) plus(more outlook, weight float64) outlook {
	return outlook{
		o.missed + times(more.missed, weight), o.busy + times(more.busy, weight),
		o.askingChance + times(more.askingChance, weight),
	}
}

// rest is what a route knows of its classes that are not stirring.
type rest struct {
	// fetches and asking are their load.
	// These hold while known is set, and before roundEnd.
	fetches, asking float64
	known           bool
	roundEnd        int64

	// troubled is set if any of them is failing, or may have begun to.
	troubled bool
	// They are behind by so many seconds, and sum adds up the outlooks of those.
	behind int64
	sum    outlook
	// They may rest as long as no more than mostMissed go unanswered, and leastNegligible is negligible.
	mostMissed, leastNegligible float64
}

// addUpResting works out their load for a tick that begins now.
func (r *route) addUpResting(now int64) {
	rest := &r.resting
	rest.fetches, rest.asking = 0, 0
	rest.known, rest.roundEnd = true, keyset.Never
	for _, c := range r.classes {
		if c.stirred {
			continue
		}
		rest.fetches += c.poolFetches(now)
		if c.owed != 0 {
			rest.roundEnd = min(rest.roundEnd, c.roundEnd)
		}
		if rest.troubled {
			rest.fetches += c.afterProbes() + c.retries()
			rest.asking += times(c.asking, c.busy)
		}
	}
}

// negligible returns a change of a site's load that would hardly move its shares.
func (s *solver) negligible(site uint8) float64 {
	offered, capacity := &s.traffic.offered[site], &s.capacity[site]
	return times(min(offered[keyset.UDP], max(offered[keyset.TCP], capacity[keyset.TCP])), 1.0/256)
}

// advanceResting leaves a route's resting classes behind by one more tick, or else has them catch up.
func (s *solver) advanceResting(r *route, tick keyset.Span) {
	rest := &r.resting
	if !rest.troubled && r.busy == 0 {
		return
	}
	seconds, negligible := tick.To-tick.From, s.negligible(r.Home)
	rest.troubled, rest.behind = true, rest.behind+seconds
	rest.sum = rest.sum.plus(r.outlook, float64(seconds))
	if rest.behind < longestRest && r.missed <= rest.mostMissed && negligible >= rest.leastNegligible {
		return
	}
	rest.mostMissed, rest.leastNegligible = min(times(4, r.missed)+0x1p-20, 1), times(negligible, 0.5)
	rest.troubled, rest.known = r.busy > 0, false
	for _, c := range r.classes {
		if c.stirred {
			continue
		}
		s.catchUp(c, tick.To)
		if s.isRestless(c) {
			c.stirred, s.stirring = true, append(s.stirring, c)
		}
		rest.troubled = rest.troubled || !c.calm()
	}
	rest.behind, rest.sum = 0, outlook{}
}

// catchUp takes a resting class up to a second.
func (s *solver) catchUp(c *class, to int64) {
	r := c.route
	if r.resting.behind == 0 || c.calm() && (c.members == 0 || r.resting.sum.missed == 0) {
		return
	}
	span, present := keyset.Span{From: to - r.resting.behind, To: to}, r.outlook
	r.outlook = outlook{}.plus(r.resting.sum, 1/float64(r.resting.behind))
	r.missed = min(r.missed, 1)
	c.advancePool(float64(r.resting.behind), false)
	s.finishTick(c, span)
	r.outlook = present
	c.calmDown()
}

// stir has a class take part in every tick from now on.
func (s *solver) stir(c *class) {
	if !c.stirred {
		s.catchUp(c, s.now)
		c.stirred, s.stirring = true, append(s.stirring, c)
		c.route.resting.known = false
	}
}

// isRestless reports whether a class's load may change by enough to matter during a rest.
func (s *solver) isRestless(c *class) bool {
	if c.kind == stranded {
		return c.asking >= nobody
	}
	missed, pause := c.route.resting.mostMissed, float64(c.Pause)+1
	joining := times(times(missed, c.poolRegular+c.poolStarts), longestRest)
	retries := times(c.waiting+joining, min(longestRest/pause, 1)) / pause
	return retries+times(c.asking+joining, c.busy) > s.negligible(c.Home)+nobody
}
