package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A figure is what one run of a row took.
type figure struct {
	wait time.Duration
	usage
	leader          leaderWork
	note            string
	givenUp, failed bool
}

// usage is what some processes have used together.
type usage struct {
	busy      time.Duration
	kilobytes int64 // of each at its peak
}

func (f figure) unfinished() bool { return f.givenUp || f.failed }

// rank puts what did not finish after every wait.
func (f figure) rank() time.Duration {
	if f.unfinished() {
		return math.MaxInt64
	}
	return f.wait
}

func (f figure) seconds() string {
	switch seconds := f.wait.Seconds(); {
	case f.failed:
		return "(failed)"
	case f.givenUp:
		return fmt.Sprint(">", seconds)
	case seconds < 10:
		return fmt.Sprintf("%.2f", seconds)
	default:
		return fmt.Sprintf("%.1f", seconds)
	}
}

// summarise lists a few runs, with the worst one's note. Of many it gives percentiles, and the notes of the worst few.
func summarise(figures []figure) string {
	const few = 5
	if len(figures) == 0 {
		return "not run"
	}
	ranked := slices.SortedStableFunc(slices.Values(figures), func(a, b figure) int {
		return cmp.Compare(a.rank(), b.rank())
	})
	var waits, notes []string
	var busy []time.Duration
	var kilobytes int64
	for i, f := range figures {
		waits = append(waits, f.seconds())
		busy = append(busy, f.busy)
		kilobytes = max(kilobytes, f.kilobytes)
		if i == 0 || i < few && len(figures) > few {
			notes = append(notes, ranked[len(ranked)-1-i].note)
		}
	}
	text := strings.Join(waits, ",") + "s"
	if len(figures) > few {
		unfinished := len(slices.DeleteFunc(slices.Clone(figures), func(f figure) bool { return !f.unfinished() }))
		text = fmt.Sprintf("median %ss, 95%% %ss, worst %ss, %d of %d unfinished,", percentile(ranked, 50).seconds(),
			percentile(ranked, 95).seconds(), percentile(ranked, 100).seconds(), unfinished, len(figures))
	}
	if kilobytes > 0 {
		slices.Sort(busy)
		text += fmt.Sprintf(" %.1fc %.1fG", percentile(busy, 50).Seconds(), float64(kilobytes)/(1<<20))
	}
	return strings.TrimSpace(text + summariseLeaders(figures) + " " + strings.Join(notes, " "))
}

// percentile returns the least value that so many in a hundred do not exceed.
func percentile[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }
