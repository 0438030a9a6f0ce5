package worker

import (
	"cmp"
	"context"
	"errors"
	"time"
	"weak"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

func (w *Worker) do(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	if assign.Collect != nil {
		return &link.Answer{Blocks: w.blocks.Read(*assign.Collect)}, nil
	}
	if assign.Discard != nil {
		for _, key := range assign.Discard {
			w.blocks.Remove(key)
		}
		return &link.Answer{}, nil
	}
	w.engage(&assign.Order)
	if assign.Whole != nil {
		return w.rehearse(ctx, assign, attempt)
	}
	if assign.Keep && !assign.Presumed { // A lost leader may have presumed the same task.
		defer w.keepPresumed(assign.Key)
	}
	return w.computations.answer(ctx, assign, attempt, w.compute)
}

func (w *Worker) answerCall(ctx context.Context, call *link.Call) (*link.Answer, error) {
	switch {
	case call.Brief != nil:
		report, err := w.brief(ctx, call.Order)
		return &link.Answer{Report: report}, err
	case call.Cue != nil:
		return w.answerCue(ctx, call.Order)
	case call.Dismiss != 0:
		w.seats.bar(call.Dismiss)
		w.dismiss(call.Dismiss)
	}
	w.seats.renew(call.Renew)
	return &link.Answer{}, nil
}

func (w *Worker) engage(order *link.Order) {
	w.engaged.Store(true)
	for _, blob := range order.Blobs {
		w.inputs.add(blob)
	}
}

// compute turns a panic or a lack of memory into the error of this one computation.
func (w *Worker) compute(ctx context.Context, c *computation) (answer link.Answer, err error) {
	// The turn comes first, or it could wait for less urgent work that this has paused.
	if w.turns != nil {
		release, err := w.turns.Take(ctx)
		if err != nil {
			return answer, err
		}
		w.inTurn.Add(1)
		defer func() { go w.endTurn(release) }()
	}
	for again := true; again; {
		began := c.job.now()
		answer, err = w.withinBudget(ctx, c, began)
		again = errors.Is(err, memory.ErrTooLarge) && began.portions < w.portions.most()
		if again {
			c.job.grow(min(2*began.portions, w.portions.most()))
		}
	}
	if panicked, ok := errors.AsType[*parallel.Panic](err); ok {
		w.log.Error("a computation panicked", "error", err, "stack", string(panicked.Stack))
	} else if err != nil && ctx.Err() == nil {
		w.log.Warn("cannot compute shards", "from", c.Shards.From, "to", c.Shards.To, "error", err)
	}
	return answer, err
}

// endTurn first makes room for the worker whose turn is next.
func (w *Worker) endTurn(release func()) {
	defer release()
	if w.inTurn.Add(-1) == 0 && w.resting > 0 {
		memory.Settle(w.resting, w.computations.forgetAll)
	}
}

func (w *Worker) carryOut(ctx context.Context, t *try) error {
	job, err := w.prepare(ctx, t.computation)
	switch {
	case err != nil:
		return err
	case t.Task != nil:
		return w.round(ctx, job, t)
	case t.Rebuild != nil:
		return w.rebuild(ctx, job, t)
	default:
		return errors.New("the coordinator gave an empty order")
	}
}

func (w *Worker) prepare(ctx context.Context, c *computation) (*engine.Job, error) {
	if job := c.job.inUse(); job != nil {
		return job, nil
	}
	job, err := w.jobs.Get(ctx, c.Inputs)
	c.job.prepared.Store(new(weak.Make(job)))
	return job, err
}

// round computes a range at once or, if memory is short, in pieces whose sums are far smaller once they are encoded.
func (w *Worker) round(ctx context.Context, job *engine.Job, t *try) error {
	const pieces = 16
	for {
		piece := t.progress.Shards()
		piece.From += t.shards
		if t.first.Results != nil && !t.progress.Begin(piece.From) {
			return nil
		}
		if t.short {
			piece.To = min(piece.From+max(cmp.Or(t.mostAtOnce, t.Shards.Len()/pieces), t.threads), piece.To)
		}
		encoded, err := w.piece(ctx, job, t, piece)
		if err != nil {
			return err
		}
		shards := min(piece.To, t.progress.Shards().To) - piece.From
		t.first.Results = append(t.first.Results, encoded)
		t.finishPiece(ctx, shards)
		w.shards.WithLabelValues("round").Add(float64(shards))
	}
}

func (w *Worker) piece(ctx context.Context, job *engine.Job, t *try, shards dispatch.Range) ([]byte, error) {
	options := engine.Options{Threads: t.job.way.leftOf(t.threads)}
	options.Begin = func(position int) bool {
		granted := t.progress.Begin(position)
		if granted && position > shards.From {
			t.reached.Store(int64(position - shards.From))
			t.canShed(ctx)
		}
		return granted
	}
	options.Yield = func() {
		if w.listen != nil && t.Priority == dispatch.Foreground {
			w.listen()
		}
		t.job.yield(ctx)
	}
	if t.Keep {
		options.Keep = func(key engine.Key, shard int, block []byte) { w.blocks.Put(key, shard, block) }
	}
	if t.Keep && t.Presumed {
		options.Keep = t.presumed.add
	}
	began := time.Now()
	result, err := job.Compute(ctx, t.Task.Task, engine.Range(shards), options)
	if err != nil {
		return nil, err
	}
	computed := time.Now()
	if t.job.way.crews.Load() == 0 {
		pace := link.Pace{Instance: w.node.Instance, Shards: result.Positions(), Took: computed.Sub(began)}
		t.first.Paces = append(t.first.Paces, pace)
	}
	encoded, err := result.MarshalBinary()
	w.log.Debug("computed a range", "task", t.Task.String(), "shards", result.Positions(),
		"took", time.Since(began), "encoding", time.Since(computed), "bytes", len(encoded))
	return encoded, err
}
