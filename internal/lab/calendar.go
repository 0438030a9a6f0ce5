package lab

import (
	"math/rand/v2"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/rfc5011"
)

const (
	minute = input.Minute
	hour   = input.Hour
	day    = input.Day

	holdDown = rfc5011.HoldDown
)

// dice is the seeded randomness of one generated scenario.
type dice struct{ *rand.Rand }

func (d dice) percent(chance int) bool { return d.IntN(100) < chance }

// between draws a whole number of hours.
func (d dice) between(low, high int64) int64 { return low + d.Int64N((high-low)/hour+1)*hour }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// calendar keeps a scenario off knife edges.
//
// Nobody can know at which hour of the day a real resolver refreshes its keys,
// so an outcome that depends on that hour tests nothing. Hence no two things
// happen within the margin of each other, nor within the margin of being one or
// two hold-downs apart. The rule sees only times, never an outcome.
type calendar struct {
	dice
	margin  int64
	moments []int64
	// past is how far before the start things may happen.
	past int64
}

func (c *calendar) isClear(at int64) bool {
	return !slices.ContainsFunc(c.moments, func(other int64) bool {
		gap := max(at-other, other-at)
		near := func(edge int64) bool { return gap > edge-c.margin && gap < edge+c.margin }
		return near(0) || near(holdDown) || near(2*holdDown)
	})
}

// book draws a clear moment within a range. It gives up if the range is crowded.
func (c *calendar) book(low, high int64) (at int64, ok bool) {
	for range 50 {
		at = c.between(low, max(low, high))
		if c.isClear(at) {
			c.moments = append(c.moments, at)
			return at, true
		}
	}
	return 0, false
}

// bookAny draws a clear moment up to a limit. If there is a past, it usually lies there.
func (c *calendar) bookAny(limit int64) (at int64, ok bool) {
	if c.past > 0 && c.percent(65) {
		return c.book(-c.past, 0)
	}
	return c.book(0, limit)
}

// bookFrom is book for something that must happen: it goes as far past the range as it has to.
func (c *calendar) bookFrom(low, high int64) int64 {
	for {
		if at, ok := c.book(low, high); ok {
			return at
		}
		high += day
	}
}

// extend books the end of something brief that begins at a booked moment.
func (c *calendar) extend(from, length int64) int64 {
	c.moments = append(c.moments, from+length)
	return from + length
}

// bookSpan books a beginning and an end, both before the limit.
func (c *calendar) bookSpan(shortest, longest, limit int64) (from, length int64, ok bool) {
	from, ok = c.bookAny(limit - shortest)
	if !ok {
		return 0, 0, false
	}
	to, ok := c.book(from+shortest, min(from+longest, limit))
	return from, to - from, ok
}
