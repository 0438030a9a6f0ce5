package engine

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/report"
)

// A retrial settles whether load that the first trial lacked could turn a go. That load is of two kinds.
//
//   - Where the check fails, the sites answered a surplus that the census did not foresee. It is added to the demand,
//     and the trial is repeated until the check passes.
//   - Only the first candidate of an opaque resolver adds load. Where another's would overload a site,
//     the trial is repeated with that candidate first. Its check may find a surplus too.
//
// All that is kept of it is whether each phase is still a go, with its load confirmed.
type retrial struct {
	trial
	// open holds the phases that it has yet to settle, as indices of the trial's.
	open []int
	// surpluses counts how often one has been added.
	surpluses int
}

// mostSurpluses bounds the cost of a retrial.
const mostSurpluses = 6

// planRetrials follows the first trial. Other candidates wait until the first one's load is settled.
func (r *Rehearsal) planRetrials(ctx context.Context) error {
	again := &retrial{trial: r.first}
	for k := range r.doubts {
		if r.surplus(k) != nil && r.isGoWithout(k, report.OverCapacity, report.OtherCandidate) {
			again.open = append(again.open, k)
		}
	}
	r.retrials = append(r.retrials, again)
	return r.continueRetrial(ctx, nil)
}

// surplus returns the earliest finding of the check that puts a phase in doubt, or nil.
func (r *Rehearsal) surplus(k int) *report.Unconfirmed {
	return r.first.confirmed(k, ofKind(r.first.findings, report.OverCapacity)).Unconfirmed
}

// planCandidates adds a retrial for each candidate that stands in the way of a go.
func (r *Rehearsal) planCandidates() {
	open := map[int][]int{}
	for k, d := range r.doubts {
		phase := &r.first.phases[k]
		for _, u := range ofKind(d.findings, report.OtherCandidate) {
			if !u.At.Before(phase.From) && u.At.Before(phase.To) && !slices.Contains(open[u.Candidate-1], k) &&
				r.isGoWithout(k, report.OtherCandidate) {
				open[u.Candidate-1] = append(open[u.Candidate-1], k)
			}
		}
	}
	for _, candidate := range slices.Sorted(maps.Keys(open)) {
		other := trial{job: r.first.job, firstPhase: r.first.firstPhase, solved: r.first.solved, candidate: candidate}
		other.begin()
		r.retrials = append(r.retrials, &retrial{trial: other, open: open[candidate]})
	}
}

// isGoWithout reports whether findings of some kinds are all that could keep a phase from being a go.
func (r *Rehearsal) isGoWithout(k int, kinds ...report.UnconfirmedKind) bool {
	return r.first.confirmed(k, without(r.doubts[k].findings, kinds...)).Decision == report.Go
}

func (r *Rehearsal) acceptRetrial(ctx context.Context, result *Result, progress func(share float64)) error {
	t := r.retrials[0]
	if err := t.accept(ctx, result, progress); err != nil || t.next != nil {
		return err
	}
	t.open = slices.DeleteFunc(t.open, func(k int) bool { return r.settle(t, k) })
	return r.continueRetrial(ctx, progress)
}

// continueRetrial follows the verdicts of the first retrial: it begins that again, or ends it.
func (r *Rehearsal) continueRetrial(ctx context.Context, progress func(share float64)) error {
	t := r.retrials[0]
	if len(t.open) > 0 && t.surpluses < mostSurpluses {
		t.surpluses++
		return t.beginAgain(ctx, progress)
	}
	r.retrials = slices.Delete(r.retrials, 0, 1)
	if t.candidate == 0 {
		r.planCandidates()
	}
	return nil
}

// settle drops a phase's doubts that a retrial has cleared. It returns false if that takes a further surplus.
func (r *Rehearsal) settle(t *retrial, k int) (settled bool) {
	d, own := &r.doubts[k], without(t.findings, report.OtherCandidate)
	if d.played {
		own = without(own, allowances...)
	}
	phase := t.confirmed(k, own)
	switch {
	case phase.Decision != report.Go:
		return t.phases[k].Decision != report.Go || phase.Unconfirmed.Kind != report.OverCapacity
	case t.candidate == 0:
		d.findings = slices.Concat(
			without(d.findings, report.OverCapacity, report.OtherCandidate), ofKind(t.findings, report.OtherCandidate))
		d.surplus, d.withSurplus = r.surplus(k), harder(phase.Limit, phase.Stressed)
	default:
		d.findings = slices.DeleteFunc(slices.Clone(d.findings), func(u report.Unconfirmed) bool {
			return u.Candidate == t.candidate+1
		})
	}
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
