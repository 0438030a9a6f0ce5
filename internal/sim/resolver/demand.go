package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Demand returns what the resolver asks of the root, for as long as its State stays as it is.
func (r *Resolver) Demand() (d overload.Demand) {
	c, p := &r.cache, r.profile
	d.Doubt = r.Doubt()
	if !r.loadsRoot() {
		return d
	}
	d.Route = *r.rootRoute()
	d.Pause = int32(p.RetryWhenFailing)
	d.Loss = overload.LossOf(r.behaviour.LossPPB)
	d.Fragmented = r.triesFragmented()
	switch unanswered := rateWhenUnanswered(r.behaviour); {
	case c.trouble == verdict.NoCause:
		d.Busy = unanswered - ownTries(p)
		d.Busyness = overload.BusynessOf(d.Busy)
		r.describeFetches(&d)
	case c.trouble == verdict.Overload, c.trouble == verdict.RootOutage: // Its own tries are played.
		d.Busy = unanswered - ownTries(p)
		if c.trouble == verdict.RootOutage {
			d.Unanswered = ownTries(p)
		}
	case !c.bogus():
		d.Flood = unanswered
	case r.asksInTurn():
		d.InTurn, d.Turns = min(rateWhenBogus(r.behaviour), overload.MostQueries), uint8(p.TriesWhenBogus)
	default:
		d.Flood = rateWhenBogus(r.behaviour)
	}
	if c.flooding {
		d.Flood += every(p.FloodWhenRevoked)
	}
	d.Flood = min(d.Flood, overload.MostQueries-d.InTurn)
	return d
}

// Doubt returns the most that it may be sending besides.
func (r *Resolver) Doubt() (d overload.Doubt) {
	if r.life.on && !r.life.crashed && r.Validates() {
		d = r.ownDoubt()
		r.doubtElsewhere(&d)
	}
	return d
}

// ownDoubt is that while its anchors are not known, or it may have given up a cache of which that is not known.
func (r *Resolver) ownDoubt() (d overload.Doubt) {
	b, p := r.behaviour, r.profile
	asksRoot := len(r.Upstreams) == 0 || b.ForwardFirst
	if !r.inDoubt() || !asksRoot && !r.passedOn() {
		return d
	}
	d.Route, d.Flood = r.route, mostInDoubt(b)
	if !asksRoot {
		d.Route = *r.rootRoute()
	} else if p.TriesWhenBogus > 1 && !r.route.Pinned {
		d.InTurn, d.Turns = min(rateWhenBogus(b), overload.MostQueries-d.Flood), uint8(p.TriesWhenBogus)
	}
	return d
}

// inStep stands for fetches whose seconds are not known. All such resolvers might make them in the same one.
const inStep = overload.PerSecond

func mostInDoubt(b *population.Behaviour) overload.Rate {
	return min(loudest(b)+inStep, overload.MostQueries)
}

var builtinProfiles = func() (all []*profile.Profile) {
	for _, name := range profile.Names() {
		p, _ := profile.Builtin(name)
		all = append(all, p)
	}
	return all
}()

// MostOfUnknown returns the most that an opaque resolver without candidates could send, as any built-in program.
func MostOfUnknown(users int64) (most overload.Rate) {
	for _, p := range builtinProfiles {
		most = max(most, loudest(&population.Behaviour{Profile: p, Users: users}))
	}
	return most + inStep
}

// triesFragmented returns how many tries it loses before it gets a reply that is too large for one packet.
func (r *Resolver) triesFragmented() uint8 {
	switch b := r.behaviour; {
	case b.Fragments || b.EDNS <= keyset.UnfragmentedBytes || !b.TCP:
		return 0
	case r.profile.ShrinksOnTimeout:
		return 1
	}
	return r.route.TCPFrom
}

// describeFetches fills in the rhythm of a resolver that is not failing.
func (r *Resolver) describeFetches(d *overload.Demand) {
	c, p := &r.cache, r.profile
	d.Period, d.Jitter = int32(c.period), int32(c.jitter)
	d.Restarts = overload.Rate(r.restarts.Rate(int64(overload.PerSecond)))
	for _, cycle := range r.restarts.Cycles {
		d.Cycle = min(cmp.Or(d.Cycle, cycle.Every), cycle.Every)
	}
	switch {
	case c.byProbes && c.grace > 0:
		d.Grace, d.Probes = int32(c.grace), overload.Probes{Pause: r.probePause(), Resume: p.ClientFetchesAreSeen}
	case r.automatic && !r.store.Off && c.filled && !c.byProbes:
		d.Probes = overload.Probes{
			Period: int32(c.probeGap), Pause: r.probePause(), Resume: p.ClientFetchesAreSeen,
			Jitter: int32(c.probeGap * p.ProbeJitterPPB / (draw.Billion - p.ProbeJitterPPB/2)),
		}
		if p.FailedProbe == profile.EvictsCache {
			d.Probes.Pause = d.Pause // Its clients take over.
		}
	}
}

// probePause is the usual wait after a probe that got no answer.
func (r *Resolver) probePause() int32 {
	return int32(cmp.Or(r.profile.ProbeRetry, rfc5011.RetryTime(2*r.cache.probeGap, keyset.Never)))
}

// ownTries is the queries of a program that gets no reply at all, without its users' (retry_when_failing).
func ownTries(p *profile.Profile) overload.Rate {
	return overload.Rate(p.Tries) * every(int64(p.Tries)*p.TryGap+p.RetryWhenFailing)
}

func rateWhenUnanswered(b *population.Behaviour) overload.Rate {
	return max(ownTries(b.Profile), rateForClients(b, 1))
}

// rateWhenBogus is the queries of a resolver that rejects every reply (tries_when_bogus, bogus_ttl).
func rateWhenBogus(b *population.Behaviour) overload.Rate {
	p := b.Profile
	own := overload.Rate(p.TriesWhenBogus) * every(max(p.RetryWhenFailing, p.BogusTTL))
	if p.BogusTTL > 0 {
		return own
	}
	return max(own, rateForClients(b, int64(p.TriesWhenBogus)))
}

// rateForClients is so many queries for each uncached name, of a program that does not remember a failure
// (user_query_gap). Clients share a fetch that is under way, so no number of them causes more than one query
// in each round trip, of about 20 ms.
func rateForClients(b *population.Behaviour, queries int64) overload.Rate {
	const mostPerSecond = 50
	gap := b.Profile.UserQueryGap
	if gap == 0 {
		return 0
	}
	return overload.Rate(min(b.Users*queries, mostPerSecond*gap)) * overload.PerSecond / overload.Rate(gap)
}

// loudest is the most that a behaviour ever sends besides its fetches.
func loudest(b *population.Behaviour) overload.Rate {
	rate := max(rateWhenUnanswered(b), rateWhenBogus(b))
	if gap := b.Profile.FloodWhenRevoked; gap > 0 {
		rate += every(gap)
	}
	return min(rate, overload.MostQueries)
}

func every(seconds int64) overload.Rate { return overload.PerSecond / overload.Rate(seconds) }
