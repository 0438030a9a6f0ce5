package judge

import (
	"slices"
	"sort"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// AddFailures counts the times in which one resolver fails or is in doubt.
// They are in order, do not overlap, and may reach beyond the phase.
func (t *Tally) AddFailures(frame *Frame, failures []verdict.Failure, users int64) {
	for _, failure := range frame.during(failures) {
		fails, doubt := frame.weigh(failure)
		if fails != verdict.NoCause {
			t.addSpan(frame, failure.Span, fails, users)
		}
		if doubt != verdict.NoCause {
			t.addSpan(frame, failure.Span, doubt, users)
		}
	}
}

// AddDoubts counts the times in which one resolver might be failing. They can leave a phase undecided,
// and never make it no-go. They overlap neither each other nor its failures, and may reach beyond the phase.
func (t *Tally) AddDoubts(frame *Frame, spans []keyset.Span, users int64) {
	for _, span := range spans {
		t.addSpan(frame, span, verdict.Opaque, users)
	}
}

// AddCandidates counts one resolver by the failures of each behaviour that it might have.
// It is known to fail while all of them do, with the first one's cause, and is in doubt while only some do.
// Without a candidate it is in doubt throughout.
func (t *Tally) AddCandidates(frame *Frame, candidates [][]verdict.Failure, users int64) {
	switch len(candidates) {
	case 0:
		t.addSpan(frame, frame.phase.Span, verdict.Opaque, users)
	case 1:
		t.AddFailures(frame, candidates[0], users)
	default:
		t.addDisagreeing(frame, candidates, users)
	}
}

// AddPartlyOffline is AddCandidates if some of them never ran in the phase. Nothing shows that those would have
// served its users, so it is in doubt throughout, unless the limits leave being offline out.
func (t *Tally) AddPartlyOffline(frame *Frame, candidates [][]verdict.Failure, users int64) {
	if !frame.excepted.Has(verdict.Offline) {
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
				fails, doubt := frame.weigh(ahead[i][0])
				failing += int(count(fails != verdict.NoCause && doubt == verdict.NoCause))
				counted += int(count(frame.Counted().Has(fails) || doubt != verdict.NoCause))
			}
		}
		if failing == len(ahead) && (counted == failing || counted == 0) {
			fails, _ := frame.weigh(ahead[0][0])
			t.addSpan(frame, span, fails, users)
		} else if counted > 0 {
			t.addSpan(frame, span, verdict.Opaque, users)
		}
	}
}

// Counted returns the causes of failure that the limits do not except.
func (f *Frame) Counted() verdict.CauseSet { return verdict.AnyFailure &^ f.excepted }

// Excepted returns the causes that they do except.
func (f *Frame) Excepted() verdict.CauseSet { return f.excepted }

// weigh returns the cause under which a span is tallied as failing, and that under which it is tallied as in doubt.
// Either may be NoCause. A span is excepted only if all the causes that it has, or may have, are.
func (f *Frame) weigh(failure verdict.Failure) (fails, doubt verdict.Cause) {
	switch counted := f.Counted(); {
	case failure.Movable:
		return verdict.NoCause, verdict.LoadNotPlayed
	case failure.Cause.IsDoubt() && failure.Maybe != 0 && failure.Maybe&counted == 0:
		return verdict.NoCause, verdict.NoCause
	case failure.Cause.IsDoubt():
		return verdict.NoCause, failure.Cause
	case counted.Has(failure.Cause), (failure.Also|failure.Maybe)&counted == 0:
		return failure.Cause, verdict.NoCause
	case failure.Also&counted != 0:
		return (failure.Also & counted).First(), verdict.NoCause
	case failure.Maybe.Has(verdict.Opaque):
		return failure.Cause, verdict.Opaque
	}
	return failure.Cause, verdict.Timing
}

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
