package judge

import (
	"cmp"
	"time"

	"halvard.example/rollcall/report"
)

// Confirm holds a complete phase to what the whole run has found of its load, in any order.
// A go that the findings put in doubt becomes undecided. Any other decision stays.
func (f *Frame) Confirm(p *report.Phase, t *Tally, findings []report.Unconfirmed) {
	p.Unconfirmed = earliest(findings, report.OverCapacity, time.Time{}, p.To)
	if p.Decision != report.Go {
		return
	}
	if p.Unconfirmed == nil {
		p.Unconfirmed = earliest(findings, report.OtherCandidate, p.From, p.To)
	}
	lasting := earliest(findings, report.LastingOverload, p.From, p.To)
	if p.Unconfirmed == nil && lasting != nil {
		stressed := f.withMoreOverload(t)
		p.Stressed = stressed.Limit
		if stressed.Decision != report.Go {
			p.Unconfirmed = lasting
		}
	}
	dropping := earliest(findings, report.ThinMargin, p.From, p.To)
	if p.Unconfirmed == nil && dropping != nil {
		if unlucky := f.withChance(p, t); unlucky.Decision != report.Go {
			p.Unconfirmed, p.Stressed = dropping, unlucky.Limit
		}
	}
	p.Unconfirmed = cmp.Or(p.Unconfirmed, earliest(findings, report.PlayedWorse, p.From, p.To))
	if p.Unconfirmed != nil {
		p.Decision = report.Undecided
	}
}

// earliest returns the first finding of a kind whose window overlaps a span, or nil.
func earliest(
	findings []report.Unconfirmed, kind report.UnconfirmedKind, from, to time.Time,
) (first *report.Unconfirmed) {
	for _, u := range findings {
		overlaps := u.At.Before(to) && u.At.Unix()+u.Seconds > from.Unix()
		if u.Kind == kind && overlaps && (first == nil || u.At.Before(first.At)) {
			first = &u
		}
	}
	return first
}

// withMoreOverload judges a phase with HarmFactor times the users that overload fails in each minute.
func (f *Frame) withMoreOverload(t *Tally) report.Phase {
	if t.Users > MaxUsers/report.HarmFactor {
		return report.Phase{Decision: report.Undecided}
	}
	worse := *t
	worse.changes = make(changes, len(t.changes))
	for i := range t.changes {
		sums := sum(nil, &t.changes[i])
		worse.changes[i].changes = sums
		for j, c := range sums {
			if followsOverload(c.cause) {
				sums[j].shift = shift{c.count.times(report.HarmFactor), c.seconds.times(report.HarmFactor)}
			}
		}
	}
	judged := f.empty()
	f.judge(&judged, &worse)
	return judged
}
