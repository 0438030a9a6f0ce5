package capture

import (
	"slices"
	"sort"

	"halvard.example/rollcall/keyset"
)

// Coverage is the time in which packets were captured, as merged spans of seconds since 1970.
type Coverage []keyset.Span

// With returns the time that either covers.
func (c Coverage) With(other Coverage) Coverage { return keyset.Merge(slices.Concat(c, other)) }

// Seconds counts those that are covered from one moment up to another.
func (c Coverage) Seconds(from, to int64) (seconds int64) {
	for _, span := range c[sort.Search(len(c), func(i int) bool { return c[i].To > from }):] {
		if span.From >= to {
			break
		}
		seconds += max(min(span.To, to)-max(span.From, from), 0)
	}
	return seconds
}

// Total counts all the seconds.
func (c Coverage) Total() int64 { return c.Seconds(keyset.Always, keyset.Never) }

// End returns the second after the last, or 0 if there is none.
func (c Coverage) End() int64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].To
}
