package engine

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Unloaded judges the job as if the root dropped nothing. That takes one pass. The reports have no digests or sites.
func (j *Job) Unloaded(ctx context.Context, options Options) ([]report.Phase, error) {
	task := j.NewTask(nil, 0)
	task.kind = forDecisions
	result, err := j.Compute(ctx, task, task.Shards(), options)
	if err != nil {
		return nil, err
	}
	return j.reports(task, result), nil
}

// UsersHarmed bounds those who fare worse in the job than in another of the same plan and seed, if the root drops
// nothing. It simulates only the resolvers whose facts differ, and their clients.
func (j *Job) UsersHarmed(ctx context.Context, than *Job, options Options) (harmed int64, _ error) {
	delta := population.NewDelta(than.roster, j.roster)
	if delta == nil || j.roster.Len() != than.roster.Len() {
		return j.Users()
	}
	var replays [2]*replay
	for i, job := range []*Job{than, j} {
		var err error
		replays[i], err = job.newReplay(ctx, job.NewTask(nil, 0), options)
		if err != nil {
			return 0, err
		}
	}
	const unbounded = 1 << 32
	var mutex sync.Mutex
	users := map[int]int64{}
	err := delta.Each(ctx, unbounded, func(before, after *population.Shard) error {
		_, err := replays[0].take(before)
		if err == nil {
			_, err = replays[1].take(after)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range after.Len() {
			users[after.Index(i)] = after.Users(i)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	replays[0].finish()
	replays[1].finish()
	stolen := j.Timeline().Phases[j.Phases()-1].Stolen
	noWorse := func(was, is verdict.Record) bool {
		return was == is || is.Verdict == verdict.Validates && is.Trusts&stolen == 0
	}
	for i, row := range replays[1].rows {
		if !slices.EqualFunc(replays[0].rows[i].records, row.records, noWorse) {
			harmed += users[row.index]
		}
	}
	return harmed, nil
}
