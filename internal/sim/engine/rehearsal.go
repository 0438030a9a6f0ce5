package engine

import (
	"context"
	"fmt"
	"maps"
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
	// solved is by candidate, and is shared with the retrials.
	solved map[int]solution
	// findings holds the solver's, and then those of the check.
	findings []report.Unconfirmed
	verdicts *Result
	// phases holds the reports from firstPhase on, once there are verdicts.
	phases []report.Phase

	// candidate is zero, unless the rehearsal is a retrial. Then retrials is empty.
	candidate int
	// retrials holds those that are still to be done.
	retrials []*Rehearsal
}

// Rehearse starts on the phases from firstPhase to the plan's end.
func (j *Job) Rehearse(firstPhase int) *Rehearsal { return j.Resume(firstPhase, Checkpoint{}) }

// Resume is Rehearse, but leaves out each census that a checkpoint of the same job has solved.
func (j *Job) Resume(firstPhase int, from Checkpoint) *Rehearsal {
	r := &Rehearsal{job: j, firstPhase: firstPhase, solved: map[int]solution{}}
	maps.Copy(r.solved, from.byCandidate)
	r.advance()
	return r
}

// advance sets the next task: the verdicts if the load is solved, and otherwise the census.
func (r *Rehearsal) advance() {
	r.next = &Task{shards: r.job.Shards(), candidate: r.candidate}
	if s, solved := r.solved[r.candidate]; solved {
		r.next.shares, r.next.firstPhase = s.Shares, r.firstPhase
		r.findings = slices.Clone(s.Unconfirmed)
	}
}

// Next returns the next round's task, until the outcome is known.
func (r *Rehearsal) Next() (*Task, bool) {
	if len(r.retrials) > 0 {
		return r.retrials[0].Next()
	}
	return r.next, r.next != nil
}

// Accept takes the merged result of the task that Next returned, and uses it up.
// While it solves a census or checks the load, it tells progress, which may be nil, what share of that it has done.
func (r *Rehearsal) Accept(ctx context.Context, result *Result, progress func(share float64)) error {
	if len(r.retrials) > 0 {
		return r.acceptRetrial(ctx, result, progress)
	}
	if whole := r.next.Shards(); whole.To > 0 && !slices.Equal(result.covered, []Range{whole}) {
		return fmt.Errorf("the result covers positions %v, not %v", result.covered, whole)
	}
	if r.next.IsCensus() {
		return r.acceptCensus(ctx, result, progress)
	}
	return r.acceptVerdicts(ctx, result, progress)
}

func (r *Rehearsal) acceptCensus(ctx context.Context, result *Result, progress func(share float64)) error {
	found, err := overload.Solve(ctx, r.job.calendar, &result.load, progress)
	if err != nil {
		return err
	}
	phases := r.job.root.Phases
	shares := make([]Shares, len(phases))
	parallel.For(len(phases), func(i int) { shares[i] = found.Shares.Encode(phases[i].Span) })
	r.solved[r.candidate] = solution{shares, found.Loads, found.Unconfirmed}
	r.advance()
	return nil
}

// acceptVerdicts checks the load while it completes the reports.
func (r *Rehearsal) acceptVerdicts(ctx context.Context, result *Result, progress func(share float64)) error {
	r.verdicts = result
	steps := []func() error{
		func() error { return r.check(ctx, progress) },
		func() error { r.judge(); return nil },
	}
	if err := parallel.Try(len(steps), func(i int) error { return steps[i]() }); err != nil {
		return err
	}
	if err := r.playIfSmall(ctx); err != nil {
		return err
	}
	r.next = nil
	r.planRetrials()
	return nil
}

// check holds what was served to the shares that the verdicts were computed under.
func (r *Rehearsal) check(ctx context.Context, progress func(share float64)) error {
	shares, err := overload.Decode(r.job.root.Timeline, r.next.shares...)
	if err != nil {
		return err
	}
	found, err := overload.Check(ctx, r.job.calendar, shares, &r.verdicts.load, progress)
	r.findings = append(r.findings, found...)
	return err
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
		r.phases[k].Digest, r.phases[k].Sites = Digest(hashes), r.solved[r.candidate].Loads[r.firstPhase+k]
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

// Outcome returns the report and the shares of each phase from the first. Next must have returned false.
func (r *Rehearsal) Outcome() (phases []report.Phase, shares []Shares) {
	return r.confirmed(r.findings), r.solved[r.candidate].Shares[r.firstPhase:]
}

// Run computes a whole rehearsal in this process.
func (j *Job) Run(ctx context.Context, options Options) ([]report.Phase, []Shares, error) {
	rehearsal := j.Rehearse(0)
	for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
		result, err := j.Compute(ctx, task, task.Shards(), options)
		if err != nil {
			return nil, nil, err
		}
		if err := rehearsal.Accept(ctx, result, nil); err != nil {
			return nil, nil, err
		}
	}
	phases, shares := rehearsal.Outcome()
	return phases, shares, nil
}
