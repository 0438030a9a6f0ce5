package engine

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

// A poll foretells what a round would decide, from a sample of the users. It only says whether that round is worth its
// cost: no verdict and no decision rests on it. It is the same on every machine.
//
// It takes each resolver with a chance that follows its users, and so all the large ones. Each counts with the users
// that it stands for.
type poll struct {
	// Grain is the fewest users that any stands for.
	Grain int64
	// Wary adds a quarter, for a caller whom a false alarm costs only a round.
	Wary bool
}

var purposePoll = draw.NewPurpose("poll")

func (*poll) String() string { return "poll" }

func (p *poll) do(_ context.Context, t *thread, position int) (any, error) {
	t.row = resized(t.row, len(t.task.shares))
	var parts []*judge.GroupTally
	for _, tally := range t.result.tallies {
		parts = append(parts, tally.Group(0))
	}
	return nil, t.eachShard(position, nil, func(shard *population.Shard) error {
		for i := range shard.Len() {
			own := shard.Users(i)
			if own < p.Grain && shard.Key(i).For(purposePoll).At(0)/(math.MaxUint64/uint64(p.Grain)) >= uint64(own) {
				continue
			}
			shard.Draw(i, &t.drawn)
			t.drawn.Users = max(own, p.Grain)
			if p.Wary {
				t.drawn.Users += t.drawn.Users / 4
			}
			if err := t.judge(); err != nil {
				return err
			}
			t.count(parts)
		}
		return nil
	})
}

// foretell is judge by the poll. The plan must have limits.
func (r *Rehearsal) foretell(ctx context.Context, task *Task) ([]report.Phase, error) {
	const toBreach, fewest, most = 100, 1 << 10, 1 << 14
	j := r.Job
	users, err := j.roster.Users()
	if err != nil {
		return nil, err
	}
	size := min(max(toBreach*input.Whole/max(j.plan.Limits.UsersFailingPPB, 1), fewest), most)
	return r.judgeSome(ctx, task.with(&poll{max(users/size, 1), true}, min(j.Shards(), pollPositions)))
}

const pollPositions = 64

// Poll estimates the limits of a plan that has some, against a root that drops nothing. It works in this process.
// Each resolver with fewer users than a grain has its chance to stand for one. The reports have no right counts of
// resolvers. They may guide a search, but decide nothing.
func (j *Job) Poll(ctx context.Context, grain int64, threads int) ([]report.Phase, error) {
	task := j.provisionalTask(j.NewTask(nil, 0).shares, load.Lottery{})
	r := j.rehearsal(Options{Threads: threads})
	return r.judgeSome(ctx, task.with(&poll{Grain: grain}, min(j.Shards(), pollPositions)))
}

// judgeSome returns the reports for a task that counts only some resolvers, as if all the others validated.
func (r *Rehearsal) judgeSome(ctx context.Context, task *Task) ([]report.Phase, error) {
	users, err := r.Job.roster.Users()
	if err != nil {
		return nil, err
	}
	result, err := r.round(ctx, task)
	if err != nil {
		return nil, err
	}
	for _, tally := range result.tallies {
		tally.Users = users
	}
	return r.Job.complete(task, result), nil
}

// rulesOutGo reports whether the run can be no go, by the phases of a provisional task. More play is never wrong, so
// the poll's word is enough for that. Only simulated resolvers end it, but those need not be all: others only add harm.
func (r *Rehearsal) rulesOutGo(ctx context.Context, task *Task) (bool, error) {
	isBroken := func(p report.Phase) bool { return p.Limit.Margin < 0 }
	rulesOut := func(p report.Phase) bool { return isBroken(p) || task.lottery.Number == 0 && p.Decision != report.Go }
	phases, err := r.foretell(ctx, task)
	if err != nil || !slices.ContainsFunc(phases, rulesOut) {
		return false, err
	}
	some := *task
	for _, p := range phases {
		const ample = 2 // The poll counts a quarter more, and a part of the shards may have less than its due.
		if l := p.Limit; isBroken(p) {
			enough := ample * float64(l.Allowed()) / float64(max(l.UsersFailing+l.UsersUnknown, 1))
			some.shards = min(some.shards, 1+int(min(enough, 1)*float64(task.shards)))
		}
	}
	if 2*some.shards <= task.shards {
		phases, err = r.judgeSome(ctx, &some)
		if err != nil || slices.ContainsFunc(phases, isBroken) {
			return true, err
		}
	}
	phases, err = r.judge(ctx, task)
	return slices.ContainsFunc(phases, rulesOut), err
}
