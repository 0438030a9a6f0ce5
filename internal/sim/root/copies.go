package root

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// GoneBy returns when the last copy of a set has left the caches, if no site is stale.
func (w *World) GoneBy(set int) int64 { return w.gone[set] }

func (w *World) findGone() (gone []int64) {
	for i, next := range w.Sets[1:] {
		gone = append(gone, w.ReachesAll(next.From)+w.Sets[i].TTL)
	}
	return append(gone, keyset.Never)
}

// HeldFrom returns a moment such that, in a given second, no cache has a copy from before it.
func (w *World) HeldFrom(now int64) int64 { return max(now-w.longestTTL[w.SetAt(now)], keyset.Always) }

// OldestHeld returns the first of the run of sets that are not gone by a second.
func (w *World) OldestHeld(now int64) int {
	set := w.SetAt(now)
	for set > 0 && w.GoneBy(set-1) > now {
		set--
	}
	return set
}

// LastSoundCopy returns when no cache has any set left from before the era of an unsound one.
func (w *World) LastSoundCopy(set int) int64 {
	if era := w.EraOf[set]; era > 0 {
		return w.eraGone[era-1] + w.Sets[w.FirstOfEra[era]-1].TTL
	}
	return keyset.Always
}

// A relic is something bad that may be cached after a signer's fault or a hasty ZSK roll.
// It does harm from a moment on, and is last served at another.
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
		replaced, gone := w.Reach(keyset.AllSites, set.From)
		if last.BadSigners != 0 {
			add(relic{from: replaced, served: gone, ttl: last.TTL, badSigners: last.BadSigners})
		}
		add(relic{from: max(w.ReachesAny(last.ZoneUntil), replaced), served: gone, ttl: last.TTL})
		if set.ZoneSince != last.ZoneSince {
			add(relic{from: replaced, served: w.ReachesAll(set.ZoneSince), ttl: w.DataTTL})
		}
	}
	slices.SortFunc(w.relics, func(a, b relic) int { return cmp.Compare(a.from, b.from) })
}

// Relics is what a program may still have of them.
type Relics struct {
	BadSigners keyset.Keys
	MixedZSKs  bool
}

// RelicsAt returns that, and when it may change.
func (w *World) RelicsAt(p *profile.Profile, now int64) (held Relics, until int64) {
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
			held = Relics{held.BadSigners | r.badSigners, held.MixedZSKs || r.badSigners == 0}
			until = min(until, end)
		}
	}
	return held, until
}

// findRetractions notes when each era has left every site, and each time in which the root takes something back: a key
// is published again or signs again, a brief revocation ends, or expired signatures are renewed.
func (w *World) findRetractions() {
	w.eraGone = slices.Repeat([]int64{keyset.Always}, len(w.Eras))
	for _, served := range w.Served {
		for _, s := range served.Stretches {
			set, era := &w.Sets[s.Set], w.EraOf[s.Set]
			w.eraGone[era] = max(w.eraGone[era], s.To)
			if set.Expiration+1 < s.To && s.To < keyset.Never {
				w.Retractions = append(w.Retractions, keyset.Span{From: s.To, To: s.To + set.TTL})
			}
		}
	}
	const brief = 30 * input.Day // RFC 5011 section 2.4.2
	var published, signed keyset.Keys
	revokedAt := keyset.Always
	for i, era := range w.Eras[1:] {
		last := w.Eras[i]
		w.eraGone[i+1] = max(w.eraGone[i+1], w.eraGone[i]) // A frozen site may never serve it.
		published, signed = published|last.Published, signed|last.Signers&^last.Revoked
		if era.Published&^last.Published&published != 0 || era.Signers&^era.Revoked&^last.Signers&signed != 0 ||
			last.Revoked&^era.Revoked != 0 && era.From-revokedAt < brief {
			w.Retractions = append(w.Retractions, keyset.Span{From: era.From, To: w.eraGone[i] + last.TTL})
		}
		if era.Revoked&^last.Revoked != 0 {
			revokedAt = era.From
		}
	}
}

// LeftOverFrom returns from when a failure in a span may come only of a copy of what the root has taken back.
// It may linger for some time after the last cache has ceased to offer that.
func (w *World) LeftOverFrom(span keyset.Span, lingers int64) int64 {
	from := span.To
	for _, r := range w.Retractions {
		if span.To <= r.To+lingers {
			from = min(from, max(r.From, span.From))
		}
	}
	return from
}
