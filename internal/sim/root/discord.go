package root

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

// HarmlessLag is how far apart sites may be, and still count as alike.
const HarmlessLag = input.Hour

// OrdinaryError is the most by which an ordinary clock is off, in seconds.
const OrdinaryError = 7 << 9

// findDiscord returns the times in which it may matter which site is asked: while their keys
// differ, and while one lags so far that its signatures' dates may be judged differently. Any lag that comes
// from a freeze counts, since nobody knows yet how long that will last.
func (w *World) findDiscord() []keyset.Span {
	// spread holds for each set the time from when the first site has it until all do.
	spread := make([]keyset.Span, len(w.Sets))
	for i := range spread {
		spread[i] = keyset.Span{From: keyset.Never, To: keyset.Always}
	}
	for site, served := range w.Served {
		if w.Sites[site].Share == 0 {
			continue
		}
		stretches := served.Stretches
		for set := range spread {
			for len(stretches) > 0 && int(stretches[0].Set) < set {
				stretches = stretches[1:]
			}
			arrives := keyset.Never
			if len(stretches) > 0 {
				arrives = stretches[0].From
			}
			spread[set] = keyset.Span{From: min(spread[set].From, arrives), To: max(spread[set].To, arrives)}
		}
	}
	var discord []keyset.Span
	lag := w.Lag()
	for set := 1; set < len(spread); set++ {
		s := spread[set]
		if w.EraOf[set] == w.EraOf[set-1] && lag <= HarmlessLag {
			s.From += lag
		}
		if s.From < s.To {
			discord = append(discord, s)
		}
	}
	return keyset.Merge(discord)
}

// findQuarrels picks those times of discord whose sets differ in their keys, or are not valid by every ordinary clock.
// Where sites can be far apart, sets of different sizes count like the latter: a narrow path may hold up one of them.
func (w *World) findQuarrels() {
	for _, span := range w.Discord {
		first := &w.Sets[w.Served[0].SetAt(span.From)]
		alike, harmless := true, true
		apart := len(w.Apart) > 0 && w.Apart[0].From < span.To
		lasting, vouchers := ^keyset.Keys(0), []keyset.Keys{}
		for site := range w.Served {
			for _, s := range w.Served[site].Between(span.From, span.To-1) {
				set := &w.Sets[s.Set]
				alike = alike && set.SameKeys(first)
				harmless = harmless && set.Inception <= max(s.From, span.From)-OrdinaryError &&
					set.Expiration >= min(s.To, span.To)+OrdinaryError && (!apart || set.Bytes == first.Bytes)
				lasting, vouchers = lasting&set.Published&^set.Revoked, append(vouchers, set.Signers)
			}
		}
		if alike && harmless {
			continue
		}
		if !harmless {
			lasting = 0
		}
		for i := range vouchers {
			vouchers[i] &= lasting
		}
		slices.Sort(vouchers)
		w.Quarrels, w.Vouchers = append(w.Quarrels, span), append(w.Vouchers, slices.Compact(vouchers))
	}
}

// Detours returns the times in which a resolver may go on from a site's reply to another site.
func (w *World) Detours(punctual bool) []keyset.Span {
	if punctual {
		return w.Quarrels
	}
	return w.Discord
}

// An Expiry is the time from when a set's RRSIGs expire, for as long as a copy from a site that is behind may last.
type Expiry struct {
	keyset.Span
	Site int
}

// Expiries lists them for a clock that may be so far ahead, and a fetcher that may take a set so late after its expiry.
// Those count from when the sites are Apart.
func (w *World) Expiries(ahead, late int64) []Expiry {
	if ahead+late == 0 || len(w.Apart) == 0 {
		return w.expiries
	}
	return append(w.findExpiries(ahead, late, w.Apart[0].From), w.expiries...)
}

func (w *World) findApart() []keyset.Span {
	from := keyset.Never
	for _, site := range w.Sites {
		if len(site.Frozen) > 0 {
			from = min(from, site.Frozen[0].From)
		}
	}
	if w.AnySlow() {
		from = keyset.Always
	} else if from == keyset.Never {
		return nil
	}
	return []keyset.Span{{From: from, To: keyset.Never}}
}

// findExpiries lists those whose copy can be fetched in the time of this layout, and from some moment on.
func (w *World) findExpiries(ahead, late, since int64) (expiries []Expiry) {
	for site, served := range w.Served {
		for _, s := range served.Stretches {
			set := &w.Sets[s.Set]
			fetched, from := min(s.To, set.Expiration+1+late, w.Lasts.To), set.Expiration+1-ahead
			first := max(min(fetched, from)-1, s.From, w.Lasts.From, since)
			if first >= fetched || first+set.TTL < from || first >= from+late {
				continue
			}
			if behind, next := keyset.Within(w.Discord, first); !behind {
				first = next
			}
			if first < min(fetched, from+late) { // The doubt begins no sooner than the sites differ.
				expiries = append(expiries, Expiry{keyset.Span{From: max(from, first), To: fetched + set.TTL}, site})
			}
		}
	}
	return expiries
}
