package root

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A Hazard is a time in which the root serves what one fetch may meet and the next miss.
type Hazard struct {
	keyset.Span
	// Lingers is how long what was fetched in it can be held.
	Lingers int64
	Sites   SiteState
	// Bytes is the size of the signer's set, and Grown is set if that is larger than the one beside it.
	Bytes int
	Grown bool
	// Signers, unless empty, have briefly taken over, or have given way, as the phase after Before began.
	Signers keyset.Keys
	Before  int
	// SetsBack, unless empty, holds keys whose hold-down it may restart, and which take over before that would end.
	SetsBack            keyset.Keys
	Published, Takeover int64
	// Leeway is set if the hazard is no fault, but the whole time for which those keys are published before that.
	// It is how far from that their hold-down must end, if the hours of fetches are not to matter.
	Leeway int64
	// Arrivals has when they were published, and each later thaw or layout. A cache may lack them for a TTL more.
	Arrivals []int64
	// Stale is set if a copy from this time can last until StaleFrom, when none of its ZSKs signs.
	Stale     bool
	StaleFrom int64
}

// findHazards lists them. What it says of a moment rests on nothing after the end of that moment's phase.
func (w *World) findHazards() (hazards []Hazard) {
	faulty := slices.Clone(w.Ailing)
	for i := range w.Sites {
		faulty = append(faulty, w.Sites[i].Outages[keyset.TCP]...)
	}
	for _, span := range keyset.Merge(faulty) {
		for from := max(span.From, w.Sets[0].From); from < min(span.To, w.End); {
			sites, until := w.SitesAt(from, 1<<len(w.Sites)-1, 0)
			set := w.SignedAt(from)
			part := keyset.Span{From: from, To: min(until, span.To)}
			hazards = append(hazards, Hazard{Span: part, Lingers: sites.ttl, Sites: sites, Bytes: set.Bytes})
			from = part.To
		}
	}
	faults := hazards
	for i := 1; i < len(w.Sets); i++ {
		hazards = append(hazards, w.setbacks(i, faults)...)
		if last := &w.Sets[i-1]; last.ZoneUntil < w.GoneBy(i-1) {
			served := keyset.Span{From: last.From, To: w.ReachesAll(w.Sets[i].From)}
			hazards = append(hazards, Hazard{Span: served, Lingers: last.TTL, Stale: true, StaleFrom: last.ZoneUntil})
		}
		if h := w.earlyDrop(i); h.From < h.To {
			hazards = append(hazards, h)
		}
		if h, brief := w.briefChange(i); brief {
			hazards = append(hazards, h)
		}
		if h := w.lastCopies(i); h.Grown || h.Signers != 0 {
			hazards = append(hazards, h)
		}
	}
	return hazards
}

// earlyDrop describes a set that drops a ZSK whose data is still cached, until everybody has met it.
// Its span is empty for any other.
func (w *World) earlyDrop(i int) Hazard {
	last, set := &w.Sets[i-1], &w.Sets[i]
	if set.ZoneSince <= last.ZoneSince {
		return Hazard{}
	}
	meeting := keyset.Span{From: set.From, To: min(w.GoneBy(i-1), set.ZoneSince+w.DataTTL)}
	return Hazard{Span: meeting, Stale: true, StaleFrom: set.From}
}

// lastCopies describes what is left in caches of the set before one that adds a signer or is smaller.
// Whoever could not use that may go on failing.
func (w *World) lastCopies(i int) Hazard {
	last, set := &w.Sets[i-1], &w.Sets[i]
	held := keyset.Span{From: set.From, To: w.GoneBy(i - 1)}
	h := Hazard{Span: held, Bytes: last.Bytes, Grown: last.Bytes > set.Bytes}
	if phase := w.phaseOf(set); SignersOf(set)&^SignersOf(last) != 0 && phase > 0 {
		h.Signers, h.Before = SignersOf(last), phase-1
	}
	return h
}

// phaseOf returns the phase in which a set appears, or -1 if that is after the last.
func (w *World) phaseOf(set *keyset.KeySet) int {
	return slices.IndexFunc(w.Phases, func(p keyset.Phase) bool { return set.From < p.To })
}

// setbacks returns those of the faults that may restart a hold-down so late that a set comes before its end.
// It leaves out any so long that the model's probes meet it too, and begins with the time of the hold-down itself.
func (w *World) setbacks(i int, faults []Hazard) (setbacks []Hazard) {
	last, set := &w.Sets[i-1], &w.Sets[i]
	if SignersOf(last)&^SignersOf(set) == 0 {
		return nil
	}
	var bad []keyset.Span
	for _, h := range faults {
		if h.Sites.Unsound|h.Sites.Expired != 0 && h.From < set.From {
			bad = append(bad, keyset.Span{From: h.From, To: min(h.To, set.From)})
		}
	}
	since := w.PublishedSince(SignersOf(set), int(w.EraOf[i]))
	wait := w.Slowest + rfc5011.AddHoldDown(last.TTL) + 2*last.TTL
	pendingUntil := since + wait
	if phase := w.phaseOf(set); since != keyset.Always && phase > 0 {
		arrivals := []int64{since}
		for _, site := range w.Sites {
			for _, frozen := range site.Frozen {
				if frozen.To > since {
					arrivals = append(arrivals, frozen.To)
				}
			}
		}
		setbacks = append(setbacks, Hazard{
			Span: keyset.Span{From: since, To: set.From}, Lingers: last.TTL, SetsBack: SignersOf(set),
			Published: since, Takeover: w.ReachesAny(set.From), Leeway: w.Slowest + max(last.TTL, 2*input.Hour),
			Before: phase - 1, Arrivals: arrivals,
		})
	}
	for _, span := range keyset.Merge(bad) {
		if span.To <= since || span.From >= pendingUntil {
			continue
		}
		pendingUntil = span.To + wait
		for _, h := range faults {
			if span.Contains(h.From) && span.To-span.From < 2*last.TTL && set.From < pendingUntil {
				h.To = min(h.To, span.To)
				h.SetsBack, h.Published = SignersOf(set), since
				h.Takeover = w.ReachesAny(set.From)
				setbacks = append(setbacks, h)
			}
		}
	}
	return setbacks
}

// briefChange describes a set that drops a signer or grows, if it or its phase ends before everybody has met it.
func (w *World) briefChange(i int) (h Hazard, brief bool) {
	last, set := &w.Sets[i-1], &w.Sets[i]
	met := w.GoneBy(i - 1)
	phase := w.phaseOf(set)
	meeting := keyset.Span{From: w.ReachesAny(set.From), To: met}
	h = Hazard{Span: meeting, Bytes: set.Bytes, Grown: set.Bytes > last.Bytes}
	if SignersOf(last)&^SignersOf(set) != 0 && phase > 0 {
		h.Signers, h.Before = SignersOf(set), phase-1
	}
	if phase < 0 || h.Signers == 0 && !h.Grown {
		return h, false
	}
	for _, next := range w.Sets[i+1:] {
		if next.From >= met {
			break
		}
		if h.Signers != 0 && SignersOf(&next) != h.Signers || h.Grown && next.Bytes < set.Bytes {
			h.To = max(met, w.ReachesAll(next.From)+set.TTL)
			return h, true
		}
	}
	return h, w.Phases[phase].To < met
}
