package resolver

import (
	"math/bits"
	"sort"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// sites returns a bit for each root site from which it may get anything. An opaque cache adds none.
func (r *Resolver) sites() uint64 {
	if len(r.Upstreams) > 0 && !r.forwarding.fallenBack {
		return r.forwarding.above.Sites
	}
	return r.rootSites()
}

// rootSites returns a bit for each site that the resolver may ask itself.
func (r *Resolver) rootSites() uint64 {
	if r.route.Pinned {
		return 1 << r.route.Home
	}
	return r.World.OpenSites
}

// sitesByDelay returns those whose propagation it goes by. Sites that are all close together count as one.
func (r *Resolver) sitesByDelay() uint64 {
	if sites := r.sites(); r.World.AnySlow() && sites != 0 {
		return sites
	}
	return keyset.AllSites
}

// delays returns the least and the greatest that they have had so far.
func (r *Resolver) delays() (fastest, slowest int64) {
	w, sites := r.World, r.sitesByDelay()
	if sites == keyset.AllSites {
		return w.Fastest, w.Slowest
	}
	fastest = keyset.Never
	for i := range w.Sites {
		if sites>>i&1 == 1 {
			fastest, slowest = min(fastest, w.Sites[i].Soonest), max(slowest, w.Sites[i].Propagation)
		}
	}
	return fastest, slowest
}

// thawed returns a moment, or if all of the resolver's sites are frozen then, when the first of them thaws.
func (r *Resolver) thawed(moment int64) int64 {
	first, sites := keyset.Never, r.sites()
	for i := range r.World.Sites {
		if sites>>i&1 == 1 {
			frozen, until := keyset.Within(r.World.Sites[i].Frozen, moment)
			if !frozen {
				return moment
			}
			first = min(first, until)
		}
	}
	if sites == 0 {
		return moment
	}
	return first
}

// mayHaveFrozenData reports whether each of its sites is frozen, or was less than a TTL ago.
func (r *Resolver) mayHaveFrozenData(now, ttl int64) bool {
	sites := r.sites()
	for rest := sites; rest != 0; rest &= rest - 1 {
		frozen := r.World.Sites[bits.TrailingZeros64(rest)].Frozen
		i := sort.Search(len(frozen), func(i int) bool { return now < frozen[i].To+ttl })
		if i == len(frozen) || !r.reached(now, frozen[i].From) {
			return false
		}
		r.changesAt(frozen[i].To + ttl)
	}
	return sites != 0
}

// watchZoneKeys works out whether the held set will be out of step with the zone's data (RFC 7583 section 3.2.1).
func (r *Resolver) watchZoneKeys(now int64) {
	c := &r.cache
	oldDataUntil, newDataFrom := keyset.Always, keyset.Never
	if c.secure() {
		matches := r.matchesZone(&r.World.Sets[r.set], now)
		if now < matches.To && matches.To != keyset.Never {
			r.unrepeatable()
		}
		oldDataUntil = matches.From
		if matches.To <= now || matches.To < r.Timers.Expires+r.overstay() {
			newDataFrom = matches.To
		}
	}
	if oldDataUntil != c.oldDataUntil || newDataFrom != c.newDataFrom {
		c.oldDataUntil, c.newDataFrom = oldDataUntil, newDataFrom
		r.scheduleLife(now)
	}
}

// matchesZone returns the time in which a set verifies all the zone data that the resolver may have. An end that is
// more than a TTL away is left open.
func (r *Resolver) matchesZone(set *keyset.KeySet, now int64) keyset.Span {
	w, matches := r.World, keyset.Span{From: keyset.Always, To: keyset.Never}
	dataTTL := r.profile.CappedTTL(w.DataTTL)
	fastest, slowest := r.delays()
	ago := slowest + dataTTL
	if r.mayHaveFrozenData(now, dataTTL) {
		ago = keyset.Never / 2
	}
	signed, recently, soon := r.zoneSigned(set, now, ago, r.profile.CappedTTL(set.TTL)+r.overstay()-fastest)
	// Data signed by a key that this set no longer has was served until lastOldData, and cached for the longest TTL.
	if recently {
		_, reached := w.Reach(r.sitesByDelay(), signed.From)
		lastOldData := r.thawed(reached)
		r.thisSet()
		if !r.reached(now, lastOldData+dataTTL) && (!r.reached(now, lastOldData) || r.started < lastOldData) {
			matches.From = lastOldData + dataTTL
		}
	}
	if soon { // Data signed by a key that this set does not yet have is served from then on.
		r.thisSet()
		reached, _ := w.Reach(r.sitesByDelay(), signed.To)
		matches.To = r.thawed(reached)
	}
	return matches
}

// signedBy returns the time in which the zone's data is signed by a key of a set that the resolver can use.
// Each algorithm rolls by itself (RFC 7583 section 5).
func (r *Resolver) signedBy(set *keyset.KeySet) keyset.Span {
	if set.From < r.World.UnreadFrom(r.profile) {
		return keyset.Span{From: set.ZoneSince, To: set.ZoneUntil}
	}
	return r.World.ZoneSigned(set, r.profile.Algorithms.Has)
}

// zoneSigned returns signedBy, and whether that began less than so long ago, and ends less than so far ahead.
func (r *Resolver) zoneSigned(set *keyset.KeySet, now, ago, ahead int64) (signed keyset.Span, recently, soon bool) {
	signed = r.signedBy(set)
	if !r.reached(now, r.World.UnreadFrom(r.profile)) {
		return signed, r.atLeast(ZoneSince, set, now, 1-ago), !r.atLeast(ZoneUntil, set, now, ahead)
	}
	r.thisSet()
	return signed, !r.reached(now, signed.From+ago), r.reached(now, signed.To-ahead+1)
}

// A refusal says which queries a cache answers with SERVFAIL (RFC 4035 section 3.2.2).
type refusal uint8

const (
	refusesNone refusal = iota
	refusesUnlessCD
	refusesAll
)

// refusesData returns a cache's, for zone data that it or a cache above cannot verify. The client's own set may.
func (r *Resolver) refusesData() refusal {
	refuses := r.forwarding.dataRefused
	if r.cache.newData && r.behaviour.Validation == population.Enforcing && !r.store.Off {
		refuses = max(refuses, refusesUnlessCD)
	}
	if refuses != refusesNone && r.behaviour.Strict {
		return refusesAll
	}
	return refuses
}

// refusals is what the caches that serve a resolver refuse it.
type refusals struct {
	worst refusal
	// spared is set if any of them answers it.
	spared bool
}

func (r *Resolver) addRefusal(all *refusals, cache *UpstreamState) {
	switch refuses := cache.RefusesData; {
	case !r.isServedBy(cache):
	case refuses == refusesAll, refuses == refusesUnlessCD && !r.disablesChecking():
		all.worst = max(all.worst, refuses)
	default:
		all.spared = true
	}
}

// leftWith returns the refusal after which the resolver asks nobody else (takes_first_error, forward_first).
func (r *Resolver) leftWith(all refusals) refusal {
	if r.behaviour.ForwardFirst || all.spared && !r.profile.TakesFirstError {
		return refusesNone
	}
	return all.worst
}
