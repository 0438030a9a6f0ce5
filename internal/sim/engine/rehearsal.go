package engine

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/report"
)

// Rehearsal takes a job through the two passes of package overload: the census, and then the verdicts. Then it
// settles which decisions may stand (gate.go). No phase's outcome depends on a later phase, or on which is the first.
type Rehearsal struct {
	job        *Job
	firstPhase int
	// solved is nil before the census, and phases before the verdicts. It holds the reports from firstPhase on.
	solved *solution
	phases []report.Phase
}

// Rehearse starts on the phases from firstPhase to the plan's end.
func (j *Job) Rehearse(firstPhase int) *Rehearsal { return j.Resume(firstPhase, Checkpoint{}) }

// Resume is Rehearse, but leaves out the census if a checkpoint of the same job has solved it.
func (j *Job) Resume(firstPhase int, from Checkpoint) *Rehearsal {
	return &Rehearsal{job: j, firstPhase: firstPhase, solved: from.solved}
}

// Next returns the next round's task, until the outcome is known.
func (r *Rehearsal) Next() (*Task, bool) {
	switch {
	case r.solved == nil:
		return &Task{shards: r.job.Shards()}, true
	case r.phases == nil:
		return &Task{shards: r.job.Shards(), shares: r.solved.Shares, firstPhase: r.firstPhase}, true
	}
	return nil, false
}

// Accept takes the merged result of the task that Next returned, and uses it up. While it solves a census, measures
// shares or plays every query, it tells progress, which may be nil, what share of that it has done, one call at a time.
func (r *Rehearsal) Accept(ctx context.Context, result *Result, progress func(share float64)) error {
	if whole := (Range{To: r.job.Shards()}); whole.To > 0 && !slices.Equal(result.covered, []Range{whole}) {
		return fmt.Errorf("the result covers positions %v, not %v", result.covered, whole)
	}
	if r.solved == nil {
		return r.solve(ctx, &result.load, progress)
	}
	phases := r.judge(result)
	if err := r.gate(ctx, phases, result.tallies, progress); err != nil {
		return err
	}
	r.phases = phases
	return nil
}

func (r *Rehearsal) solve(ctx context.Context, census *overload.Count, progress func(share float64)) error {
	found, err := overload.Solve(ctx, r.job.calendar, census, progress)
	if err != nil {
		return err
	}
	found.Shares, err = r.job.measure(ctx, found, progress)
	if err != nil {
		return err
	}
	phases := r.job.root.Phases
	shares := make([]Shares, len(phases))
	err = memory.Allocate(ctx, found.Shares.Bytes(), func() {
		parallel.For(len(phases), func(i int) { shares[i] = found.Shares.Encode(phases[i].Span) })
	})
	if err != nil {
		return err
	}
	r.solved = &solution{shares, found.Loads, found.Clumping}
	return nil
}

// judge turns the verdicts into reports.
func (r *Rehearsal) judge(verdicts *Result) []report.Phase {
	j := r.job
	phases := make([]report.Phase, len(verdicts.tallies))
	parallel.For(len(phases), func(k int) {
		hashes := make([][32]byte, j.Shards())
		for shard := range hashes {
			hashes[shard] = verdicts.hashes[shard][k]
		}
		phases[k] = j.frames[r.firstPhase+k].Complete(verdicts.tallies[k], j.roster.Groups())
		phases[k].Digest, phases[k].Sites = Digest(hashes), r.solved.Loads[r.firstPhase+k]
	})
	return phases
}

// Outcome returns the report and the shares of each phase from the first. Next must have returned false.
func (r *Rehearsal) Outcome() (phases []report.Phase, shares []Shares) {
	return r.phases, r.solved.Shares[r.firstPhase:]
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
