package resolver

import (
	"math"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Consulted is what the last event depended on, besides the resolver's State.
// At any time at which all of this is the same, that event has the same effect.
type Consulted struct {
	// Until is the first second at which a comparison with the time comes out differently.
	Until int64
	// Ranges holds the values of each measure of a key set with which all comparisons come out the same.
	Ranges [Measures]Range
	// SetsUntil is the first second at which a comparison comes out differently for the very sets that it read.
	SetsUntil int64
	// Sites has a bit for each root site whose key set it read, and Upstreams is set if it asked its caches.
	Sites     uint64
	Upstreams bool
	// ThisSet is set if a key set mattered beyond its keys and measures.
	ThisSet bool
	// Renewed is set if it cached a set anew, even one that expires when the last did.
	Renewed bool
	// Errand is that of the fetch which it began. It relied on the lottery dropping none of those tries.
	Errand Errand
	// Postponed holds the keys whose hold-down it started again before that had ended.
	Postponed keyset.Keys
	// Inherited is the place in Surroundings.Upstreams of the cache whose remaining TTL it read, or None.
	// With any within TTLLeft, it sets its timers as far ahead. Nothing else depends on that TTL.
	// Longest is the lifetime that it would have given the set otherwise, or zero if that depends on the very second.
	Inherited int
	TTLLeft   Range
	Longest   int64
}

// None is no cache.
const None = -1

// Range is the values from Least to Most.
type Range struct{ Least, Most int64 }

var anything = Range{math.MinInt64, math.MaxInt64}

// AnyRanges holds every value of each measure.
var AnyRanges = [Measures]Range{anything, anything, anything, anything}

var nothingConsulted = Consulted{Until: keyset.Never, SetsUntil: keyset.Never, Ranges: AnyRanges, Inherited: None}

// Measure is a number in which key sets with the same keys differ.
type Measure uint8

// All but Bytes are the seconds from now until that date of the set.
const (
	Expiration Measure = iota
	ZoneSince
	ZoneUntil
	Bytes
	Measures
)

// Of returns a set's measure at some second.
func (m Measure) Of(set *keyset.KeySet, now int64) int64 {
	switch m {
	case Expiration:
		return set.Expiration - now
	case ZoneSince:
		return set.ZoneSince - now
	case ZoneUntil:
		return set.ZoneUntil - now
	default:
		return int64(set.Bytes)
	}
}

// atLeast compares a set's measure with a bound.
func (r *Resolver) atLeast(m Measure, set *keyset.KeySet, now, bound int64) bool {
	within := &r.Consulted.Ranges[m]
	if value := m.Of(set, now); value >= bound {
		within.Least = max(within.Least, bound)
		if m != Bytes {
			r.Consulted.SetsUntil = min(r.Consulted.SetsUntil, now+value-bound+1)
		}
		return true
	}
	within.Most = min(within.Most, bound-1)
	return false
}

// reached compares the time with a moment.
func (r *Resolver) reached(now, moment int64) bool {
	if now >= moment {
		return true
	}
	r.changesAt(moment)
	return false
}

// changesAt says that the event may go differently from a moment on.
func (r *Resolver) changesAt(moment int64) { r.Consulted.Until = min(r.Consulted.Until, moment) }

// unrepeatable says that the event may go differently in any other second.
func (r *Resolver) unrepeatable() {
	r.particular()
	r.byLuck()
}

// particular says that the event may go differently for another member of its Class that has the same Shape.
func (r *Resolver) particular() {
	if s := r.standIn; s != nil && !s.own {
		s.own, s.ownBy = true, r.Consulted
	}
}

// byLuck says that the event depends on the resolver's luck in this very second. A stand-in has that from its Cue.
func (r *Resolver) byLuck() {
	if r.standIn == nil {
		r.Consulted.Until = keyset.Always
	}
}

// thisSet says that the set which it received matters beyond its keys and measures.
func (r *Resolver) thisSet() { r.Consulted.ThisSet = true }

// served returns the key set that a root site serves.
func (r *Resolver) served(site int, now int64) int32 {
	r.Consulted.Sites |= 1 << site
	return r.World.Served[site].SetAt(now)
}

// Postpone does to a State of the resolver's what a fetch with those keys in Consulted.Postponed
// does in the given second.
func (r *Resolver) Postpone(state *State, keys keyset.Keys, now int64) {
	state.store.Postpone(keys, r.clock.elapsed(now))
}

// watchHoldDowns says that the anchors may respond differently once one of their timers has run out.
func (r *Resolver) watchHoldDowns(now int64) {
	if !r.store.Timed() {
		return
	}
	r.changesAt(r.clock.timeOf(r.store.NextDeadline(r.clock.elapsed(now))) - clockRounding)
	// If it loses its state, a timer that has run out runs again after the next start.
	if r.behaviour.State == population.Lost && r.store.NextDeadline(-1) <= r.clock.elapsed(now) {
		r.changesAt(min(r.Timers.Restart.Next, r.Timers.Halt))
	}
}
