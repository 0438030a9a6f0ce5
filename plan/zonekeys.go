package plan

import (
	"cmp"
	"math"
	"slices"
)

// Never is later than any moment of a plan, and Always is earlier.
// Both leave room to add or subtract a duration.
const (
	Never  int64 = math.MaxInt64 / 4
	Always int64 = -Never
)

// RollsOf returns the rolls of one of the zone's series, between two that stand for its beginning and its end.
// So each key of the series is brought in by one roll and taken out by the next.
// Endless rolls stop at the first whose new key is not published before end.
func (z Zone) RollsOf(series Series, end int64) []Roll {
	first, last := z.boundaries(series)
	from, _ := series.bounds()
	rolls := append([]Roll{first}, series.Rolls...)
	for at := series.FirstRoll; series.RollEvery > 0 && at < last.At; at += series.RollEvery {
		if at <= from {
			continue
		}
		rolls = append(rolls, series.RollAt(at))
		if at-series.Overlap >= end {
			break
		}
	}
	rolls = append(rolls, last)
	if since := series.PublishedFrom; since != nil && !z.reachesBack(series) {
		rolls[0].From = *since
		for i := range rolls {
			rolls[i].From = max(rolls[i].From, *since)
		}
	}
	if until := series.PublishedUntil; until != nil {
		rolls[len(rolls)-1].Until = *until
		for i := range rolls {
			rolls[i].Until = min(rolls[i].Until, *until)
		}
	}
	return rolls
}

// reachesBack reports whether a series is taken to have always been there. Caches hold sets from before
// the start, so that goes for one which is in use by then and follows no other.
func (z Zone) reachesBack(series Series) bool {
	from, _ := series.verifiable()
	return from <= 0 && !slices.ContainsFunc(z.ZSK, func(other Series) bool {
		otherFrom, otherUntil := other.verifiable()
		return otherFrom < from && otherUntil >= from
	})
}

// boundaries returns how a series begins and ends: with overlap where it meets another, and otherwise at once.
func (z Zone) boundaries(series Series) (first, last Roll) {
	from, until := series.bounds()
	if z.reachesBack(series) {
		from = Always
	}
	first, last = Roll{At: from, From: from}, Roll{At: until, Until: until}
	for _, other := range z.ZSK {
		otherFrom, otherUntil := other.bounds()
		if otherUntil == from {
			first = series.RollAt(from)
		}
		if otherFrom == until {
			last = series.RollAt(until)
		}
	}
	return first, last
}

// RollAt returns a roll with the series' own overlap.
func (s Series) RollAt(at int64) Roll {
	return Roll{At: at, From: at - s.Overlap, Until: at + s.Overlap}
}

func (s Series) bounds() (from, until int64) {
	return *cmp.Or(s.From, new(Always)), *cmp.Or(s.Until, new(Never))
}

// verifiable returns the time in which the series both signs and is published.
func (s Series) verifiable() (from, until int64) {
	from, until = s.bounds()
	return max(from, *cmp.Or(s.PublishedFrom, &from)), min(until, *cmp.Or(s.PublishedUntil, &until))
}

func (s Series) usualFirstRoll() int64 { return *cmp.Or(s.From, new(int64)) + s.RollEvery }
