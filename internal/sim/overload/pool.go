package overload

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// class is a Class, and the state of those of its members who are in no wave.
type class struct {
	source
	route *route
	// beside is the place of the class that stands for its Probes, or zero. probesOnly is set in such a class.
	beside     int
	probesOnly bool
	// reprobing is the place of the first class of its reprobes, or zero if it retries probes at random.
	reprobing int
	// level is the present demand, and restarting the fetches that its members' restarts would add.
	level level
	// asking is the mean of their Busy, and unserved those in waves whose users are asking.
	asking, unserved    float64
	members, restarting float64
	// held is the members who are in step in a wave, and lapsing those in a wave of failed probes.
	// waiting is those of the others whose tries are used up.
	held, lapsing, waiting float64
	// probing is those of the others whose probe has failed, but whose cache lasts.
	probing float64

	// Each member fetches once in a round of one period. So one that begins to wait lessens the
	// regular fetches only from the next round on. absent is those who sit the present one out.
	absent   float64
	roundEnd int64
	// regular is the rate of those fetches in this tick, extra that of the restarts that no wave stands for, and busy how long the tries of one take.
	regular, extra, busy float64

	// relieved is the rate at which the waiting are answered, and wave the one that they have last made.
	relieved float64
	wave     *wave
}

// retryGap is the mean time from one fetch to the next of a resolver that waits, and reprobeGap of one whose probe has failed.
func (c *class) retryGap() float64   { return float64(c.Pause) + c.busy }
func (c *class) reprobeGap() float64 { return float64(c.Probes.Pause) + c.busy }

// away is the members in no wave of their own whose last fetch got no answer.
func (c *class) away() float64 { return c.waiting + c.lapsing + c.probing }

// calm reports whether all its members in no wave just fetch once a period.
func (c *class) calm() bool { return c.away() < nobody && c.absent == 0 && c.waiting+c.probing == 0 }

// afterFailedProbe returns the rates at which a member then probes again in time, and at which its cache expires.
// They are such that the right share is answered first.
func (c *class) afterFailedProbe() (reprobe, expiry float64) {
	missed, grace, gap := c.route.missed, float64(c.Grace), c.reprobeGap()
	switch {
	case missed == 1:
		return 1 / gap, 2 / grace // At half that, too many would outlast a long outage.
	case c.reprobing == 0:
		x := times(grace, 1-missed) / gap
		return 1 / gap, 1 / times(grace, 1+times(x/2, 1+times(x/3, 1+times(x, 0.25))))
	}
	// With a fixed pause, only so many retries come in time.
	pause := int64(c.Probes.Pause) + c.Budget()
	expires := power(missed, int64(c.Grace)/pause)
	retries := (1 - expires) / (1 - missed)
	stays := max(times(retries, gap)+times(expires, float64(int64(c.Grace)%pause)), 1)
	return retries / stays, expires / stays
}

// fetches returns the rate of whole fetches in the tick that begins now, and the longest that it may be.
func (c *class) fetches(now, stride int64) (rate float64, longest int64) {
	free := max(c.members-c.held, 0)
	c.waiting, c.probing, longest = min(c.waiting, free), min(c.probing, free), keyset.Never
	away := c.away()
	if now >= c.roundEnd {
		if c.absent, c.roundEnd = away, now+int64(c.Period); away < nobody {
			c.absent = 0
		}
	}
	if away >= nobody || c.absent != 0 {
		if longest = stride; !near(c.absent, away, 1.0/16) {
			longest = min(stride, c.roundEnd-now)
		}
	}
	if c.probing > 0 {
		_, expiry := c.afterFailedProbe()
		rate, longest = times(c.probing, 1/c.reprobeGap()+expiry), min(longest, int64(c.Period))
	}
	if c.regular = 0; free-away >= nobody {
		c.regular = max(free-c.absent, 0) / (float64(c.Period) + c.busy)
	}
	c.extra = times(c.restarting, free) / max(c.members, 1)
	return rate + c.regular + c.extra + c.waiting/c.retryGap(), longest
}

// advance plays a tick for the members who are in no wave. The step is implicit, so it may be of any length.
func (c *class) advance(tick keyset.Span) {
	missed, seconds := c.route.missed, float64(tick.To-tick.From)
	if missed == 0 && c.waiting+c.probing < nobody {
		c.waiting, c.probing, c.relieved = 0, 0, 0
		return
	}
	if c.calm() {
		c.roundEnd = tick.From + int64(c.Period)
	}
	free := max(c.members-c.held-c.lapsing-c.probing, 0)
	joined, leaving := times(times(seconds, c.extra), missed), (1-missed)/c.retryGap()
	switch failed := min(times(times(seconds, missed), c.regular), max(free-c.waiting, 0)); {
	case c.Grace > 0:
		reprobe, expiry := c.afterFailedProbe()
		c.probing = (c.probing + failed) / (1 + times(seconds, times(1-missed, reprobe)+expiry))
		c.waiting = (c.waiting + joined + times(times(seconds, missed), times(c.probing, expiry))) / (1 + times(seconds, leaving))
	case seconds <= float64(c.Period):
		c.waiting = (c.waiting + joined + failed) / (1 + times(seconds, leaving))
	default:
		joining := missed / (float64(c.Period) + c.busy)
		c.waiting = (c.waiting + joined + times(seconds, times(joining, free))) / (1 + times(seconds, joining+leaving))
	}
	c.relieved = times(c.waiting, leaving)
}

// advanceClasses moves those who are in no wave on by a tick.
func (s *solver) advanceClasses(tick keyset.Span) {
	var relieved [plan.MaxSites]float64
	s.relieved = s.relieved[:0]
	for _, r := range s.routes {
		if r.settled && r.missed == 0 {
			continue
		}
		r.settled = false
		for _, c := range r.classes {
			if c.advance(tick); c.relieved > 0 {
				relieved[c.Home], s.relieved = relieved[c.Home]+c.relieved, append(s.relieved, c)
			}
		}
	}
	for _, c := range s.relieved {
		if tick.To-tick.From <= int64(c.Period) && relieved[c.Home] >= 1+times(2, s.steady[c.Home]) {
			s.gather(c, tick)
		}
	}
}

// gather puts those who are relieved in a tick in step.
func (s *solver) gather(c *class, tick keyset.Span) {
	if c.wave == nil || tick.From >= c.wave.began+int64(c.Period)/2 {
		restarts := c.level.restarts.perSecond() / max(c.members, 1)
		c.wave = &wave{class: c, began: tick.From, left: 1, restarts: restarts}
	}
	amount := times(c.relieved, float64(tick.To-tick.From))
	c.wave.release(-amount)
	c.absent -= amount
	s.startProbes(c.wave, tick, 0, amount)
	s.comeBack(c.wave, tick, 0, amount)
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
