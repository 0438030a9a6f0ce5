package facts

import (
	"cmp"
	"encoding/binary"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Dates is a set of moments, in seconds since 1970. It is stored as runs of moments that are a day apart, from the
// latest back, so a look that is the same every day takes no more room on day 700 than on day 1.
//
// No day inside a run is forgotten. An older log that arrives later may have to be put between two of them.
type Dates string

// noDate is earlier than any date.
const noDate = keyset.Always

const day = input.Day

// longestRun is more days than any plan's dates can span.
const longestRun = 1 << 16

// A run is the moments from first to last, a day apart.
type run struct{ first, last int64 }

func timeOfDay(at int64) int64 { return (at%day + day) % day }

func midnight(at int64) int64 { return at - timeOfDay(at) }

// LastMomentOf returns the last that an observation's date may stand for. One at midnight may be any of its day.
func LastMomentOf(at int64) int64 {
	if timeOfDay(at) == 0 {
		return at + day - 1
	}
	return at
}

// on returns the set of one moment, which is empty for noDate.
func on(at int64) Dates {
	if at == noDate {
		return ""
	}
	var room [binary.MaxVarintLen64 + 1]byte
	return Dates(append(appendGap(room[:0], at), 0))
}

// daily returns a moment, and the same time of each day up to another.
func daily(first, until int64) Dates {
	return datesOf([]run{{first, first + min(max(until-first, 0)/day, longestRun)*day}})
}

// Last returns the latest moment, or keyset.Always if there is none.
func (d Dates) Last() int64 {
	if d == "" {
		return noDate
	}
	in := value.CursorAt(string(d))
	return readGap(&in)
}

// first returns the earliest moment, or keyset.Always if there is none.
func (d Dates) first() int64 {
	first := d.Last()
	for _, r := range d.appendRuns(make([]run, 0, 16)) {
		first = min(first, r.first)
	}
	return first
}

// appendGap counts in days where it can. The lowest bit is set where it counts in seconds.
func appendGap(out []byte, seconds int64) []byte {
	if seconds%day == 0 {
		return binary.AppendVarint(out, seconds/day<<1)
	}
	return binary.AppendVarint(out, seconds<<1|1)
}

func readGap(in *value.Cursor) int64 {
	n := in.Int()
	if n&1 == 0 {
		return n >> 1 * day
	}
	return n >> 1
}

func (d Dates) appendRuns(runs []run) []run {
	var last int64
	for in := value.CursorAt(string(d)); in.Rest != ""; {
		last += readGap(&in)
		runs = append(runs, run{last - day*int64(in.Small(longestRun)), last})
	}
	return runs
}

// datesOf returns the one form of the set that some runs cover.
func datesOf(runs []run) Dates {
	slices.SortFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(timeOfDay(a.first), timeOfDay(b.first)), cmp.Compare(a.first, b.first))
	})
	joined := runs[:0]
	for _, r := range runs {
		if n := len(joined) - 1; n >= 0 && r.first <= joined[n].last+day && timeOfDay(r.first-joined[n].last) == 0 {
			joined[n].last = max(joined[n].last, r.last)
		} else {
			joined = append(joined, r)
		}
	}
	return datesApart(joined)
}

// datesApart is datesOf for runs of which no two join.
func datesApart(runs []run) Dates {
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(b.last, a.last) })
	out, previous := make([]byte, 0, 64), int64(0)
	for _, r := range runs {
		out = binary.AppendVarint(appendGap(out, r.last-previous), (r.last-r.first)/day)
		previous = r.last
	}
	return Dates(out)
}

func (d Dates) with(other Dates) Dates {
	if d == other || d == "" || other == "" {
		return cmp.Or(d, other)
	}
	if joined, isLater := d.followedBy(other); isLater {
		return joined
	}
	return datesOf(d.appendRuns(other.appendRuns(make([]run, 0, 16))))
}

// followedBy is with, for dates that all lie a day or more after its own, as those of a newer layer mostly do.
func (d Dates) followedBy(later Dates) (_ Dates, isLater bool) {
	own, last := value.CursorAt(string(d)), int64(0)
	latest := readGap(&own)
	var room [2 * binary.MaxVarintLen64]byte
	for in := value.CursorAt(string(later)); in.Rest != ""; {
		last += readGap(&in)
		head := later[:len(later)-len(in.Rest)]
		switch first := last - day*int64(in.Small(longestRun)); {
		case first > latest+day:
		case first == latest+day && in.Rest == "": // The two runs become one.
			joint := binary.AppendVarint(room[:0], (last-latest)/day+int64(own.Small(longestRun)))
			if own.Rest != "" {
				joint = appendGap(joint, latest-last+readGap(&own))
			}
			return head + Dates(joint) + Dates(own.Rest), true
		default:
			return "", false
		}
	}
	return later + Dates(appendGap(room[:0], latest-last)) + Dates(own.Rest), true
}

func (d Dates) without(other Dates) Dates {
	switch {
	case d == other:
		return ""
	case d == "" || other == "":
		return d
	}
	left, gone := make([]run, 0, 16), other.appendRuns(make([]run, 0, 16))
	for _, r := range d.appendRuns(make([]run, 0, 16)) { // Both go from the latest back.
		for len(gone) > 0 && gone[0].first > r.last {
			gone = gone[1:]
		}
		for i := 0; i < len(gone) && gone[i].last >= r.first; i++ {
			if g := gone[i]; g.first <= r.last && timeOfDay(r.last-g.last) == 0 {
				if g.last < r.last {
					left = append(left, run{g.last + day, r.last})
				}
				r.last = g.first - day
			}
		}
		if r.first <= r.last {
			left = append(left, r)
		}
	}
	return datesApart(left)
}

// upTo leaves out all moments after one.
func (d Dates) upTo(at int64) Dates {
	runs := slices.DeleteFunc(d.appendRuns(make([]run, 0, 16)), func(r run) bool { return r.first > at })
	for i, r := range runs {
		runs[i].last = min(r.last, at-timeOfDay(at-r.first))
	}
	return datesApart(runs)
}

func (d Dates) sharedWith(other Dates) Dates { return d.without(d.without(other)) }

func (d Dates) within(other Dates) bool { return d.Last() <= other.Last() && d.without(other) == "" }
