package engine

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/report"
)

// A retrial settles whether another candidate's load could turn a go. Only the first candidate of an opaque resolver
// adds load. Where another's would overload a site, the trial is repeated with that candidate first.
// If the check then fails, its surplus is added to the demand, as in a correction.
//
// All that is kept of it is whether each phase is still a go, with its load confirmed.
type retrial struct {
	trial
	// open holds the phases that it has yet to settle, as indices of the trial's.
	open []int
	// surpluses counts how often one has been added.
	surpluses int
}

// planRetrials adds a retrial for each candidate that stands in the way of a go.
func (r *Rehearsal) planRetrials() {
	open := map[int][]int{}
	for k, d := range r.doubts {
		phase := &r.first.phases[k]
		for _, u := range ofKind(d.findings, report.OtherCandidate) {
			if !u.At.Before(phase.From) && u.At.Before(phase.To) && !slices.Contains(open[u.Candidate-1], k) &&
				r.first.confirmed(k, without(d.findings, report.OtherCandidate)).Decision == report.Go {
				open[u.Candidate-1] = append(open[u.Candidate-1], k)
			}
		}
	}
	for _, candidate := range slices.Sorted(maps.Keys(open)) {
		other := trial{job: r.first.job, firstPhase: r.first.firstPhase, solved: r.first.solved, candidate: candidate}
		other.provisional = true
		other.begin()
		r.retrials = append(r.retrials, &retrial{trial: other, open: open[candidate]})
	}
}

func (r *Rehearsal) acceptRetrial(ctx context.Context, result *Result, progress func(share float64)) error {
	t := r.retrials[0]
	if err := t.accept(ctx, result, progress); err != nil || t.next != nil {
		return err
	}
	t.open = slices.DeleteFunc(t.open, func(k int) bool { return r.settle(t, k) })
	if len(t.open) > 0 && t.surpluses < mostSurpluses {
		t.surpluses++
		return t.beginAgain(ctx, t.job.root.End, progress)
	}
	r.retrials = slices.Delete(r.retrials, 0, 1)
	return nil
}

// settle drops a phase's doubts that a retrial has cleared. It returns false if that takes a further surplus.
func (r *Rehearsal) settle(t *retrial, k int) (settled bool) {
	d, own := &r.doubts[k], without(t.findings, report.OtherCandidate)
	if d.played {
		own = without(own, allowances...)
	}
	if phase := t.confirmed(k, own); phase.Decision != report.Go {
		return t.phases[k].Decision != report.Go || phase.Unconfirmed.Kind != report.OverCapacity
	}
	d.findings = slices.DeleteFunc(slices.Clone(d.findings), func(u report.Unconfirmed) bool {
		return u.Candidate == t.candidate+1
	})
	return true
}

func without(findings []report.Unconfirmed, kinds ...report.UnconfirmedKind) []report.Unconfirmed {
	return slices.DeleteFunc(slices.Clone(findings), func(u report.Unconfirmed) bool {
		return slices.Contains(kinds, u.Kind)
	})
}

func ofKind(findings []report.Unconfirmed, kind report.UnconfirmedKind) []report.Unconfirmed {
	return slices.DeleteFunc(slices.Clone(findings), func(u report.Unconfirmed) bool { return u.Kind != kind })
}
