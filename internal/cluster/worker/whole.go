package worker

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

// A worker that has a whole run gives itself the orders that a coordinator would, under the same keys. So whoever
// goes on with the run, here or on many workers, finds its tasks done or under way.

// rehearse carries out a Whole. What fails here is left to the coordinator, which may find other workers for it.
func (w *Worker) rehearse(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	w.wholes.Add(1)
	defer w.wholes.Add(-1)
	var answer link.Answer
	began := time.Now()
	meter := link.Meter{Tell: func(fraction float64) {
		attempt.Progress().Report(int(fraction * float64(link.Percent.Len())))
	}}
	job := memory.Job{ID: assign.Inputs, Priority: int(assign.Priority)}
	err := w.memory.Do(ctx, job, 1, func(ctx context.Context, _ int) error {
		return parallel.Catch(func() (err error) {
			answer.Rehearsed, err = w.rehearsed(ctx, assign.Order, &meter)
			return err
		})
	})
	switch {
	case err == nil:
		w.log.Debug("computed a whole run", "run", assign.Claim.Run, "took", time.Since(began))
		w.receive(link.Message{Release: &assign.Inputs})
	case ctx.Err() != nil || errors.Is(err, dispatch.ErrConflict):
		return nil, err
	default:
		w.log.Info("cannot compute a run alone", "run", assign.Claim.Run, "error", err)
	}
	return &answer, nil
}

func (w *Worker) rehearsed(ctx context.Context, order link.Order, meter *link.Meter) (r link.Rehearsed, _ error) {
	job, err := w.jobs.Get(ctx, order.Inputs)
	if err != nil {
		return r, err
	}
	shelf := &farShelf{Worker: w, owner: job.PhaseKey(job.Phases() - 1), unsent: map[engine.Key][]byte{}}
	rehearsal := &engine.Rehearsal{
		Job: job, FirstPhase: order.Whole.FirstPhase, Threads: w.node.Threads, Progress: meter.Advance,
		Shelf: shelf, Abreast: func(sure bool) int { return job.AbreastOn(w.node.Threads, sure) },
		Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			shelf.send(0)
			return w.roundHere(ctx, order, task)
		},
		Play: func(ctx context.Context, play *engine.Play, audience engine.Audience) (*engine.Play, error) {
			shelf.send(0)
			return w.playHere(ctx, order, play, audience)
		},
	}
	phases, shares, err := rehearsal.Run(pausing{ctx, func() bool { return w.computations.outranks(order.Priority) }})
	if err != nil {
		return r, err
	}
	r.Shares = shares
	r.Phases, err = json.Marshal(phases)
	return r, err
}

// roundHere computes all of a task on this worker.
func (w *Worker) roundHere(ctx context.Context, order link.Order, task *engine.Task) (*engine.Result, error) {
	order, err := order.For(task)
	if err != nil {
		return nil, err
	}
	assign := &link.Assign{Order: order, Shards: dispatch.Range(task.Shards())}
	attempt := link.NewAttempt(assign.Shards)
	defer attempt.End()
	answer, err := w.computations.answer(ctx, assign, attempt, w.compute)
	if err != nil {
		return nil, err
	}
	return answer.Result(ctx)
}

// A farShelf is the coordinator's. A play is often told as it stands, so items travel only when a task begins, or
// after longestUnsent.
type farShelf struct {
	*Worker
	// owner is as in a link.Checkpoint.
	owner engine.Key

	mu     sync.Mutex
	unsent map[engine.Key][]byte
	sent   time.Time
}

const longestUnsent = 30 * time.Second

func (s *farShelf) Fetch(ctx context.Context, keys []engine.Key) map[engine.Key][]byte {
	answer, err := s.call(ctx, "", link.Order{Fetch: keys})
	if err != nil {
		return nil
	}
	return answer.Stored
}

func (s *farShelf) Keep(key engine.Key, item []byte) {
	s.mu.Lock()
	s.unsent[key] = item
	s.mu.Unlock()
	s.send(longestUnsent)
}

// send does nothing if it last sent anything within some time.
func (s *farShelf) send(after time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.sent) < after {
		return
	}
	for key, item := range s.unsent {
		s.inputs.current().Send(link.Message{Checkpoint: &link.Checkpoint{Key: key, Owner: s.owner, Data: item}})
	}
	clear(s.unsent)
	s.sent = time.Now()
}
