package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// demand returns what the resolver asks of the root, for as long as its State stays as it is.
func (r *Resolver) demand() (d overload.Demand) {
	c, p := &r.cache, r.profile
	if !r.life.on || r.life.crashed || len(r.Upstreams) > 0 && !r.forwarding.fallenBack {
		return d
	}
	if r.behaviour.Validation == population.Off { // It has no use for the key set.
		return d
	}
	d.Route = r.route
	if c.trouble == verdict.NoCause {
		d.Period, d.Jitter, d.Pause, d.Restarts = int32(c.period), int32(c.jitter), int32(p.RetryWhenFailing), r.entry.restarts
		if c.byProbes && c.grace > 0 {
			d.Grace, d.Probes = int32(c.grace), overload.Probes{Pause: r.probePause(), Resume: p.ClientFetchesAreSeen}
		}
	} else {
		d.Queries = r.failingRate()
	}
	switch {
	case !r.automatic || r.store.Off || !c.filled || c.byProbes:
	case d.Period == 0:
		d.Queries += every(c.probeGap)
	default:
		jitter := c.probeGap * p.ProbeJitterPPB / (draw.Billion - p.ProbeJitterPPB/2)
		d.Probes = overload.Probes{Period: int32(c.probeGap), Jitter: int32(jitter), Pause: r.probePause(), Resume: p.ClientFetchesAreSeen}
		if p.FailedProbe == profile.EvictsCache {
			d.Probes.Pause = d.Pause // Its clients take over.
		}
	}
	if c.flooding {
		d.Queries += every(p.FloodWhenRevoked)
	}
	d.Queries = min(d.Queries, overload.MostQueries)
	return d
}

// probePause is the usual wait after a probe that got no answer.
func (r *Resolver) probePause() int32 {
	return int32(cmp.Or(r.profile.ProbeRetry, rfc5011.RetryTime(2*r.cache.probeGap, keyset.Never)))
}

// failingRate is the queries of a resolver that fails whatever the root answers (tries_when_bogus, bogus_ttl, retry_when_failing).
// A program that does not remember the failure fetches again for each name that its users ask for (user_query_gap).
func (r *Resolver) failingRate() overload.Rate {
	p := r.profile
	if !r.cache.bogus() {
		return max(overload.Rate(p.Tries)*every(r.route.Budget()+p.RetryWhenFailing), r.rateForClients(1))
	}
	own := overload.Rate(p.TriesWhenBogus) * every(max(p.RetryWhenFailing, p.BogusTTL))
	if p.BogusTTL > 0 {
		return own
	}
	return max(own, r.rateForClients(int64(p.TriesWhenBogus)))
}

// rateForClients is so many queries for each uncached name. Clients share a fetch that is under way,
// so no number of them causes more than one query in each round trip, of about 20 ms.
func (r *Resolver) rateForClients(queries int64) overload.Rate {
	const mostPerSecond = 50
	gap := r.profile.UserQueryGap
	if gap == 0 {
		return 0
	}
	return overload.Rate(min(r.behaviour.Users*queries, mostPerSecond*gap)) * overload.PerSecond / overload.Rate(gap)
}

func every(seconds int64) overload.Rate { return overload.PerSecond / overload.Rate(seconds) }

// entry is a resolver's place in the census.
type entry struct {
	overload.Entry
	// restarts is the rate of all its restarts that repeat, and atRandom that of those at random.
	restarts, atRandom overload.Rate
	// together is set by an event after which it fetches in a second that others may share. It is that second.
	together int64
	// It has been in step with those others since the second since, and fetched or will at first. That is keyset.Never if it is not.
	since, first int64
}

func (r *Resolver) openEntry() {
	if r.Census == nil {
		return
	}
	e, restarts := &r.entry, &r.behaviour.Restarts
	e.together, e.first = keyset.Never, keyset.Never
	if restarts.MeanGap > 0 {
		e.atRandom = every(restarts.MeanGap)
	}
	e.restarts = e.atRandom
	for _, cycle := range restarts.Cycles {
		e.restarts += every(cycle.Every)
	}
	r.changeDemand(0, r.demand())
}

// noteDemand enters in the census whatever an event has changed.
func (r *Resolver) noteDemand(now int64) {
	if r.Census == nil {
		return
	}
	e, demand := &r.entry, r.demand()
	if demand == e.Demand && e.together == keyset.Never {
		return
	}
	// Those who recover do so when the root changes, and those in step stay so under a new TTL.
	recovered := e.Period == 0 && e.Queries > 0
	if e.together == keyset.Never && (recovered || e.first != keyset.Never && r.behaviour.Restarts.LastAtRandom(now+1) < e.since) {
		if e.together = r.Timers.Fetch[Refetch].Due; r.cache.byProbes {
			e.together = r.Timers.Fetch[Probe].Due
		}
	}
	r.leaveStep(now)
	r.changeDemand(now, demand)
	if e.Period > 0 {
		e.since, e.first = now, e.together
	}
	e.together = keyset.Never
}

func (r *Resolver) changeDemand(now int64, demand overload.Demand) {
	if e := &r.entry; demand != e.Demand {
		r.count(now, -1)
		if e.Entry = (overload.Entry{}); demand != (overload.Demand{}) {
			e.Entry = r.Census.Entry(demand)
		}
		r.count(now, 1)
	}
}

func (r *Resolver) count(now, sign int64) {
	e := &r.entry
	if e.Tries == 0 {
		return
	}
	if r.Census.Steady(&e.Entry, now, overload.Rate(sign)); e.Period > 0 {
		for _, cycle := range r.behaviour.Restarts.Cycles {
			r.Census.Cycle(&e.Entry, cycle.From(now), cycle.Every, sign)
		}
	}
}

// leaveStep enters the series of fetches that it has made in step with others.
func (r *Resolver) leaveStep(now int64) {
	e, restarts := &r.entry, &r.behaviour.Restarts
	if e.first < now {
		period, restart := int64(e.Period), restarts.NextOfCycles(e.since+1)
		for _, at := range restarts.Times {
			if at > e.since {
				restart = min(restart, at)
			}
		}
		// A restart is known beforehand. Anything else can only end it at the next halfway point.
		end := population.Cycle{First: e.first + (period+1)/2, Every: period}.From(now)
		if restart > e.first {
			r.Census.InStep(&e.Entry, e.first, min(end, overload.EndOfSeries(e.first, period, restart)), e.atRandom)
		}
	}
	e.first = keyset.Never
}

func (r *Resolver) closeEntry() {
	if r.Census != nil {
		r.leaveStep(keyset.Never)
	}
}
