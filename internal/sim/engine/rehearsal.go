package engine

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Stage is a part of a rehearsal, in the words that a user is shown.
type Stage string

// They come in this order. Playing is left out if no site is short, and Confirming unless a go follows a shortage.
const (
	Counting   Stage = "counting the load"
	Playing    Stage = "playing the overload"
	Judging    Stage = "computing verdicts"
	Confirming Stage = "holding further lotteries"
)

// A Rehearsal takes a job to its reports. A census says whether any site is short. If one is, a play finds the shares.
// A round of verdicts against those gives the records, and further lotteries test each go (confirm.go).
// No phase's outcome depends on a later phase, or on which is the first.
type Rehearsal struct {
	Job *Job
	// FirstPhase is the first whose outcome is wanted.
	FirstPhase int
	// Round returns the merged result of a task.
	Round func(context.Context, *Task) (*Result, error)
	// Cast returns the troupes for a play. If it is nil, so many Threads play in this process.
	Cast    func(Casting) Company
	Threads int
	// Cramped has its plays do without all the memory that only makes them quicker.
	Cramped bool
	// From may hold what an earlier rehearsal of the job has solved. Solved is given what this one has, and may be nil.
	From   Checkpoint
	Solved func(Checkpoint)
	// SaveDue and InterimDue are often asked during the play whether it is time to call Solved or Interim.
	// PollDue is asked whether to look for a no-go, which is cheap, and calls Interim only if one is likely.
	// Any may be nil.
	SaveDue, InterimDue, PollDue func() bool
	Interim                      func(Interim)
	// Progress is told of each stage as it begins, and of the share of it that this process has done. It may be nil.
	Progress func(stage Stage, share float64)

	stage Stage
	told  told
	// poll is nil until it is needed.
	poll *poll
}

// Run returns the report and the shares of each phase from the first.
func (r *Rehearsal) Run(ctx context.Context) ([]report.Phase, []Shares, error) {
	solved, err := r.solve(ctx)
	if err != nil {
		return nil, nil, err
	}
	r.enter(Judging)
	task := r.Job.NewTask(solved.Shares, r.FirstPhase)
	confirms := r.Job.plan.Limits != nil && slices.Contains(solved.shortOfMost(), true)
	if confirms { // How far a lottery goes depends on the earlier decisions.
		task.firstPhase = 0
	}
	result, err := r.round(ctx, task)
	if err != nil {
		return nil, nil, err
	}
	phases := r.Job.reports(task, result)
	for i := range phases {
		solved.describe(&phases[i], task.firstPhase+i, r.Job.schedule)
	}
	if confirms {
		r.tellNoGo(phases[r.FirstPhase:])
		if err := r.confirm(ctx, solved, phases); err != nil {
			return nil, nil, err
		}
	}
	if err := r.Job.tryOtherHours(ctx, solved, task.firstPhase, phases, result.tallies); err != nil {
		return nil, nil, err
	}
	return phases[r.FirstPhase-task.firstPhase:], solved.Shares[r.FirstPhase:], nil
}

// solve goes on from the checkpoint.
func (r *Rehearsal) solve(ctx context.Context) (_ *solution, err error) {
	s := &solution{held: r.Job.unheld(r.Job.Phases())}
	switch from := r.From.solved; {
	case from == nil:
		r.enter(Counting)
		s.Census, err = r.survey(ctx)
		if err != nil {
			return nil, err
		}
	case from.Midway == nil:
		return from, nil
	default:
		*s = *from
	}
	if slices.Min(s.Census.ShortFrom) != keyset.Never {
		r.enter(Playing)
	}
	h := holding{Rehearsal: r, shortFrom: s.Census.ShortFrom, terms: s.Census.Terms}
	h.mayGo = func(phases []report.Phase) bool {
		return !slices.ContainsFunc(phases, func(p report.Phase) bool { return p.Decision != report.Go })
	}
	r.told = told{sealsFrom: r.FirstPhase + 1}
	h.between = func(h *holding) error { return r.pause(ctx, s, h) }
	s.held, err = h.run(ctx, s.held)
	if err == nil {
		err = r.gauge(ctx, s)
	}
	if err == nil && r.Solved != nil {
		r.Solved(Checkpoint{s})
	}
	return s, err
}

func (r *Rehearsal) enter(stage Stage) {
	r.stage = stage
	r.tell(0)
}

func (r *Rehearsal) tell(share float64) {
	if r.Progress != nil {
		r.Progress(r.stage, share)
	}
}

func (r *Rehearsal) round(ctx context.Context, task *Task) (*Result, error) {
	result, err := r.Round(ctx, task)
	if whole := task.Shards(); err == nil && whole.To > 0 && !slices.Equal(result.covered, []Range{whole}) {
		return nil, fmt.Errorf("the result covers positions %v, not %v", result.covered, whole)
	}
	return result, err
}

// judge has a task computed, and returns the reports from its first phase on.
func (r *Rehearsal) judge(ctx context.Context, task *Task) ([]report.Phase, error) {
	result, err := r.round(ctx, task)
	if err != nil {
		return nil, err
	}
	return r.Job.reports(task, result), nil
}

func (j *Job) reports(task *Task, result *Result) []report.Phase {
	phases := make([]report.Phase, len(result.tallies))
	parallel.For(len(phases), func(k int) {
		phases[k] = j.frames[task.firstPhase+k].Complete(result.tallies[k], j.roster.Groups())
		if task.kind == forDecisions {
			return
		}
		hashes := make([][32]byte, j.Shards())
		for shard := range hashes {
			hashes[shard] = result.hashes[shard][k]
		}
		phases[k].Digest = Digest(hashes)
	})
	return phases
}

// Run computes a whole rehearsal in this process.
func (j *Job) Run(ctx context.Context, options Options) ([]report.Phase, []Shares, error) {
	return j.rehearsal(options).Run(ctx)
}

func (j *Job) rehearsal(options Options) *Rehearsal {
	return &Rehearsal{Job: j, Threads: options.Threads, Round: func(ctx context.Context, task *Task) (*Result, error) {
		return j.Compute(ctx, task, task.Shards(), options)
	}}
}
