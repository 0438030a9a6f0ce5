package root

import (
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// IsUnsteadyBefore reports whether the root has, before a moment, done anything that one fetch may meet and the next
// miss. Otherwise each set has been sound, and has lasted until everybody had it, whatever the hour of their timers.
func (w *World) IsUnsteadyBefore(moment int64) bool {
	begun := func(spans []keyset.Span) bool { return len(spans) > 0 && spans[0].From < moment }
	troubled := func(site keyset.Site) bool { return begun(site.Outages[keyset.TCP]) || begun(site.Frozen) }
	if w.Lasts.To < moment || begun(w.Ailing) || slices.ContainsFunc(w.Sites, troubled) {
		return true
	}
	met := keyset.Always // By then everybody has the last change.
	for i := 1; i <= w.SetAt(moment-1); i++ {
		last, set := &w.Sets[i-1], &w.Sets[i]
		if last.ZoneUntil < min(w.GoneBy(i-1), moment) || w.takesOverSoon(i) || SignersOf(last)&^set.Revoked == 0 {
			return true
		}
		if !set.SameKeys(last) || set.Bytes != last.Bytes {
			if set.From < met {
				return true
			}
			met = w.GoneBy(i - 1)
		}
	}
	return moment < met
}

// takesOverSoon reports whether a set drops a signer before a hold-down of the others is sure to have ended.
func (w *World) takesOverSoon(set int) bool {
	last, next := &w.Sets[set-1], &w.Sets[set]
	if SignersOf(last)&^SignersOf(next) == 0 {
		return false
	}
	since := w.PublishedSince(SignersOf(next), int(w.EraOf[set]))
	return since > w.Sets[0].From && next.From < since+w.Slowest+rfc5011.AddHoldDown(last.TTL)+2*last.TTL
}

// IsChanging reports whether, at a moment, copies with other keys than the signer's may be left, or were a TTL ago.
func (w *World) IsChanging(at int64) bool {
	for era := w.EraOf[w.SetAt(at)]; era > 0; era-- {
		if last := int(w.FirstOfEra[era]) - 1; at < w.GoneBy(last)+w.Sets[last].TTL {
			return true
		}
	}
	return false
}

// ToleratesClocks reports whether, before a moment, each copy is valid by any clock that is off by at most so much.
func (w *World) ToleratesClocks(off, moment int64) bool {
	for i := range w.SetAt(moment-1) + 1 {
		if set := &w.Sets[i]; off > min(set.From-set.Inception, set.Expiration-min(w.GoneBy(i), moment)) {
			return false
		}
	}
	return true
}
