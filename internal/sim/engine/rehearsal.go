package engine

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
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
	// Threads is how many count and play in this process.
	Threads int
	// From may hold what an earlier rehearsal of the job has solved. Solved is given what this one has, and may be nil.
	From   Checkpoint
	Solved func(Checkpoint)
	// Progress is told of each stage as it begins, and of the share of it that this process has done. It may be nil.
	Progress func(stage Stage, share float64)

	stage Stage
}

// Run returns the report and the shares of each phase from the first.
func (r *Rehearsal) Run(ctx context.Context) ([]report.Phase, []Shares, error) {
	solved := r.From.solved
	if solved == nil {
		solved = new(solution)
		if err := r.solve(ctx, solved); err != nil {
			return nil, nil, err
		}
		if r.Solved != nil {
			r.Solved(Checkpoint{solved})
		}
	}
	r.enter(Judging)
	task := r.Job.NewTask(solved.Shares, r.FirstPhase)
	confirms := r.Job.plan.Limits != nil && slices.Contains(solved.Census.ShortOfMost, true)
	if confirms { // How far a lottery goes depends on the earlier decisions.
		task.firstPhase = 0
	}
	phases, err := r.judge(ctx, task)
	if err != nil {
		return nil, nil, err
	}
	for i := range phases {
		solved.describe(&phases[i], task.firstPhase+i, r.Job.schedule)
	}
	if confirms {
		if err := r.confirm(ctx, solved, phases); err != nil {
			return nil, nil, err
		}
	}
	return phases[r.FirstPhase-task.firstPhase:], solved.Shares[r.FirstPhase:], nil
}

func (r *Rehearsal) solve(ctx context.Context, s *solution) (err error) {
	r.enter(Counting)
	s.Census, err = play.Count(ctx, r.playStage(), r.Job.budget == PlayAll, r.reaching(r.Job.root.Origin, r.Job.root.End))
	if err != nil {
		return err
	}
	if slices.Contains(s.Census.Short, true) {
		r.enter(Playing)
	}
	s.held, err = r.hold(ctx, load.Lottery{}, s.Census.Short, func(phases []report.Phase) bool {
		return !slices.ContainsFunc(phases, func(p report.Phase) bool { return p.Decision != report.Go })
	})
	return err
}

func (r *Rehearsal) playStage() play.Stage {
	j := r.Job
	return play.Stage{Root: j.root, Schedule: j.schedule, Roster: j.roster, Threads: r.Threads, Room: memory.Budget() / 3}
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

// reaching returns what tells of the progress through some seconds.
func (r *Rehearsal) reaching(from, to int64) func(second int64) {
	return func(second int64) { r.tell(float64(second-from) / float64(max(to-from, 1))) }
}

// judge has a task computed, and returns the reports from its first phase on.
func (r *Rehearsal) judge(ctx context.Context, task *Task) ([]report.Phase, error) {
	j := r.Job
	result, err := r.Round(ctx, task)
	if err != nil {
		return nil, err
	}
	if whole := task.Shards(); whole.To > 0 && !slices.Equal(result.covered, []Range{whole}) {
		return nil, fmt.Errorf("the result covers positions %v, not %v", result.covered, whole)
	}
	phases := make([]report.Phase, len(result.tallies))
	parallel.For(len(phases), func(k int) {
		phases[k] = j.frames[task.firstPhase+k].Complete(result.tallies[k], j.roster.Groups())
		if task.provisional {
			return
		}
		hashes := make([][32]byte, j.Shards())
		for shard := range hashes {
			hashes[shard] = result.hashes[shard][k]
		}
		phases[k].Digest = Digest(hashes)
	})
	return phases, nil
}

// Run computes a whole rehearsal in this process.
func (j *Job) Run(ctx context.Context, options Options) ([]report.Phase, []Shares, error) {
	r := Rehearsal{Job: j, Threads: options.Threads, Round: func(ctx context.Context, task *Task) (*Result, error) {
		return j.Compute(ctx, task, task.Shards(), options)
	}}
	return r.Run(ctx)
}
