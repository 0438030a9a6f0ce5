package engine

import (
	"context"
	"maps"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/report"
)

// Rehearsal takes a job through a trial, which gives its records, and then through whatever it takes to settle
// whether each go may stand. No phase's outcome depends on a later phase, or on which is the first.
type Rehearsal struct {
	first trial
	// correction is set while one is under way, and corrected once the first trial has taken its shares.
	correction *correction
	corrected  bool
	// doubts is indexed like the first trial's phases, once it has any.
	doubts []doubts
	// retrials holds those that are still to be done.
	retrials []*retrial
}

// doubts is what stands between one phase's records and its decision.
type doubts struct {
	findings []report.Unconfirmed
	// played is set if it is a go when every query is played.
	played bool
}

// Rehearse starts on the phases from firstPhase to the plan's end.
func (j *Job) Rehearse(firstPhase int) *Rehearsal { return j.Resume(firstPhase, Checkpoint{}) }

// Resume is Rehearse, but leaves out each census that a checkpoint of the same job has solved.
func (j *Job) Resume(firstPhase int, from Checkpoint) *Rehearsal {
	r := &Rehearsal{first: trial{job: j, firstPhase: firstPhase, solved: map[int]solution{}}}
	maps.Copy(r.first.solved, from.byCandidate)
	r.first.begin()
	return r
}

// Next returns the next round's task, until the outcome is known.
func (r *Rehearsal) Next() (*Task, bool) {
	switch {
	case r.correction != nil:
		return r.correction.next, true
	case len(r.retrials) > 0:
		return r.retrials[0].next, true
	}
	return r.first.next, r.first.next != nil
}

// Accept takes the merged result of the task that Next returned, and uses it up.
// While it solves a census or checks the load, it tells progress, which may be nil, what share of that it has done.
func (r *Rehearsal) Accept(ctx context.Context, result *Result, progress func(share float64)) error {
	switch {
	case r.correction != nil:
		if err := r.correction.accept(ctx, result, progress); err != nil {
			return err
		}
		return r.correct(ctx, progress)
	case len(r.retrials) > 0:
		return r.acceptRetrial(ctx, result, progress)
	}
	if err := r.first.accept(ctx, result, progress); err != nil || r.first.next != nil {
		return err
	}
	if !r.corrected {
		r.correction = newCorrection(&r.first)
	}
	if r.correction != nil {
		return r.correct(ctx, progress)
	}
	return r.doubt(ctx)
}

// correct takes the correction a step further. If it ends with new shares, the run's verdicts are computed under them.
func (r *Rehearsal) correct(ctx context.Context, progress func(share float64)) error {
	c := r.correction
	if err := c.advance(ctx, progress); err != nil || c.next != nil {
		return err
	}
	r.correction = nil
	if c.passed == nil {
		return r.doubt(ctx)
	}
	r.corrected = true
	r.first.follow(*c.passed)
	return nil
}

// doubt begins to settle whether each go may stand, once the records are final.
func (r *Rehearsal) doubt(ctx context.Context) error {
	for range r.first.phases {
		r.doubts = append(r.doubts, doubts{findings: r.first.findings})
	}
	if err := r.playIfSmall(ctx); err != nil {
		return err
	}
	r.planRetrials()
	return nil
}

// Outcome returns the report and the shares of each phase from the first. Next must have returned false.
func (r *Rehearsal) Outcome() (phases []report.Phase, shares []Shares) {
	phases = make([]report.Phase, len(r.doubts))
	parallel.For(len(phases), func(k int) { phases[k] = r.first.confirmed(k, r.doubts[k].findings) })
	return phases, r.first.solution.Shares[r.first.firstPhase:]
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
