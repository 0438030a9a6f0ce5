package judge

import (
	"slices"
	"sort"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// doubt is the cause under which a tally keeps the times in which somebody might be failing.
const doubt = verdict.Opaque

// AddFailures counts the times in which one resolver is known to fail.
// They are in order, do not overlap, and may reach beyond the phase.
func (t *Tally) AddFailures(frame *Frame, failures []verdict.Failure, users int64) {
	for _, failure := range frame.during(failures) {
		if frame.exceptsDoubt(failure) {
			continue
		}
		t.addSpan(frame, failure.Span, frame.causeOf(failure), users)
		if frame.hidesDoubt(failure) {
			t.addSpan(frame, failure.Span, doubt, users)
		}
	}
}

// AddDoubts counts the times in which one resolver might be failing. They can leave a phase undecided,
// and never make it no-go. They overlap neither each other nor its failures, and may reach beyond the phase.
func (t *Tally) AddDoubts(frame *Frame, spans []keyset.Span, users int64) {
	for _, span := range spans {
		t.addSpan(frame, span, doubt, users)
	}
}

// AddCandidates counts one resolver by the failures of each behaviour that it might have.
// It is known to fail while all of them do, with the first one's cause, and is in doubt while only some do.
// Without a candidate it is in doubt throughout.
func (t *Tally) AddCandidates(frame *Frame, candidates [][]verdict.Failure, users int64) {
	switch len(candidates) {
	case 0:
		t.addSpan(frame, frame.phase.Span, doubt, users)
	case 1:
		t.AddFailures(frame, candidates[0], users)
	default:
		t.addDisagreeing(frame, candidates, users)
	}
}

// AddPartlyOffline is AddCandidates if some of them never ran in the phase. Nothing shows that those would have
// served its users, so it is in doubt throughout, unless the limits leave being offline out.
func (t *Tally) AddPartlyOffline(frame *Frame, candidates [][]verdict.Failure, users int64) {
	if !frame.excepted[verdict.Offline] {
		candidates = nil
	}
	t.AddCandidates(frame, candidates, users)
}

func (t *Tally) addDisagreeing(frame *Frame, candidates [][]verdict.Failure, users int64) {
	var room [8][]verdict.Failure
	ahead := append(room[:0], candidates...)
	for i := range ahead {
		ahead[i] = frame.during(ahead[i])
	}
	// In each span, no candidate starts or stops failing.
	for span := frame.phase.Span; span.From < span.To; span = (keyset.Span{From: span.To, To: frame.phase.To}) {
		failing, counted := 0, 0
		for i := range ahead {
			for len(ahead[i]) > 0 && ahead[i][0].To <= span.From {
				ahead[i] = ahead[i][1:]
			}
			switch {
			case len(ahead[i]) == 0:
			case ahead[i][0].From > span.From:
				span.To = min(span.To, ahead[i][0].From)
			default:
				span.To = min(span.To, ahead[i][0].To)
				cause, hides := frame.causeOf(ahead[i][0]), frame.hidesDoubt(ahead[i][0])
				failing += int(count(cause != doubt && !hides))
				counted += int(count(!frame.excepted[cause] && !frame.exceptsDoubt(ahead[i][0]) || hides))
			}
		}
		if failing == len(ahead) && (counted == failing || counted == 0) {
			t.addSpan(frame, span, frame.causeOf(ahead[0][0]), users)
		} else if counted > 0 {
			t.addSpan(frame, span, doubt, users)
		}
	}
}

// causeOf returns that under which a failure is counted. If the limits leave out what a resolver's caches do to it,
// they may still count a cause of its own.
func (f *Frame) causeOf(failure verdict.Failure) verdict.Cause {
	byCaches := failure.Cause == verdict.UpstreamFailing || failure.Cause == verdict.UpstreamDown
	if byCaches && f.excepted[failure.Cause] && failure.Otherwise.IsFailure() && !f.excepted[failure.Otherwise] {
		return failure.Otherwise
	}
	return failure.Cause
}

// hidesDoubt reports whether the limits leave out a failure, but would count another that may lie behind it:
// the resolver's own, or that of its caches.
func (f *Frame) hidesDoubt(failure verdict.Failure) bool {
	cachesCount := f.counts(verdict.UpstreamFailing) || f.counts(verdict.UpstreamDown)
	return failure.Cause != doubt && f.excepted[f.causeOf(failure)] &&
		(f.counts(failure.Otherwise) || f.countsLapse(failure.Lapse) || failure.MayBeUnserved && cachesCount)
}

// exceptsDoubt reports whether a doubt is only about causes that the limits leave out.
func (f *Frame) exceptsDoubt(failure verdict.Failure) bool {
	return failure.Cause == doubt && failure.Lapse != verdict.Lapse{} && !f.countsLapse(failure.Lapse)
}

func (f *Frame) counts(cause verdict.Cause) bool {
	return cause != verdict.NoCause && !f.excepted[cause]
}

func (f *Frame) countsLapse(l verdict.Lapse) bool { return f.counts(l.Own) || f.counts(l.Caches) }

// during returns the failures that reach into the phase.
func (f *Frame) during(failures []verdict.Failure) []verdict.Failure {
	failures = failures[sort.Search(len(failures), func(i int) bool { return failures[i].To > f.phase.From }):]
	if later := slices.IndexFunc(failures, func(x verdict.Failure) bool { return x.From >= f.phase.To }); later >= 0 {
		return failures[:later]
	}
	return failures
}

func (t *Tally) addSpan(frame *Frame, span keyset.Span, cause verdict.Cause, users int64) {
	from, to := max(span.From, frame.phase.From), min(span.To, frame.phase.To)
	if from >= to {
		return
	}
	minute := frame.minuteOf(from)
	end := frame.minuteStart(minute + 1)
	if to < end {
		t.changes.add(minute, to-from, cause, brief, users)
		return
	}
	t.changes.add(minute, end-from, cause, starts, users)
	if to < frame.phase.To {
		minute = frame.minuteOf(to)
		t.changes.add(minute, frame.minuteStart(minute+1)-to, cause, ceases, users)
	}
}
