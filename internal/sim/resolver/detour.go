package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A cache that Passes has one way to the root. One with several caches of its own has no such way, so the model has
// it hand on its copy. But a query may as well go through one that Passes, and bring what the root has then, or
// nothing. Its clients are in doubt for as long as that would fail them.

// A Detour is where a query for the key set may end up instead. The zero value is none.
type Detour struct {
	// Sites has a bit for each root site that it may reach.
	Sites uint64
	// Covered is set if a copy can answer it while they are all out.
	Covered bool
}

// exposure is how a resolver stands with the detours of its caches.
type exposure struct {
	// mayGetNothing is set while one may bring it no set, mayGetUnsound while one may bring bad signatures,
	// and mayGetUntrusted while one may bring a set that none of its anchors signs.
	mayGetNothing, mayGetUnsound, mayGetUntrusted bool
}

func (e *exposure) mayReject() bool { return e.mayGetUnsound || e.mayGetUntrusted }

// addWay notes where a cache takes a query for the key set, if it answers.
func (a *answers) addWay(w *World, s *Service) {
	if s.Down || s.Failing {
		return
	}
	sites := s.Detour.Sites
	if s.Passes {
		sites = 1 << s.Home
		if s.Roams {
			sites |= w.openSites
		}
	}
	a.detour = Detour{a.detour.Sites | sites, a.detour.Covered || s.Detour.Covered || sites == 0}
	a.exposed = a.exposed || s.Detour.Sites != 0
	a.lacks, a.checksAll = a.lacks|s.Lacks, a.checksAll || s.ChecksAll
}

// detour returns that of its Service. Any other cache may have got its copy by one.
func (r *Resolver) detour() Detour {
	d := r.forwarding.detour
	d.Covered = d.Covered || d.Sites != 0 && !r.profile.RelaysTransport
	return d
}

// weighDetours notes what they may bring, given the reply that it gets otherwise, and returns when that may change.
func (r *Resolver) weighDetours(a *answers, got *reply, now int64) (until int64) {
	f := &r.forwarding
	f.detour, f.exposure = Detour{}, exposure{}
	if r.profile.RelaysTransport {
		f.lacks, f.checksAll = a.lacks, a.checksAll
	}
	if a.exposed || a.detour.Sites != 0 && r.profile.RelaysTransport && len(r.Upstreams) > 1 {
		f.detour = a.detour
	}
	if !a.exposed || f.fallenBack {
		return keyset.Never
	}
	r.particular()                 // A Class does not know who needs TCP.
	measured := r.Consulted.Ranges // Those are of the set that it gets. These sets change only with the time.
	for site, turns := range r.World.turns {
		for _, turn := range turns {
			set := &r.World.Sets[turn.Set]
			if f.detour.Sites>>site&1 == 1 && turn.From <= now && now-r.lingers(set) < turn.To {
				r.weighDetourTo(set, a, got, now)
			}
		}
	}
	r.Consulted.Ranges = measured
	f.mayMiss = f.mayMiss || f.mayGetNothing || f.mayGetUnsound
	return r.exposureChanges(now)
}

// weighDetourTo adds what may come of asking a site that has some set.
func (r *Resolver) weighDetourTo(set *keyset.KeySet, a *answers, got *reply, now int64) {
	f := &r.forwarding
	first, _ := r.firstToCarry(set, now, got)
	needsTCP := got.maxReply > 0 && set.Bytes > min(r.behaviour.EDNS, got.maxReply)
	f.mayGetNothing = f.mayGetNothing || first == int64(r.route.Tries) || r.isRefused(set, a.lacks, a.checksAll) ||
		!f.detour.Covered && r.metOutage(needsTCP, now)
	f.mayGetUnsound = f.mayGetUnsound || isUnsound(set)
	f.mayGetUntrusted = f.mayGetUntrusted || !r.store.Off && signers(set)&r.sureAnchors() == 0
}

// metOutage reports whether a fetch may have lost all its tries to an outage of the sites, and not have been repeated.
func (r *Resolver) metOutage(needsTCP bool, now int64) bool {
	since := keyset.Never
	for _, edge := range r.World.turnings {
		switch {
		case edge > now:
		case r.World.allOut(r.forwarding.detour.Sites, needsTCP, edge):
			since = min(since, edge)
		case edge-r.lastTry() > since && now < edge+r.recovery():
			return true
		default:
			since = keyset.Never
		}
	}
	return now-r.lastTry() >= since
}

func (w *World) allOut(sites uint64, needsTCP bool, now int64) bool {
	for i := range w.Sites {
		noUDP, _ := keyset.Within(w.Sites[i].Outages[keyset.UDP], now)
		noTCP, _ := keyset.Within(w.Sites[i].Outages[keyset.TCP], now)
		if sites>>i&1 == 1 && !noUDP && (!noTCP || !needsTCP) {
			return false
		}
	}
	return true
}

// lastTry is how long after its beginning a fetch makes that.
func (r *Resolver) lastTry() int64 { return int64(r.route.Tries-1) * r.profile.TryGap }

// recovery is the longest that it goes on failing once a fetch would succeed.
func (r *Resolver) recovery() int64 {
	return max(r.profile.RetryWhenFailing, r.profile.BogusTTL) + r.route.Budget()
}

// lingers returns how long a set can do harm once it is replaced. A cache that does not validate keeps an unsound one.
func (r *Resolver) lingers(set *keyset.KeySet) int64 {
	if isUnsound(set) && r.behaviour.Validation == population.Off && !r.profile.RelaysTransport {
		return max(r.profile.CappedTTL(set.TTL), r.recovery())
	}
	return r.recovery()
}

// exposureChanges returns when what a detour brings may next change.
func (r *Resolver) exposureChanges(now int64) int64 {
	next := keyset.Never
	consider := func(at int64) {
		if at > now {
			next = min(next, at)
		}
	}
	for _, edge := range r.World.turnings {
		consider(edge)
		consider(edge + r.lastTry())
		consider(edge + r.recovery())
	}
	for _, turns := range r.World.turns {
		for _, turn := range turns[:len(turns)-1] {
			consider(turn.To + r.lingers(&r.World.Sets[turn.Set]))
		}
	}
	return next
}

// findTurns joins each site's stretches that differ only in their dates, and lists when they or its outages change.
func (w *World) findTurns() {
	for site := range w.Served {
		var turns []Stretch
		for _, s := range w.Served[site].Stretches {
			if last := len(turns) - 1; last >= 0 &&
				w.eraOf[s.Set] == w.eraOf[turns[last].Set] && w.Sets[s.Set].Bytes == w.Sets[turns[last].Set].Bytes {
				turns[last].To = s.To
			} else {
				turns, w.turnings = append(turns, s), append(w.turnings, s.From)
			}
		}
		w.turns = append(w.turns, turns)
		for _, outage := range slices.Concat(w.Sites[site].Outages[:]...) {
			w.turnings = append(w.turnings, outage.From, outage.To)
		}
	}
	slices.Sort(w.turnings)
	w.turnings = slices.DeleteFunc(slices.Compact(w.turnings), func(at int64) bool { return at == keyset.Never })
}
