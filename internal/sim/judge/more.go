package judge

import (
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// CountedSpans returns the times of those failures and doubts that the limits do not leave out.
func (f *Frame) CountedSpans(failures []verdict.Failure) (spans []keyset.Span) {
	for _, failure := range failures {
		if fails, doubt := f.weigh(failure); f.Counted().Has(fails) || doubt != verdict.NoCause {
			spans = append(spans, failure.Span)
		}
	}
	return spans
}

// BrokenWith returns the limit that a Complete tally breaks if more users are in doubt for some time, and perhaps
// exposed. It returns nil if there is none, and leaves the tally as it is.
func (f *Frame) BrokenWith(t *Tally, spans []keyset.Span, exposed bool, users int64) *report.Limit {
	exposed = exposed && f.LimitsExposure()
	within := func(s keyset.Span) bool { return s.From < f.phase.To && s.To > f.phase.From }
	if !exposed && !slices.ContainsFunc(spans, within) {
		return nil
	}
	worse := Tally{Users: t.Users, resolvers: t.resolvers, usersOffline: t.usersOffline, exposure: t.exposure}
	worse.changes.merge(t.changes)
	worse.AddDoubts(f, spans, users)
	worse.exposure.UsersUnknown += users * count(exposed)
	worse.changes.settle()
	var p report.Phase
	f.judge(&p, &worse)
	f.judgeExposure(&p, &worse)
	if p.Limit.Margin >= 0 {
		return nil
	}
	return p.Limit
}
