package resolver

import (
	"cmp"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// After a signer's fault or a hasty ZSK roll, something bad may be cached for a TTL. Where the model cannot tell
// whether a program has it, the resolver or its clients are in doubt until all of it has expired.

// A relic is such a thing. It does harm from a moment on, and is last served at another.
type relic struct {
	from, served, ttl int64
	// badSigners is zero for a key set or zone data that does not go with the other.
	badSigners keyset.Keys
}

func (w *World) findRelics() {
	add := func(r relic) {
		if r.from < r.served+r.ttl {
			w.relics = append(w.relics, r)
		}
	}
	for i := 1; i < len(w.Sets); i++ {
		last, set := &w.Sets[i-1], &w.Sets[i]
		replaced, gone := set.From+w.fastest, set.From+w.slowest
		if last.BadSigners != 0 {
			add(relic{from: replaced, served: gone, ttl: last.TTL, badSigners: last.BadSigners})
		}
		add(relic{from: max(last.ZoneUntil+w.fastest, replaced), served: gone, ttl: last.TTL})
		if set.ZoneSince != last.ZoneSince {
			add(relic{from: replaced, served: set.ZoneSince + w.slowest, ttl: w.DataTTL})
		}
	}
	slices.SortFunc(w.relics, func(a, b relic) int { return cmp.Compare(a.from, b.from) })
}

// relics is what a program may still have of them.
type relics struct {
	badSigners keyset.Keys
	mixedZSKs  bool
}

// relicsAt returns that, and when it may change.
func (w *World) relicsAt(p *profile.Profile, now int64) (held relics, until int64) {
	until = keyset.Never
	for i := 0; i < len(w.relics) && w.relics[i].from < until; i++ {
		r := &w.relics[i]
		if now >= r.served+r.ttl {
			continue
		}
		switch end := r.served + p.CappedTTL(r.ttl); {
		case r.badSigners != 0 && !p.KeepsTwiceBadSet, r.from >= end, now >= end:
		case now < r.from:
			until = min(until, r.from)
		default:
			held = relics{held.badSigners | r.badSigners, held.mixedZSKs || r.badSigners == 0}
			until = min(until, end)
		}
	}
	return held, until
}

// mayKeepBadSet reports whether it may still hold one that the root has replaced (keeps_twice_bad_set).
func (r *Resolver) mayKeepBadSet() bool {
	bad := r.life.relics.badSigners
	if !r.evidence.open {
		bad &= r.store.Trusted
	}
	return bits.OnesCount32(uint32(bad)) > 1
}

// mayMixZSKs reports whether a cache may leave a client with a key set and zone data from different sides of a roll,
// although its simulated copies do not. A real one's probes keep their own hour through restarts, even while it does
// not validate. And one that rejects its set keeps its data.
func (r *Resolver) mayMixZSKs() bool {
	return r.life.relics.mixedZSKs && (r.behaviour.Updates == population.Automatic || r.cache.bogus())
}
