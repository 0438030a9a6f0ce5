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
	// patience holds what has been worked out for each fetch.
	patience [Fetches]patience
}

// A patience is how a fetch asks while it is Waiting, given some probePause.
type patience struct {
	// rate is that of its tries. The Asker's is that of those whose replies would not be lost.
	rate load.Rate
	load.Asker
	probePause moment
}

func (r *Resolver) caller() caller {
	return caller{
		shares: r.Shares, wire: r.Wire, profile: r.profile,
		route: r.rootRoute(), key: r.key, lossPPB: r.behaviour.LossPPB,
	}
}

func (s *setbacks) patienceOf(c *caller, kind Event) *patience {
	p := &c.patience[kind&1]
	if p.Rate == 0 || p.probePause != s.probePause {
		p.rate, p.probePause = s.rateWhileWaiting(c.profile, kind), s.probePause
		p.Route, p.Rate = c.route, max(p.rate*load.Rate(draw.Billion-c.lossPPB)/draw.Billion, 1)
		p.Lots = c.shares.Lots(c.key, uint8([...]Event{lotsOfWait, lotsOfWaitingProbe}[kind]))
	}
	return p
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
		return s.probeAtRandom(c, now)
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
	return s.wait(c, Refetch, now, c.shares.LastingGap(&s.patienceOf(c, Refetch).Asker, now, c.wire))
}

// probeAtRandom lets a probe wait, if most of its tries would be in vain for many pauses to come.
func (s *setbacks) probeAtRandom(c *caller, now int64) Fetch {
	pause := int64(s.probePause)
	if gap := c.shares.LastingGap(&s.patienceOf(c, Probe).Asker, now, c.wire); gap > 2*pause {
		return s.wait(c, Probe, now, gap)
	}
	return Fetch{Due: now + 1 + c.shares.Lots(c.key, uint8(Probe)).Key(now).For(purposeWait).Exponential(0, pause)}
}

func (s *setbacks) wait(c *caller, kind Event, now, gap int64) Fetch {
	s.waits[kind] = load.NewWait(c.shares.Schedule, &s.patienceOf(c, kind).Asker, now, gap)
	return Fetch{Due: int64(s.waits[kind].Due), Stage: Waiting}
}

func (s *setbacks) rateWhileWaiting(p *profile.Profile, kind Event) load.Rate {
	if kind == Probe {
		return load.Rate(p.Tries) * load.PerSecond / load.Rate(int64(s.probePause)+int64(p.Tries)*p.TryGap)
	}
	return ownTries(p)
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
	d, inService := wait.Draw(c.shares, &s.patienceOf(c, kind).Asker)
	if c.wire != nil && d.Way != 0 {
		c.wire.Draw(d)
	}
	switch {
	case !inService: // Overload is no longer why it fails, so it fetches in the usual way.
		return Fetch{Due: now + 1}, 0
	case d.Won():
		return Fetch{Due: now, Stage: Trying}, d.Site
	case kind == Probe:
		return s.probeAtRandom(c, now), 0
	}
	return Fetch{Due: int64(wait.Due), Stage: Waiting}, 0
}
