package resolver

import (
	"math"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// A prelude gives a resolver a cached set and running timers where nothing has been simulated yet. It has no rules of
// its own. It plays the last start, moves each timer on by whole periods, and plays the last fetches.
//
// A start that is older than the timeline is played a whole number of signing cycles later. A resolver that is not
// known to have started fills its cache at a moment of long ago, which is drawn by the calendar.

// playPrelude takes the resolver to the end of a second. It records nothing, and sends nothing to the root.
func (r *Resolver) playPrelude(until int64) {
	around, starts := r.Surroundings, r.starts
	steady := r.SteadyCaches(until)
	r.Surroundings = Surroundings{World: r.World, Shares: r.World.Unloaded, Leaf: true, Upstreams: steady}
	r.strays, r.Timers.Strays = strays{}, keyset.Never
	r.halt()
	if r.life.on {
		r.playLastStart(until)
	}
	r.Upstreams = around.Upstreams
	r.forwarding.strand(r.oldStranding(until))
	r.Notice(until)
	r.playWithoutRestarts(until)
	if r.life.on {
		r.restarts.Seek(&r.Timers.Restart, until+1)
	}
	r.Surroundings, r.starts = around, starts
	r.listStrays(until)
}

func (r *Resolver) playLastStart(until int64) {
	const beyondAnyPeriod = 1 << 40
	w, started := r.World, r.lastBoot(until)
	at := started
	if started <= dawn {
		at = -w.Calendar(0) - r.key.For(purposeAge).Below(0, beyondAnyPeriod)
	}
	earliest := w.EarliestStart(until)
	if r.startsWithWrongClock() { // The set of that start may be kept for long.
		earliest = until - w.Prelude
	}
	now := population.Cycle{First: at, Every: w.ResignEvery}.From(earliest)
	r.lateBy = now - at

	r.comeUp(now, started > dawn)
	r.started = started
	if r.behaviour.State == population.Lost && started > dawn { // Its hold-downs have run since the real start.
		r.clock.origin -= min(max(r.lateBy, 0), keyset.MaxPast)
	}
	if setAt := at + r.behaviour.ClockSetAfter; r.life.clockSetAt != keyset.Never && setAt > until {
		r.life.clockSetAt = setAt
		r.scheduleLife(now)
	} else if r.life.clockSetAt != keyset.Never {
		r.life.clockSetAt = min(r.life.clockSetAt, until)
		r.scheduleLife(now)
		now = r.life.clockSetAt
		r.playWithoutRestarts(now)
	}
	for kind, f := range r.Timers.Fetch {
		if f.Due != keyset.Never && f.Stage == Idle {
			r.leap(Event(kind), now, r.lateBy, until)
		}
	}
	r.lateBy = 0
	r.playWithoutRestarts(until - 1)
}

// comeUp is the first event of a prelude.
func (r *Resolver) comeUp(now int64, boots bool) {
	r.Consulted, r.losses = nothingConsulted, [Fetches]loss{}
	r.life.zoneChange = keyset.Always
	if boots {
		r.boot(now)
	} else {
		r.keepRunning(now)
	}
	r.scheduleLife(now)
}

// PreludeCue returns that of the first event, unless no stand-in can play the prelude of a dormant resolver.
func (r *Resolver) PreludeCue(c *Class, until int64) (_ Cue, ok bool) {
	ok = r.life.on && r.schedules.install == 0 && (until != lastBeforeStart || !r.hasUndatedState()) &&
		abs(r.lastingError(r.World.EarliestStart(until))-int64(c.clockOffset)) <= int64(c.clockDoubt) &&
		r.oldStranding(until) == stranding{}
	if r.restarts.MeanGap > 0 || r.lastBoot(until) > dawn {
		return lastStarted, ok
	}
	return keptRunning, ok && !r.startsWithWrongClock()
}

// OpensFrom reports whether nothing but fetches is due in a prelude that has led to a shape from a dormant one.
func (s *Shape) OpensFrom(dormant *Shape) bool {
	return !s.Dated() && !s.Timed() && s.state.life.zoneChange == dormant.state.life.zoneChange
}

// LongestLeap returns the furthest that a prelude moves a timer beyond the present, where it has some shape.
func (r *Resolver) LongestLeap(kind Event, s *Shape) int32 {
	return int32(min(max(s.state.cache.gap(kind), r.retryCycle(s.state.cache.held)), math.MaxInt32))
}

// keepRunning fills the cache of a daemon that has been running for ever.
func (r *Resolver) keepRunning(now int64) {
	if !r.tracksKeys() || r.behaviour.State == population.Lost && r.schedules.install > 0 {
		r.seed()
	}
	r.life.crashed = !r.canStart(now)
	if !r.life.crashed {
		r.fetchFirst(now)
	}
}

// playWithoutRestarts handles the events up to and including a second. Of a series of fetches it plays the last.
func (r *Resolver) playWithoutRestarts(until int64) {
	for {
		r.Timers.Restart = population.RestartCursor{Next: keyset.Never}
		now := r.Next()
		if now > until {
			return
		}
		if kind := r.Step(); kind < Fetches && r.Timers.Fetch[kind].Due <= until && r.Timers.Fetch[kind].Stage == Idle {
			r.leap(kind, now, 0, until)
		}
	}
}

// leap moves a timer that was set at a second, so much too late, to its last turn by another second.
// While fetches fail, it goes no further than the next moment at which one may succeed.
func (r *Resolver) leap(kind Event, now, late, until int64) {
	c, f := &r.cache, &r.Timers.Fetch[kind]
	turns := population.Cycle{First: f.Due - late, Every: c.gap(kind)}
	if !c.secure() {
		home := &r.World.Served[r.route.Home]
		until = min(until, r.Consulted.SetsUntil, home.Stretches[home.At(now)].To)
		if r.losses[kind].lost {
			until = min(until, r.losses[kind].until)
		}
		if kind == Refetch {
			turns.Every = r.retryCycle(c.held)
		}
	}
	by := turns.From(max(now, until-turns.Every)+1) - f.Due
	f.Due += by
	if c.byProbes == (kind == Probe) {
		r.Timers.Expires += by
	}
}

// steadyCaches stands for a resolver's upstreams in a prelude.
type steadyCaches struct {
	caches    [population.MaxUpstreams]steadyCache
	upstreams [population.MaxUpstreams]Upstream
}

// SteadyCaches returns upstreams that have always served as the resolver's do at a second.
func (r *Resolver) SteadyCaches(at int64) []Upstream {
	s := &r.steady
	for i, upstream := range r.Upstreams {
		s.caches[i], s.upstreams[i] = steadyCache{upstream, r.World, at}, nil
		if upstream != nil {
			s.upstreams[i] = &s.caches[i]
		}
	}
	return s.upstreams[:len(r.Upstreams)]
}

type steadyCache struct {
	Upstream
	world *root.World
	at    int64
}

// Answer gives no set before the root served it, and lets each copy end whole renewals before the real one.
// So the clients of a cache are in step with it, in several trains if its probes renew each copy early.
func (c *steadyCache) Answer(now int64, answer *UpstreamAnswer) {
	c.Upstream.Answer(c.at, answer)
	if served := int32(c.world.SetAt(now - c.world.Fastest)); served < answer.Set {
		answer.Set, answer.Offers = served, Offers{}
	}
	if answer.Set != root.NoSet && answer.Expires > now {
		every, life := c.Renewal().of(c.world.Sets[answer.Set].TTL)
		answer.Expires -= max(answer.Expires-life-now+every-1, 0) / every * every
	}
}
