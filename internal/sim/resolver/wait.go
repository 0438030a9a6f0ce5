package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// setbacks is what a Resolver or a Runner remembers of the fetches that overload has failed.
type setbacks struct {
	// waits holds that of each fetch that is Waiting. A Probe would else be tried once in probePause.
	waits      [Fetches]load.Wait
	probePause moment
	// These are the first of the lottery's latest defeats in a row, and when the next would have come.
	defeatsFrom, defeatsTo moment
}

// A caller is all else that a wait depends on. The wire may be nil.
type caller struct {
	shares  *load.Shares
	wire    load.Wire
	profile *profile.Profile
	route   *load.Route
	key     draw.Key
	lossPPB int64
}

func (r *Resolver) caller() caller {
	return caller{r.Shares, r.Wire, r.profile, r.rootRoute(), r.key, r.behaviour.LossPPB}
}

func (c *caller) lotsOfWait(kind Event) load.Lots {
	return c.shares.Lots(c.key, uint8([...]Event{lotsOfWait, lotsOfWaitingProbe}[kind]))
}

func (r *Resolver) retryAfterDefeat(kind Event, now, pause int64) {
	r.byLuck()
	r.Timers.Fetch[kind] = r.setbacks.retryAfterDefeat(new(r.caller()), kind, now, pause)
}

// retryAfterDefeat is retry where the lottery decided, and returns the timer. A long pause is kept to the second, and
// so is that of a program which does not jitter its probes.
func (s *setbacks) retryAfterDefeat(c *caller, kind Event, now, pause int64) Fetch {
	if kind == Probe && c.profile.ProbeJitterPPB > 0 {
		s.probePause = moment(pause)
		return s.probeAtRandom(c, s.rateAnswerable(c, Probe), now)
	}
	if kind == Refetch {
		if moment(now) > s.defeatsTo {
			s.defeatsFrom = moment(now)
		}
		s.defeatsTo = momentOf(now + pause + longestFetchOf(c.profile))
	}
	if kind == Probe || pause >= load.LongPause {
		return Fetch{Due: now + pause}
	}
	rate := s.rateAnswerable(c, Refetch)
	return s.wait(c, Refetch, rate, now, c.shares.LastingGap(c.route, rate, now, c.wire))
}

// probeAtRandom lets a probe wait, if most of its tries would be in vain for many pauses to come.
func (s *setbacks) probeAtRandom(c *caller, rate load.Rate, now int64) Fetch {
	pause := int64(s.probePause)
	if gap := c.shares.LastingGap(c.route, rate, now, c.wire); gap > 2*pause {
		return s.wait(c, Probe, rate, now, gap)
	}
	return Fetch{Due: now + 1 + c.shares.Lots(c.key, uint8(Probe)).Key(now).For(purposeWait).Exponential(0, pause)}
}

func (s *setbacks) wait(c *caller, kind Event, rate load.Rate, now, gap int64) Fetch {
	s.waits[kind] = load.NewLongWait(c.shares.Schedule, rate, c.lotsOfWait(kind), now, gap)
	return Fetch{Due: int64(s.waits[kind].Due), Stage: Waiting}
}

func (s *setbacks) rateWhileWaiting(p *profile.Profile, kind Event) load.Rate {
	if kind == Probe {
		return load.Rate(p.Tries) * load.PerSecond / load.Rate(int64(s.probePause)+int64(p.Tries)*p.TryGap)
	}
	return ownTries(p)
}

// rateAnswerable is that of the tries, while a fetch is Waiting, whose replies would not be lost.
func (s *setbacks) rateAnswerable(c *caller, kind Event) load.Rate {
	return max(s.rateWhileWaiting(c.profile, kind)*load.Rate(draw.Billion-c.lossPPB)/draw.Billion, 1)
}

func (r *Resolver) drawWhileWaiting(kind Event, now int64) {
	r.countRefetchBeside(kind, now)
	timer, site := Fetch{Due: now + 1}, uint8(0)
	if r.goesToRoot() {
		timer, site = r.setbacks.drawWhileWaiting(new(r.caller()), kind, now)
	}
	r.Timers.Fetch[kind] = timer
	if timer.Stage == Trying {
		r.outcomes[kind] = outcome{attempt: attempt{site: site}, snag: verdict.Overload, drawn: true}
	} else if timer.Stage == Idle || kind == Probe {
		r.tellFloods(now + 1)
	}
}

// drawWhileWaiting returns the timer. If that is Trying, the fetch has just been answered, by the site.
func (s *setbacks) drawWhileWaiting(c *caller, kind Event, now int64) (_ Fetch, site uint8) {
	wait := &s.waits[kind]
	lots, rate := c.lotsOfWait(kind), s.rateAnswerable(c, kind)
	d, inService := wait.Draw(c.shares, c.route, rate, lots)
	if c.wire != nil && d.Way != 0 {
		c.wire.Draw(d)
	}
	switch {
	case !inService: // Overload is no longer why it fails, so it fetches in the usual way.
		return Fetch{Due: now + 1}, 0
	case d.Won():
		return Fetch{Due: now, Stage: Trying}, d.Site
	case kind == Probe:
		return s.probeAtRandom(c, rate, now), 0
	}
	wait.Next(c.shares.Schedule, rate, lots)
	return Fetch{Due: int64(wait.Due), Stage: Waiting}, 0
}
