package engine

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/report"
)

// Rehearsal takes a job through the two passes of package overload: the census, and then the verdicts.
type Rehearsal struct {
	job        *Job
	firstPhase int
	next       *Task
	cutoffs    []Cutoffs
	solution   overload.Solution
	verdicts   *Result
	// phases holds the reports from firstPhase on, once there are verdicts.
	phases []report.Phase

	// candidate is zero, unless the rehearsal is a retrial. Then retrials is empty.
	candidate int
	// retrials holds those that are still to be done.
	retrials []*Rehearsal
}

// Rehearse starts on the phases from firstPhase to the plan's end.
func (j *Job) Rehearse(firstPhase int) *Rehearsal {
	return &Rehearsal{job: j, firstPhase: firstPhase, next: &Task{shards: j.Shards()}}
}

// Next returns the next round's task, until the outcome is known.
func (r *Rehearsal) Next() (*Task, bool) {
	if len(r.retrials) > 0 {
		return r.retrials[0].Next()
	}
	return r.next, r.next != nil
}

// Progress returns a rough share of the work done, from 0 to 1, given the share of the next task. It never falls.
func (r *Rehearsal) Progress(ofNext float64) float64 {
	const census = 0.3
	switch {
	case r.next == nil:
		return 1
	case r.next.isCensus():
		return census * ofNext
	}
	return census + (1-census)*ofNext
}

// Accept takes the merged result of the task that Next returned, and uses it up.
func (r *Rehearsal) Accept(ctx context.Context, result *Result) error {
	if len(r.retrials) > 0 {
		return r.acceptRetrial(ctx, result)
	}
	j := r.job
	if whole := r.next.Shards(); whole.To > 0 && !slices.Equal(result.covered, []Range{whole}) {
		return fmt.Errorf("the result covers positions %v, not %v", result.covered, whole)
	}
	if !r.next.isCensus() {
		found, err := overload.Check(ctx, j.calendar, r.solution.Shares, &result.load)
		if err != nil {
			return err
		}
		r.solution.Unconfirmed = append(r.solution.Unconfirmed, found...)
		r.verdicts, r.next = result, nil
		r.judge()
		r.planRetrials()
		return nil
	}
	var err error
	if r.solution, err = overload.Solve(ctx, j.calendar, &result.load, nil); err != nil {
		return err
	}
	for _, phase := range j.root.Phases {
		r.cutoffs = append(r.cutoffs, r.solution.Shares.Encode(phase.Span))
	}
	r.next = &Task{shards: j.Shards(), cutoffs: r.cutoffs, firstPhase: r.firstPhase, candidate: r.candidate}
	return nil
}

// judge turns the verdicts into reports, whose load has yet to be confirmed.
func (r *Rehearsal) judge() {
	j := r.job
	r.phases = make([]report.Phase, len(r.verdicts.tallies))
	parallel.For(len(r.phases), func(k int) {
		hashes := make([][32]byte, j.Shards())
		for shard := range hashes {
			hashes[shard] = r.verdicts.hashes[shard][k]
		}
		r.phases[k] = j.frames[r.firstPhase+k].Complete(r.verdicts.tallies[k], j.roster.Groups())
		r.phases[k].Digest, r.phases[k].Sites = Digest(hashes), r.solution.Loads[r.firstPhase+k]
	})
}

// confirmed returns the reports, held to some findings of their load.
func (r *Rehearsal) confirmed(findings []report.Unconfirmed) []report.Phase {
	phases := slices.Clone(r.phases)
	parallel.For(len(phases), func(k int) {
		r.job.frames[r.firstPhase+k].Confirm(&phases[k], r.verdicts.tallies[k], findings)
	})
	return phases
}

// Outcome returns the report and the cut-offs of each phase from the first. Next must have returned false.
func (r *Rehearsal) Outcome() (phases []report.Phase, cutoffs []Cutoffs) {
	return r.confirmed(r.solution.Unconfirmed), r.cutoffs[r.firstPhase:]
}

// Run computes a whole rehearsal in this process.
func (j *Job) Run(ctx context.Context, options Options) ([]report.Phase, []Cutoffs, error) {
	rehearsal := j.Rehearse(0)
	for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
		result, err := j.Compute(ctx, task, task.Shards(), options)
		if err != nil {
			return nil, nil, err
		}
		if err := rehearsal.Accept(ctx, result); err != nil {
			return nil, nil, err
		}
	}
	phases, cutoffs := rehearsal.Outcome()
	return phases, cutoffs, nil
}
