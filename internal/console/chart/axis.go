package chart

import (
	"math"
	"strconv"
	"time"
)

// A Tick is a label on an axis.
type Tick struct {
	At    Percent
	Label string
}

// Pixels is the width to which a label on the time axis is fitted. Its type is smaller than a flag's.
func (t Tick) Pixels() float64 { return math.Round(0.85 * labelPixels(t.Label)) }

// A Window is the time from From up to To.
type Window struct{ From, To time.Time }

// Contains reports whether a moment is in the window or on its edge.
func (w Window) Contains(at time.Time) bool { return !at.Before(w.From) && !at.After(w.To) }

// X returns the place of a moment, or of the edge beyond which it lies.
func (w Window) X(at time.Time) Percent {
	return clamp(at.Sub(w.From).Seconds() / max(w.To.Sub(w.From).Seconds(), 1))
}

func clamp(share float64) Percent { return Percent(100 * min(max(share, 0), 1)) }

const day = 24 * time.Hour

var tickGaps = []time.Duration{
	time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 30 * time.Second,
	time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 30 * time.Minute,
	time.Hour, 3 * time.Hour, 6 * time.Hour, 12 * time.Hour, day, 2 * day, 4 * day, 7 * day, 14 * day,
}

// ticks returns round moments in the window, about as many as asked for or fewer.
func (w Window) ticks(most int) []Tick {
	least := w.To.Sub(w.From) / time.Duration(most)
	for _, gap := range tickGaps {
		if gap >= least {
			return w.every(w.From.Truncate(gap), func(at time.Time) time.Time { return at.Add(gap) }, clockLabel(gap))
		}
	}
	months := 24
	for _, n := range []int{12, 6, 3, 2, 1} {
		if time.Duration(n)*31*day >= least {
			months = n
		}
	}
	newYear := time.Date(w.From.Year(), time.January, 1, 0, 0, 0, 0, time.UTC)
	return w.every(newYear, func(at time.Time) time.Time { return at.AddDate(0, months, 0) },
		func(at time.Time) string { return at.Format("Jan 2006") })
}

func (w Window) every(first time.Time, next func(time.Time) time.Time, label func(time.Time) string) []Tick {
	var ticks []Tick
	for at := first; at.Before(w.To); at = next(at) {
		if w.Contains(at) {
			ticks = append(ticks, Tick{w.X(at), label(at)})
		}
	}
	return ticks
}

func clockLabel(gap time.Duration) func(time.Time) string {
	return func(at time.Time) string {
		switch {
		case gap < time.Minute:
			return at.Format(time.TimeOnly)
		case at.Truncate(day).Equal(at):
			return at.Format("2 Jan")
		}
		return at.Format("15:04")
	}
}

// A Scale places values on the vertical axis.
type Scale struct {
	Ticks []Tick
	// share returns how far up the axis a value lies.
	share func(value float64) float64
}

// Y returns the place of a value, or of the edge beyond which it lies.
func (s Scale) Y(value float64) Percent { return 100 - clamp(s.share(value)) }

func (s *Scale) tick(value float64, label string) { s.Ticks = append(s.Ticks, Tick{s.Y(value), label}) }

// Linear returns a scale for counts, from zero to a round number above the highest.
func Linear(highest float64) Scale {
	const mostGaps, headroom = 4, 1.05
	highest = max(highest, 1) * headroom
	gap := 1.0
	for i := 0; gap*mostGaps < highest; i++ {
		gap *= []float64{2, 2.5, 2}[i%3]
	}
	top := math.Ceil(highest/gap) * gap
	s := Scale{share: func(value float64) float64 { return value / top }}
	for value := 0.0; value <= top; value += gap {
		s.tick(value, Compact(value))
	}
	return s
}

// Logarithmic returns a scale for rates, from one in 100 seconds to a power of ten above the highest.
func Logarithmic(highest float64) Scale {
	const bottom = -2
	top := math.Floor(math.Log10(max(highest, 1))) + 1
	s := Scale{share: func(value float64) float64 { return (math.Log10(value) - bottom) / (top - bottom) }}
	for power := bottom; power <= int(top); power += 2 {
		s.tick(math.Pow10(power), Compact(math.Pow10(power)))
	}
	return s
}

// Lanes returns a scale with one named lane for each whole value, from the top down.
func Lanes(names []string) Scale {
	const longest = 9
	s := Scale{share: func(lane float64) float64 { return 1 - (lane+0.5)/float64(len(names)) }}
	for lane, name := range names {
		s.tick(float64(lane), shorten(name, longest))
	}
	return s
}

// Compact writes a value to three digits: "0.25", "950", "12.5k", "1.69M".
func Compact(value float64) string {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64) // It reads what it wrote.
	units := []string{"", "k", "M", "B", "T"}
	for value >= 1000 && len(units) > 1 {
		value, units = value/1000, units[1:]
	}
	return strconv.FormatFloat(value, 'f', -1, 32) + units[0]
}
