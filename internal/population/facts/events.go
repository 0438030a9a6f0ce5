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

// A series is the dates of one fact about keys, from the latest back.
type series struct {
	*Fact
	runs []run
	// extent reaches from the first date to the last.
	extent run
}

// events puts in order those looks among some facts that a history needs. Of equal looks in a row it keeps only the
// first and the last, so most dates need not become events, and the cost grows little with their number.
// The list is valid until the next call.
func (d *derivation) events(facts []Fact, m mode) []event {
	all, events := d.seriesOf(facts, m), d.eventRoom[:0]
	for _, signals := range [...]bool{false, true} {
		for i := range all {
			if s := &all[i]; (s.Source == Signal) == signals && len(s.runs) > 2 {
				s.thin(d.obstacles(s, all, m))
			}
		}
	}
	marks := d.markRoom[:0]
	for i := range all {
		s := &all[i]
		if len(s.runs) == 0 {
			events = append(events, event{s.Fact, noDate})
		}
		for _, r := range slices.Backward(s.runs) {
			if r.last-r.first <= 2*day {
				for at := r.first; at <= r.last; at += day {
					events = append(events, event{s.Fact, at})
				}
				continue
			}
			if len(marks) == 0 {
				marks = appendMarks(marks, all)
			}
			events = r.appendEvents(events, s.Fact, marks)
		}
	}
	slices.SortFunc(events, compareEvents)
	d.eventRoom, d.markRoom = events, marks
	return events
}

// appendMarks appends the ends of all runs, in order.
func appendMarks(marks []int64, all []series) []int64 {
	for i := range all {
		for _, r := range all[i].runs {
			marks = append(marks, r.first, r.last)
		}
	}
	slices.Sort(marks)
	return marks
}

func (d *derivation) seriesOf(facts []Fact, m mode) []series {
	all, runs := d.seriesRoom[:0], d.runRoom[:0]
	for i := range facts {
		f := &facts[i]
		if !f.isLook() || m == silent && f.isSignal() {
			continue
		}
		first := len(runs)
		runs = f.Dates.appendRuns(runs)
		s := series{f, runs[first:], run{keyset.Never, noDate}}
		for _, r := range s.runs {
			s.extent = run{min(s.extent.first, r.first), max(s.extent.last, r.last)}
		}
		all = append(all, s)
	}
	d.seriesRoom, d.runRoom = all, runs
	return all
}

// obstacles returns the times beside which a series must keep its dates: those in which another may show something
// else. A signal takes its image from the other looks, so it keeps its dates beside all that those have kept.
func (d *derivation) obstacles(s *series, all []series, m mode) []run {
	times := d.obstacleRoom[:0]
	for i := range all {
		switch other := &all[i]; {
		case !s.isPlainLook():
			return []run{s.extent}
		case other == s:
		case s.Source == Signal && other.Source != Signal:
			times = append(times, other.runs...)
		case !d.agree(s.Fact, other.Fact, m):
			times = append(times, other.extent)
		}
	}
	d.obstacleRoom = times
	return times
}

// agree reports whether another fact is known to give the same look as one that is no signal.
func (w *World) agree(f, other *Fact, m mode) bool {
	if f.Source == Signal || !other.isPlainLook() {
		return false
	}
	if other.Source != Signal {
		return f.Value == other.Value && f.With == other.With
	}
	held, _ := w.anchors(other.Value)
	if m == tracking {
		return w.ofPlan(held) != 0 && f.With == w.asLearned(held, 0, 0)
	}
	return w.ofPlan(held) != 0 && f.With == "" && f.Value == other.Value
}

// thin leaves out each run that lies between two others, if no obstacle comes within a day of the three.
func (s *series) thin(obstacles []run) {
	kept, later := s.runs[:1], s.runs[0]
	for i, r := range s.runs[1 : len(s.runs)-1] {
		earlier := s.runs[i+2]
		isNear := func(o run) bool { return o.first <= later.first+day && o.last >= earlier.last-day }
		if earlier.last >= r.first || r.last >= later.first || slices.ContainsFunc(obstacles, isNear) {
			kept = append(kept, r)
		}
		later = r
	}
	kept = append(kept, s.runs[len(s.runs)-1])
	s.runs = kept
}

func compareEvents(a, b event) int {
	if a.at != b.at {
		return cmp.Compare(a.at, b.at)
	}
	// A look that leaves something out takes it from one of the same moment that has it.
	return cmp.Or(cmp.Compare(a.Turn, b.Turn), cmp.Compare(a.Field, b.Field),
		compareFlags(a.Value == "", b.Value == ""), compareFlags(a.With == "", b.With == ""),
		compare(a.Fact, b.Fact))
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
