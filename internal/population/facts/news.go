package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/rfc5011"
)

// A saying is some days on which a fact was given.
type saying struct {
	*Fact
	run
	topic int
}

// topic is a fact's field, with its doubts. Looks have one for each source, since each words them in its own way.
func (f *Fact) topic() int {
	switch {
	case f.isLook():
		return int(f.Field)*int(sources) + int(f.Source)
	case f.Field == fieldTCPDoubt:
		return value.TCP * int(sources)
	}
	return int(f.Field) * int(sources)
}

func (s saying) repeats(other saying) bool {
	return s.topic == other.topic && s.Field == other.Field && s.Value == other.Value && s.With == other.With
}

// after returns the first of its days that is later than a moment, which must be before the last.
func (r run) after(at int64) int64 { return max(r.first, at+1+timeOfDay(r.last-at-1)) }

// datesOfNews returns those after the plan's start on which a field that is no label was first spoken of, or had
// another value than on its last date. A repeat is news if it is the first to outrank the last date of some setting,
// or to show for a whole hold-down a key that has come back.
func (w *World) datesOfNews(facts []Fact) (dates []int64) {
	all, lasts := make([]saying, 0, 32), make([]int64, 0, 32)
	for i := range facts {
		switch f := &facts[i]; {
		case isLabel(f.Field) || f.isRemark():
		case f.isUndated() && f.isLook():
			lasts = append(lasts, f.Dates.Last(), f.until())
		case f.isUndated():
			lasts = append(lasts, f.until())
		case f.speaksForItsDate():
			runs := f.Dates.appendRuns(make([]run, 0, 16))
			for _, days := range runs {
				all = append(all, saying{f, days, f.topic()})
			}
			for _, days := range runs[:min(len(runs), w.endsOf(f))] {
				lasts = append(lasts, days.last)
			}
		}
	}
	slices.SortFunc(all, func(a, b saying) int {
		if order := cmp.Or(a.topic-b.topic, cmp.Compare(a.first, b.first)); order != 0 {
			return order
		}
		return compare(a.Fact, b.Fact)
	})
	for _, s := range WithoutReturns(withoutInnerGuesses(appendChanges(make([]saying, 0, 32), all)), saying.repeats) {
		dates = append(dates, s.first)
		if s.isSignal() && s.Dates.upTo(s.first-1) != "" { // See doubtWavering.
			lasts = append(lasts, s.first+rfc5011.HoldDown-1)
		}
	}
	slices.Sort(lasts)
	for _, last := range slices.Compact(lasts) {
		topic := -1
		for _, s := range all {
			if s.topic != topic && s.last > last {
				topic, dates = s.topic, append(dates, s.after(last))
			}
		}
	}
	slices.Sort(dates)
	return slices.DeleteFunc(slices.Compact(dates), func(date int64) bool { return LastMomentOf(date) <= w.start })
}

// endsOf returns how many of a fact's latest runs of days another fact can end by outranking it. Any look ends the
// doubt of a signal without a key of the plan.
func (w *World) endsOf(f *Fact) int {
	if f.isSignal() {
		if held, _ := w.anchors(f.Value); w.ofPlan(held) == 0 {
			return mostNews / 4
		}
	}
	if f.isLook() || f.isGuess() {
		return 0
	}
	return 1
}

// appendChanges appends those of some sorted sayings that begin a topic or give it another value. Where two overlap,
// it is a change too that one goes on alone.
func appendChanges(changes, all []saying) []saying {
	var was saying // Of those so far, it has the last date.
	for i, s := range all {
		if i == 0 || was.topic != s.topic {
			changes, was = append(changes, s), s
			continue
		}
		ends, goesOn := was, s
		if was.last > s.last {
			ends, goesOn = s, was
		}
		if !s.repeats(was) {
			changes = append(changes, s)
			if s.first <= was.last && ends.last < goesOn.last {
				changes = append(changes, saying{goesOn.Fact, run{goesOn.after(ends.last), goesOn.last}, s.topic})
			}
		}
		was = goesOn
	}
	return changes
}

// withoutInnerGuesses bounds the work on an estimate that differs each day. Of a long list it leaves out the end of
// each guess that later ones have on both sides, since their forecasts count for its time too.
func withoutInnerGuesses(changes []saying) (kept []saying) {
	if len(changes) <= mostNews {
		return changes
	}
	for i, s := range changes {
		var below, above bool
		for _, later := range changes[i:] {
			if was := changes[max(i-1, 0)]; i > 0 && was.isGuess() && later.isGuess() && later.topic == was.topic {
				order := cmp.Or(cmp.Compare(weight(later.Fact), weight(was.Fact)), cmp.Compare(later.Value, was.Value))
				below, above = below || order <= 0, above || order >= 0
			}
		}
		if !below || !above {
			kept = append(kept, s)
		}
	}
	return kept
}

// WithoutReturns bounds the work on values that come and go, as at an address which several resolvers share. Of a long
// list it keeps where each value first comes, where it last comes, and what then replaces it.
func WithoutReturns[T any](all []T, same func(a, b T) bool) (kept []T) {
	if len(all) <= mostNews {
		return all
	}
	wasLast := false
	for i, item := range all {
		isSame := func(other T) bool { return same(item, other) }
		isLast := !slices.ContainsFunc(all[i+1:], isSame)
		if isLast || wasLast || !slices.ContainsFunc(all[:i], isSame) {
			kept = append(kept, item)
		}
		wasLast = isLast
	}
	return kept
}
