package keyset

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/plan"
)

// PublishedZoneKeys returns the zone-signing keys in a set that leaves the signer at the given moment.
func (t *Timeline) PublishedZoneKeys(at int64) (keys []ZoneKey) {
	for i := range t.ZoneKeys {
		if t.ZoneKeys[i].Published.Contains(at) {
			keys = append(keys, t.ZoneKeys[i])
		}
	}
	return keys
}

// SigningZoneKeys returns the keys that sign zone data which leaves the signer at the given moment.
func (t *Timeline) SigningZoneKeys(at int64) []ZoneKey {
	return slices.DeleteFunc(t.PublishedZoneKeys(at), func(key ZoneKey) bool { return !key.Signing.Contains(at) })
}

// zoneKeys returns the keys of every series that are published at some moment of served.
func zoneKeys(all []plan.Series, served Span) (keys []ZoneKey) {
	for s, series := range all {
		rolls := rollsOf(series, all, served.To)
		for i, in := range rolls[:len(rolls)-1] {
			out := rolls[i+1]
			key := ZoneKey{
				Name:      fmt.Sprintf("ZSK %d.%d", s+1, i+1),
				Key:       dnskey.Key{Algorithm: series.Algorithm, Bits: series.Bits},
				Published: Span{From: in.From, To: out.Until},
				Signing:   Span{From: in.At, To: out.At},
			}
			if key.Published.From < served.To && key.Published.To > served.From {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// rollsOf returns the rolls of a series between two that stand for its beginning and its end.
// Endless rolls stop at the first whose new key is not published before the plan's end.
func rollsOf(series plan.Series, all []plan.Series, end int64) []plan.Roll {
	first, last := boundaries(series, all)
	rolls := append([]plan.Roll{first}, series.Rolls...)
	for at := series.FirstRoll; series.RollEvery > 0 && at < last.At; at += series.RollEvery {
		if at <= valueOr(series.From, Always) {
			continue
		}
		rolls = append(rolls, series.RollAt(at))
		if at-series.Overlap >= end {
			break
		}
	}
	return append(rolls, last)
}

// boundaries returns how a series begins and ends: with overlap where it meets another, and otherwise at once.
func boundaries(series plan.Series, all []plan.Series) (first, last plan.Roll) {
	from, until := valueOr(series.From, Always), valueOr(series.Until, Never)
	// Caches hold sets from before the start, so the oldest series reaches back to them.
	if !slices.ContainsFunc(all, func(other plan.Series) bool {
		return valueOr(other.From, Always) < from && valueOr(other.Until, Never) >= from
	}) && from <= 0 {
		from = Always
	}
	first, last = plan.Roll{At: from, From: from}, plan.Roll{At: until, Until: until}
	for _, other := range all {
		if valueOr(other.Until, Never) == from {
			first = series.RollAt(from)
		}
		if valueOr(other.From, Always) == until {
			last = series.RollAt(until)
		}
	}
	return first, last
}
