package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/keyset"
)

// An event is one date of a fact about keys.
type event struct {
	*Fact
	at int64
}

// eventsOf puts the looks among some facts in order. Of a run of days it takes only the first, the last, and those
// beside another look, so its cost does not grow with the run.
func eventsOf(events []event, facts []Fact) []event {
	marks, runs := make([]int64, 0, 32), make([]run, 0, 16)
	for i := range facts {
		if facts[i].isLook() {
			for _, r := range facts[i].Dates.appendRuns(runs) {
				marks = append(marks, r.first, r.last)
			}
		}
	}
	slices.Sort(marks)
	for i := range facts {
		f := &facts[i]
		if !f.isLook() {
			continue
		}
		if f.Dates == "" {
			events = append(events, event{f, noDate})
		}
		for _, r := range f.Dates.appendRuns(runs) {
			events = r.appendEvents(events, f, marks)
		}
	}
	slices.SortFunc(events, func(a, b event) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		// A look that leaves something out takes it from one of the same moment that has it.
		return cmp.Or(cmp.Compare(a.Turn, b.Turn), cmp.Compare(a.Field, b.Field),
			compareFlags(a.Value == "", b.Value == ""), compareFlags(a.With == "", b.With == ""),
			compare(a.Fact, b.Fact))
	})
	return events
}

// appendEvents appends those of a run's days that lie beside one of some sorted marks.
func (r run) appendEvents(events []event, f *Fact, marks []int64) []event {
	first, _ := slices.BinarySearch(marks, r.first)
	next := r.first
	for _, mark := range marks[first:] {
		if next > r.last {
			break
		}
		before := min(r.last, mark-timeOfDay(mark-r.first))
		for next = max(next, before-day); next <= min(before+2*day, r.last); next += day {
			events = append(events, event{f, next})
		}
	}
	return events
}

// SeenWithin reports whether a record has a dated look within a span, which is in seconds from the plan's start.
func (w *World) SeenWithin(r Record, span keyset.Span) bool {
	from, to := w.start+span.From, w.start+span.To
	meets := func(days run) bool {
		first := max(days.first, from+timeOfDay(days.first-from))
		return first <= days.last && first < to
	}
	return slices.ContainsFunc(w.standing(nil, r), func(f Fact) bool {
		return f.Field == fieldKeys && !f.isUndated() && slices.ContainsFunc(f.Dates.appendRuns(nil), meets)
	})
}
