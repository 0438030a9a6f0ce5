package resolver

import (
	"cmp"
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
	// exposed is set while it asks a cache that has one.
	exposed bool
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
	r.particular() // A Class does not know who needs TCP.
	f.exposed = true
	until = min(r.weighSigners(a, now), r.weighTransport(got, now))
	r.weighAnchors(now)
	f.mayMiss = f.mayMiss || f.mayGetNothing || f.mayGetUnsound
	return until
}

// weighSigners adds what may come of the sites' signatures. Its anchors can change at any fetch, so it looks again
// whenever the signers do, even if it trusts them.
func (r *Resolver) weighSigners(a *answers, now int64) (until int64) {
	f, until := &r.forwarding, keyset.Never
	for _, kind := range r.World.bySigners {
		set := kind.example
		met, changes := kind.servedBy(f.detour.Sites, r.lingers(set), now)
		until = min(until, changes)
		if met {
			f.mayGetNothing = f.mayGetNothing || r.isRefused(set, a.lacks, a.checksAll)
			f.mayGetUnsound = f.mayGetUnsound || isUnsound(set)
		}
	}
	return until
}

// weighAnchors notes whether a detour may bring a set that none of them signs.
func (r *Resolver) weighAnchors(now int64) {
	f := &r.forwarding
	f.mayGetUntrusted = f.exposed && !r.store.Off && slices.ContainsFunc(r.World.bySigners, func(kind setKind) bool {
		met, _ := kind.servedBy(f.detour.Sites, r.lingers(kind.example), now)
		return met && signers(kind.example)&r.sureAnchors() == 0
	})
}

// weighTransport adds what may come of the sites' outages, and of those sizes that can keep a set from it.
func (r *Resolver) weighTransport(got *reply, now int64) (until int64) {
	f := &r.forwarding
	out, until := r.metOutage(false, now)
	outForTCP, untilForTCP := r.metOutage(true, now)
	f.mayGetNothing = f.mayGetNothing || out
	measured := r.Consulted.Ranges // Those are of the set that it gets. These sets change only with the time.
	for _, kind := range r.World.bySize {
		first, _ := r.firstToCarry(kind.example, now, got)
		needsTCP := got.maxReply > 0 && kind.example.Bytes > min(r.behaviour.EDNS, got.maxReply)
		if needsTCP {
			until = min(until, untilForTCP)
		}
		if first == int64(r.route.Tries) || needsTCP && outForTCP {
			met, changes := kind.servedBy(f.detour.Sites, r.recovery(), now)
			f.mayGetNothing, until = f.mayGetNothing || met, min(until, changes)
		}
	}
	r.Consulted.Ranges = measured
	return until
}

// metOutage reports whether a fetch may have lost all its tries to an outage of the sites, and not have been repeated,
// and when that may change.
func (r *Resolver) metOutage(needsTCP bool, now int64) (met bool, until int64) {
	detour, from := r.forwarding.detour, keyset.Never
	if detour.Covered {
		return false, keyset.Never
	}
	for _, edge := range r.World.outageEdges {
		switch {
		case detour.Sites&^edge.noUDP == 0, needsTCP && detour.Sites&^edge.noUDP&^edge.noTCP == 0:
			from = min(from, edge.at+r.lastTry())
		case edge.at <= from || edge.at+r.recovery() <= now:
			from = keyset.Never
		case now < from:
			return false, from
		default:
			return true, edge.at + r.recovery()
		}
	}
	if now < from {
		return false, from
	}
	return true, keyset.Never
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

// A setKind is the sets that are like an example in some respect. Its turns are in the order in which they begin.
type setKind struct {
	example *keyset.KeySet
	turns   []turn
}

// A turn is a time in which a site serves sets of one kind.
type turn struct {
	keyset.Span
	site int
}

// servedBy reports whether any of some sites has such a set, or had one that lingers, and when that changes.
func (k setKind) servedBy(sites uint64, lingers, now int64) (served bool, until int64) {
	until = now
	for _, t := range k.turns {
		switch {
		case sites>>t.site&1 == 0:
		case t.From <= until:
			until = max(until, min(t.To, keyset.Never-lingers)+lingers)
		case until == now:
			return false, t.From
		}
	}
	if until == now {
		return false, keyset.Never
	}
	return true, until
}

// findKinds sorts the sets that the sites serve into kinds.
func (w *World) findKinds(alike func(a, b *keyset.KeySet) bool) (kinds []setKind) {
	for site := range w.Served {
		last := -1
		for _, s := range w.Served[site].Stretches {
			set := &w.Sets[s.Set]
			i := slices.IndexFunc(kinds, func(k setKind) bool { return alike(k.example, set) })
			if i < 0 {
				i, kinds = len(kinds), append(kinds, setKind{example: set})
			}
			if k := &kinds[i]; i == last {
				k.turns[len(k.turns)-1].To = s.To
			} else {
				k.turns, last = append(k.turns, turn{s.Span, site}), i
			}
		}
	}
	for _, k := range kinds {
		slices.SortFunc(k.turns, func(a, b turn) int { return cmp.Compare(a.From, b.From) })
	}
	return kinds
}

// An outageEdge is a moment at which an outage begins or ends. It has a bit for each site that is out from then on.
type outageEdge struct {
	at           int64
	noUDP, noTCP uint64
}

// indexDetours lists what they may meet.
func (w *World) indexDetours() {
	w.bySigners = w.findKinds(func(a, b *keyset.KeySet) bool {
		return signers(a) == signers(b) && isUnsound(a) == isUnsound(b) && a.TTL == b.TTL
	})
	w.bySize = w.findKinds(func(a, b *keyset.KeySet) bool { return a.Bytes == b.Bytes })
	for at := keyset.Always; at < keyset.Never; {
		edge, next := outageEdge{at: at}, keyset.Never
		for i := range w.Sites {
			noUDP, udpChanges := keyset.Within(w.Sites[i].Outages[keyset.UDP], at)
			noTCP, tcpChanges := keyset.Within(w.Sites[i].Outages[keyset.TCP], at)
			if noUDP {
				edge.noUDP |= 1 << i
			}
			if noTCP {
				edge.noTCP |= 1 << i
			}
			next = min(next, udpChanges, tcpChanges)
		}
		w.outageEdges, at = append(w.outageEdges, edge), next
	}
}
