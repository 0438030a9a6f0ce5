package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/report"
)

// Only the first candidate of an opaque resolver adds load. Where the count shows that another's would overload
// a site in a phase that is otherwise a go, a retrial settles whether that matters: the whole rehearsal again,
// with that candidate first. All that is kept of it is whether the phase is still a go.

// planRetrials adds one for each candidate that stands in the way of a go.
func (r *Rehearsal) planRetrials() {
	if r.candidate > 0 {
		return
	}
	var candidates []int
	for _, phase := range r.confirmed(r.ownFindings()) {
		for _, u := range r.findings {
			if u.Kind == report.OtherCandidate && isGoAt(phase, u) {
				candidates = append(candidates, u.Candidate-1)
			}
		}
	}
	slices.Sort(candidates)
	for _, candidate := range slices.Compact(candidates) {
		retrial := &Rehearsal{job: r.job, firstPhase: r.firstPhase, solved: r.solved, candidate: candidate}
		retrial.advance()
		r.retrials = append(r.retrials, retrial)
	}
}

// acceptRetrial takes a result of the first retrial. Once that is over, it drops the findings that it has cleared.
func (r *Rehearsal) acceptRetrial(ctx context.Context, result *Result, progress func(share float64)) error {
	retrial := r.retrials[0]
	if err := retrial.Accept(ctx, result, progress); err != nil || retrial.next != nil {
		return err
	}
	for _, phase := range retrial.confirmed(retrial.ownFindings()) {
		r.findings = slices.DeleteFunc(r.findings, func(u report.Unconfirmed) bool {
			return u.Candidate == retrial.candidate+1 && isGoAt(phase, u)
		})
	}
	r.retrials = slices.Delete(r.retrials, 0, 1)
	return nil
}

// ownFindings returns those about the load that the rehearsal was solved for.
func (r *Rehearsal) ownFindings() []report.Unconfirmed {
	return slices.DeleteFunc(slices.Clone(r.findings), func(u report.Unconfirmed) bool {
		return u.Kind == report.OtherCandidate
	})
}

// isGoAt reports whether a phase is a go, and holds a finding's window.
func isGoAt(phase report.Phase, u report.Unconfirmed) bool {
	return phase.Decision == report.Go && !u.At.Before(phase.From) && u.At.Before(phase.To)
}
