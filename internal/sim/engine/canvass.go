package engine

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// A canvass is an errand that adds something up over everybody. It has the positions of a census, so all workers have
// a part in it, and have their chunks already. Each thread answers once for all that it has taken.
type canvass interface {
	errand
	// begin returns a thread's answer, and what adds a shard to that.
	begin(ctx context.Context, t *thread) (answer any, add func(*population.Shard) error, _ error)
}

// canvassing is a thread's part in one. Its answer stands at the first of its positions.
type canvassing struct {
	answer any
	add    func(*population.Shard) error
	first  int
}

// canvass does one position.
func (t *thread) canvass(ctx context.Context, c canvass, position int) error {
	shard, err := t.job.roster.Shard(t.job.shardAt(position))
	own := &t.canvassing
	if err == nil && own.add == nil {
		own.first = position
		own.answer, own.add, err = c.begin(ctx, t)
	}
	if err != nil {
		return err
	}
	return own.add(shard)
}

// answerCanvass is for a thread that has done its last position.
func (t *thread) answerCanvass() (err error) {
	if own := &t.canvassing; own.add != nil {
		t.result.sheets[own.first], err = pack(own.answer)
	}
	return err
}

// askAll returns the answers to a canvass against the shares of a task, in no order.
func askAll[Answer any](ctx context.Context, r *Rehearsal, against *Task, c canvass) ([]Answer, error) {
	result, err := r.round(ctx, against.with(c, r.Job.Shards()))
	if err != nil {
		return nil, err
	}
	return allAnswersIn[Answer](result)
}

func allAnswersIn[Answer any](result *Result) ([]Answer, error) {
	sheets := slices.Collect(maps.Values(result.sheets))
	answers := make([]Answer, len(sheets))
	return answers, parallel.Try(len(answers), func(i int) error { return unpack(sheets[i], &answers[i]) })
}
