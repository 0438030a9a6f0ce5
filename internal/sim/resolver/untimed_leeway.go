package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// A hold-down needs two sightings: one that begins it, and one after its end. The model's timer may make either just
// before a break, a time in which no new set reaches the resolver. At another hour it would come only after the break.

// appendBreaks appends, merged, those that may fall into the time of a hazard with a leeway.
func appendBreaks(
	w *root.World, breaks []keyset.Span, h *root.Hazard, untimed fetcher, plain bool, way way,
) []keyset.Span {
	add := func(span keyset.Span) {
		if span.To > h.From && span.From < h.To {
			breaks = append(breaks, span)
		}
	}
	for i := range w.Hazards {
		if fault := &w.Hazards[i]; fault.SetsBack == 0 && fault.Sites != (root.SiteState{}) {
			bogus, others, onceRetimed := threats(fault, untimed, plain, way)
			if bogus|others != 0 || onceRetimed != 0 && untimed.retimedFrom < min(fault.To, h.To) {
				add(fault.Span)
			}
		}
	}
	for i := range w.Sites {
		for _, frozen := range w.Sites[i].Frozen {
			if untimed.sites>>i&1 != 0 && frozen.From <= h.Published+w.Slowest {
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
func withLargeSets(w *root.World, breaks []keyset.Span, h *root.Hazard, way way) []keyset.Span {
	for _, then := range w.Worlds {
		narrowest := wayThrough(then, way.fetchers).narrowest
		for _, size := range w.Sizes {
			large := keyset.Span{From: max(size.From, then.Lasts.From), To: min(size.To, then.Lasts.To)}
			if int(size.Bytes) > narrowest && large.From < min(large.To, h.To) {
				breaks = append(breaks, large)
			}
		}
	}
	return keyset.Merge(breaks)
}

// breaksBySettings returns the times between changes in which some setting on a way may keep it from a sighting.
func breaksBySettings(h *root.Hazard, way way) (breaks []keyset.Span) {
	for _, f := range way.fetchers {
		from := keyset.Always
		for i := 0; i <= len(f.Mends) && len(f.Mends) > 0; i++ {
			b, to := f.At(from), keyset.Never
			if i < len(f.Mends) {
				to = f.Mends[i].At
			}
			if max(from, h.From) < min(to, h.To) && (b.LossPPB > 0 || b.ClockOffset != 0 || b.ClockDriftPPB != 0 ||
				b.Validation == population.Off || b.State != population.Kept) {
				breaks = append(breaks, keyset.Span{From: from, To: to})
			}
			from = to
		}
	}
	return breaks
}

// isUnbroken asks with the large sets and without, and with each such setting. A set may get through after all, so
// neither must hide another break.
func isUnbroken(w *root.World, h *root.Hazard, f fetcher, open int64, breaks []keyset.Span, way way) bool {
	isBroken := func(breaks []keyset.Span) bool {
		return mayBeBroken(w, h, f, open, breaks) ||
			way.fragile && mayBeBroken(w, h, f, open, withLargeSets(w, breaks, h, way))
	}
	isBrokenWith := func(more ...keyset.Span) bool { return isBroken(keyset.Merge(slices.Concat(breaks, more))) }
	if all := breaksBySettings(h, way); len(all) > 0 &&
		(isBrokenWith(all...) || slices.ContainsFunc(all, func(one keyset.Span) bool { return isBrokenWith(one) })) {
		return false
	}
	return !isBroken(breaks)
}

// mayBeBroken reports whether a break may come before either sighting, and put the second off until the takeover is
// within the leeway. The fetcher's hour is open from a given second on.
func mayBeBroken(w *root.World, h *root.Hazard, f fetcher, open int64, breaks []keyset.Span) (broken bool) {
	given := func(m population.Mended) bool { return m.Keys&h.SetsBack != 0 && m.At < h.To }
	if len(breaks) == 0 || slices.ContainsFunc(f.Mends, given) {
		return false
	}
	// sight returns the latest time for a sighting that may come, and must have come, within a span.
	sight := func(soonest, latest int64) int64 {
		due := latest + h.Leeway
		for _, b := range breaks {
			if b.From < due && b.To > latest {
				latest, broken = b.To, broken || b.From > max(soonest, open)
			}
		}
		return latest
	}
	first, last := h.Published, sight(h.Published, h.Published+h.Lingers)
	if f.Observed && f.ObservedAt >= h.Published {
		i := slices.IndexFunc(f.Learned, func(l population.Learned) bool { return l.Key&h.SetsBack != 0 })
		broken = false
		switch {
		case i >= 0 && f.Learned[i].PendingSince != keyset.Always:
			first, last = f.Learned[i].PendingSince, f.Learned[i].PendingSince
		case i >= 0 || !f.HasLearned && f.Anchors&h.SetsBack != 0:
			return false
		default:
			first, last = f.ObservedAt, sight(f.ObservedAt, max(f.ObservedAt, h.Published+h.Lingers))
		}
	}
	holdDown := f.Profile.HoldDown(h.Lingers)
	for i := 0; f.Profile.UnverifiedResetsTimers && broken && i < len(w.Hazards); i++ {
		fault := &w.Hazards[i] // It may begin the hold-down again.
		bad := fault.SetsBack == 0 && fault.Sites.Unsound|fault.Sites.Expired != 0
		if bad && fault.To > first && fault.From < min(last+holdDown+h.Leeway, h.To) {
			last = max(last, sight(fault.To, fault.To+fault.Lingers))
		}
	}
	return sight(first+holdDown, last+holdDown)+h.Leeway > h.To && broken
}

// watchLeeway notes the takeovers for which a hold-down of some keys is tight, given when that began.
// Whatever made it begin late, the resolver's own sighting shows it.
func (r *Resolver) watchLeeway(keys keyset.Keys, began int64) {
	if keys == 0 {
		return
	}
	for i := range r.World.Hazards {
		h := &r.World.Hazards[i]
		if h.Leeway == 0 || h.SetsBack&keys == 0 {
			continue
		}
		due, latest := h.To-r.profile.HoldDown(h.Lingers), began
		for _, arrival := range h.Arrivals {
			if r.reached(began, arrival) {
				latest = max(latest, arrival+h.Lingers)
			}
		}
		if r.reached(latest, due-h.Leeway+1) && !r.reached(began, due+h.Leeway) {
			r.evidence.unsure.tight |= 1 << h.Before
		}
	}
}

// forgetLeeway is for keys that it has been given, and for which it therefore needs no hold-down.
func (r *Resolver) forgetLeeway(keys keyset.Keys) {
	for i := range r.World.Hazards {
		if h := &r.World.Hazards[i]; h.Leeway != 0 && h.SetsBack&keys != 0 {
			r.evidence.unsure.tight &^= 1 << h.Before
		}
	}
}
