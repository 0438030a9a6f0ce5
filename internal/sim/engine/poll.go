package engine

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/report"
)

// A poll foretells what a round would decide, from a sample of the users. It only says whether that round is worth its
// cost: no verdict and no decision rests on it. It is the same on every machine.
type poll struct {
	// sample holds resolvers with the Users that they stand for, and a quarter more: a false alarm costs only a round.
	sample []population.Resolver
	users  int64
}

var purposePoll = draw.NewPurpose("poll")

// newPoll takes each resolver with a chance that follows its users, and so all the large ones.
func (j *Job) newPoll(ctx context.Context) (*poll, error) {
	const toBreach, fewest, most = 100, 1 << 10, 1 << 14
	users, err := j.roster.Users()
	if err != nil {
		return nil, err
	}
	size := min(max(toBreach*input.Whole/max(j.plan.Limits.UsersFailingPPB, 1), fewest), most)
	grain, parts := max(users/size, 1), make([][]population.Resolver, j.Shards())
	err = parallel.Each(ctx, j.Shards(), func(number int) error {
		shard, err := j.roster.Shard(number)
		for i := 0; err == nil && i < shard.Len(); i++ {
			own := shard.Users(i)
			if own >= grain || shard.Key(i).For(purposePoll).At(0)/(math.MaxUint64/uint64(grain)) < uint64(own) {
				var r population.Resolver
				shard.Draw(i, &r)
				r.Users = max(own, grain) + max(own, grain)/4
				parts[number] = append(parts[number], r)
			}
		}
		return err
	})
	return &poll{slices.Concat(parts...), users}, err
}

// foretell is judge by the poll. The plan must have limits.
func (r *Rehearsal) foretell(ctx context.Context, task *Task) (_ []report.Phase, err error) {
	j := r.Job
	if r.poll == nil {
		r.poll, err = j.newPoll(ctx)
		if err != nil {
			return nil, err
		}
	}
	scene, err := j.sceneOf(ctx, task)
	if err != nil {
		return nil, err
	}
	threads := make([]*thread, max(r.Threads, 1))
	var taken atomic.Int64
	err = parallel.Each(ctx, len(threads), func(i int) error {
		threads[i] = j.newThread(ctx, task, scene, Options{})
		return threads[i].answer(r.poll, &taken)
	})
	if err != nil {
		return nil, err
	}
	phases := make([]report.Phase, len(threads[0].result.tallies))
	parallel.For(len(phases), func(k int) {
		var sum judge.Tally
		for _, t := range threads {
			sum.Merge(t.result.tallies[k])
		}
		sum.Users = r.poll.users
		phases[k] = j.frames[task.firstPhase+k].Complete(&sum, []string{"sample"})
	})
	return phases, nil
}

// answer judges and counts a poll's resolvers, until all are taken.
func (t *thread) answer(p *poll, taken *atomic.Int64) error {
	t.row = resized(t.row, len(t.task.shares))
	var parts []*judge.GroupTally
	for _, tally := range t.result.tallies {
		parts = append(parts, tally.Group(0))
	}
	for i := int(taken.Add(1)); i <= len(p.sample); i = int(taken.Add(1)) {
		t.drawn = p.sample[i-1]
		if err := t.judge(); err != nil {
			return err
		}
		t.count(parts)
	}
	return nil
}
