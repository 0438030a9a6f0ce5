package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A hold-down needs two sightings: one that begins it, and one after its end. The model's timer may make either just
// before a break, a time in which no new set reaches the resolver. At another hour it would come only after the break.

// appendBreaks appends, merged, those that may fall into the time of a hazard with a leeway.
func (w *World) appendBreaks(breaks []keyset.Span, h *hazard, untimed fetcher, plain bool, way way) []keyset.Span {
	add := func(span keyset.Span) {
		if span.To > h.From && span.From < h.To {
			breaks = append(breaks, span)
		}
	}
	for i := range w.hazards {
		if fault := &w.hazards[i]; fault.setsBack == 0 && fault.sites != (siteState{}) {
			if bogus, others := fault.threats(untimed, plain, way); bogus|others != 0 {
				add(fault.Span)
			}
		}
	}
	for i := range w.Sites {
		for _, frozen := range w.Sites[i].Frozen {
			if untimed.sites>>i&1 != 0 && frozen.From <= h.published+w.slowest {
				add(frozen)
			}
		}
	}
	for _, f := range way.fetchers {
		add(keyset.Span{From: keyset.Always, To: f.Born})
		for _, outage := range f.Outages {
			add(outage)
		}
	}
	return keyset.Merge(breaks)
}

// withLargeSets adds each time in which the set may not get through a way.
func (w *World) withLargeSets(breaks []keyset.Span, h *hazard, way way) []keyset.Span {
	for _, then := range w.layouts {
		narrowest := then.wayThrough(way.fetchers).narrowest
		for _, size := range w.sizes {
			large := keyset.Span{From: max(size.From, then.lasts.From), To: min(size.To, then.lasts.To)}
			if int(size.bytes) > narrowest && large.From < min(large.To, h.To) {
				breaks = append(breaks, large)
			}
		}
	}
	return keyset.Merge(breaks)
}

// isUnbroken asks with the large sets and without. One may get through after all, so it must hide no other break.
func (w *World) isUnbroken(h *hazard, f fetcher, open int64, breaks []keyset.Span, way way) bool {
	if w.mayBeBroken(h, f, open, breaks) {
		return false
	}
	return !way.fragile || !w.mayBeBroken(h, f, open, w.withLargeSets(breaks, h, way))
}

// mayBeBroken reports whether a break may come before either sighting, and put the second off until the takeover is
// within the leeway. The fetcher's hour is open from a given second on.
func (w *World) mayBeBroken(h *hazard, f fetcher, open int64, breaks []keyset.Span) (broken bool) {
	given := func(m population.Mended) bool { return m.Keys&h.setsBack != 0 && m.At < h.To }
	if len(breaks) == 0 || slices.ContainsFunc(f.Mends, given) {
		return false
	}
	// sight returns the latest time for a sighting that may come, and must have come, within a span.
	sight := func(soonest, latest int64) int64 {
		due := latest + h.leeway
		for _, b := range breaks {
			if b.From < due && b.To > latest {
				latest, broken = b.To, broken || b.From > max(soonest, open)
			}
		}
		return latest
	}
	first, last := h.published, sight(h.published, h.published+h.lingers)
	if f.Observed && f.ObservedAt >= h.published {
		i := slices.IndexFunc(f.Learned, func(l population.Learned) bool { return l.Key&h.setsBack != 0 })
		broken = false
		switch {
		case i >= 0 && f.Learned[i].PendingSince != keyset.Always:
			first, last = f.Learned[i].PendingSince, f.Learned[i].PendingSince
		case i >= 0 || !f.HasLearned && f.Anchors&h.setsBack != 0:
			return false
		default:
			first, last = f.ObservedAt, sight(f.ObservedAt, max(f.ObservedAt, h.published+h.lingers))
		}
	}
	holdDown := f.Profile.HoldDown(h.lingers)
	for i := 0; f.Profile.UnverifiedResetsTimers && broken && i < len(w.hazards); i++ {
		fault := &w.hazards[i] // It may begin the hold-down again.
		bad := fault.setsBack == 0 && fault.sites.unsound|fault.sites.expired != 0
		if bad && fault.To > first && fault.From < min(last+holdDown+h.leeway, h.To) {
			last = max(last, sight(fault.To, fault.To+fault.lingers))
		}
	}
	return sight(first+holdDown, last+holdDown)+h.leeway > h.To && broken
}
