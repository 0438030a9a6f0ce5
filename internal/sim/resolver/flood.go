package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// tellFloods gives the Wire the floods that go on from a second, for as long as the State stays as it is.
func (r *Resolver) tellFloods(from int64) {
	if r.Wire != nil {
		r.replaceFloods(from)
	}
}

func (r *Resolver) replaceFloods(from int64) {
	troubled := r.cache.trouble != verdict.NoCause || r.cache.flooding || r.Timers.Fetch[Probe].Stage == Waiting
	if !troubled && !r.Shares.Lottery.Most && r.floods.Route == (load.Route{}) {
		return
	}
	var floods load.Floods
	if troubled && r.loadsRoot() {
		floods = r.ownFloods()
	}
	if r.Shares.Lottery.Most && r.life.on && !r.life.crashed && r.counts() {
		floods.Doubt = r.floodInDoubt(floods.Home + floods.Retries)
	}
	if floods != r.floods {
		r.floods = floods
		r.Wire.Flood(from, &r.floods)
	}
}

// ownFloods returns what it sends besides the tries that are told one by one.
func (r *Resolver) ownFloods() load.Floods {
	f := load.Floods{Route: *r.rootRoute(), Keeps: uint16(r.profile.KeepsConnectionFor)}
	switch b, p := r.behaviour, r.profile; {
	case r.cache.trouble == verdict.NoCause:
	case r.cache.trouble == verdict.ResponseTooLarge:
		f.Home = rateWithoutTCP(b)
	case r.floodsUnanswered():
		f.Home = rateWhenUnanswered(b)
	case !r.cache.bogus():
		f.Busy = rateWhenBusy(b)
	case r.asksInTurn():
		f.InTurn, f.Turns = min(rateWhenBogus(b), load.MostQueries), uint8(p.TriesWhenBogus)
	default:
		f.Home = rateWhenBogus(b)
	}
	if f.Busy > 0 {
		f.BusySince, f.BusyLots = r.setbacks.defeatsFrom.second(), r.lots(lotsOfUsers)
	}
	if r.Timers.Fetch[Refetch].Stage == Waiting {
		f.Retries = ownTries(r.profile)
	}
	if r.Timers.Fetch[Probe].Stage == Waiting {
		f.Retries += r.setbacks.rateWhileWaiting(r.profile, Probe)
	}
	if r.cache.flooding {
		f.Home += every(r.profile.FloodWhenRevoked)
	}
	f.Home = min(f.Home, load.MostQueries-f.InTurn)
	return f
}

// floodsUnanswered reports whether it lacks replies for a reason that is not the root's. Its tries are then a flood.
func (r *Resolver) floodsUnanswered() bool {
	trouble := r.cache.trouble
	return trouble.IsSilence() && trouble != verdict.Overload && trouble != verdict.RootOutage
}

// inStep stands for fetches whose seconds are not known. All such resolvers might make them in the same one.
const inStep = load.PerSecond

func mostInDoubt(b *population.Behaviour) load.Rate {
	return min(Loudest(b)+inStep, load.MostQueries)
}

var builtinProfiles = func() (all []*profile.Profile) {
	for _, name := range profile.Names() {
		p, _ := profile.Builtin(name)
		all = append(all, p)
	}
	return all
}()

// MostOfUnknown returns the most that an opaque resolver without candidates could send, as any built-in program.
func MostOfUnknown(users int64) (most load.Rate) {
	for _, p := range builtinProfiles {
		most = max(most, Loudest(&population.Behaviour{Profile: p, Users: users}))
	}
	return most + inStep
}

// ownTries is the queries of a program that gets no reply at all, without its users' (retry_when_failing).
func ownTries(p *profile.Profile) load.Rate {
	return load.Rate(p.Tries) * every(int64(p.Tries)*p.TryGap+p.RetryWhenFailing)
}

// rateWhenUnanswered is that of a resolver without replies. A course that is made to fail by losing them all stands
// for any failure, and one that rejects them may send more.
func rateWhenUnanswered(b *population.Behaviour) load.Rate {
	rate := max(ownTries(b.Profile), rateForClients(b, 1))
	if b.Bounds.From < b.Bounds.To && b.LossPPB == draw.Billion {
		return max(rate, rateWhenBogus(b))
	}
	return rate
}

// rateWithoutTCP is the queries of a resolver whose truncated replies lead nowhere (queries_without_tcp).
func rateWithoutTCP(b *population.Behaviour) load.Rate {
	p := b.Profile
	return max(ownTries(p), rateForNames(b, int64(p.QueriesWithoutTCP), int64(p.MostWithoutTCP)))
}

// rateWhenBusy is what its users add to its own tries.
func rateWhenBusy(b *population.Behaviour) load.Rate {
	return rateWhenUnanswered(b) - ownTries(b.Profile)
}

// rateWhenBogus is the queries of a resolver that rejects every reply (tries_when_bogus, bogus_ttl).
func rateWhenBogus(b *population.Behaviour) load.Rate {
	p := b.Profile
	own := load.Rate(p.TriesWhenBogus) * every(max(p.RetryWhenFailing, p.BogusTTL))
	if p.BogusTTL > 0 {
		return own
	}
	return max(own, rateForClients(b, int64(p.TriesWhenBogus)))
}

// rateForClients is so many queries for each uncached name, of a program that does not remember a failure
// (user_query_gap). Clients share a fetch that is under way, so no number of them causes more than one query
// in each round trip, of about 20 ms.
func rateForClients(b *population.Behaviour, queries int64) load.Rate {
	const mostPerSecond = 50
	return rateForNames(b, queries, mostPerSecond)
}

func rateForNames(b *population.Behaviour, queries, mostPerSecond int64) load.Rate {
	gap := b.Profile.UserQueryGap
	if gap == 0 {
		return 0
	}
	return load.Rate(min(b.Users*queries, mostPerSecond*gap)) * load.PerSecond / load.Rate(gap)
}

// Loudest is the most that a behaviour ever sends besides its fetches.
func Loudest(b *population.Behaviour) load.Rate {
	rate := max(rateWhenUnanswered(b), rateWhenBogus(b), rateWithoutTCP(b))
	if gap := b.Profile.FloodWhenRevoked; gap > 0 {
		rate += every(gap)
	}
	return min(rate, load.MostQueries)
}

func every(seconds int64) load.Rate { return load.PerSecond / load.Rate(seconds) }
