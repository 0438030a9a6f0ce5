package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

const (
	// orphanLife is how long a computation goes on when nobody is asking for it. It outlasts a change of leader.
	orphanLife = 3 * time.Second
	// linger keeps less urgent work out of the gaps between a rehearsal's rounds.
	linger = 50 * time.Millisecond
	// jobExpiry ends a job whose coordinator could not release it.
	jobExpiry = 5 * time.Minute
)

// orphaned is the priority of a computation that nobody is asking for.
const orphaned = dispatch.Unattended + 1

// computations holds all that a worker computes, running and finished. They belong to the worker and not
// to a link, so a new coordinator that asks for the same range of the same task finds it there.
type computations struct {
	// forget drops what else the worker keeps for some inputs.
	forget func(journal.Inputs)
	// urgent is what shareTime last returned.
	urgent atomic.Pointer[dispatch.Priority]

	mu   sync.Mutex
	all  []*computation // oldest first
	jobs map[journal.Inputs]*job
}

// A job is what the computations for the same inputs share. They pause
// together, since one may be holding a lock for which another is waiting.
type job struct {
	paused atomic.Bool
	// contested is set once another operator has had a job at work beside this one.
	contested atomic.Bool
	expiry    *time.Timer
	way       rightOfWay
	*appetite
	// prepared finds what a range is still using after the caches have been emptied, which must not be built twice.
	prepared atomic.Pointer[weak.Pointer[engine.Job]]
	// laden is set once that has served some shards. It keeps the history of each shared cache that they have asked.
	laden atomic.Bool
}

// inUse returns what prepared finds, or nil.
func (j *job) inUse() *engine.Job {
	if prepared := j.prepared.Load(); prepared != nil {
		return prepared.Value()
	}
	return nil
}

// dropScenes is for memory that is short. A play holds on to its engine.Job, so that forgetting that frees nothing.
func (j *job) dropScenes() {
	if used := j.inUse(); used != nil {
		used.DropScenes()
	}
}

// A computation carries out one order for one range.
type computation struct {
	*link.Assign
	progress *link.Progress
	job      *job
	stop     context.CancelFunc

	// first answers for so many shards, which a try that runs out of memory need not compute again.
	first  link.Answer
	shards int
	// mostAtOnce, unless zero, bounds the shards of a piece.
	mostAtOnce int
	presumed   presumedBlocks

	done   chan struct{}
	answer link.Answer // set before done is closed, as is err
	err    error

	// The lock of computations guards the rest.
	askers   []dispatch.Priority
	priority dispatch.Priority
	running  bool // it holds less urgent work back
	finished bool
	room     *memo.Claim // of its answer, once it has finished
	orphaned time.Time   // when the last asker left
	released bool        // it is dropped as soon as nobody is asking for it
}

// answer returns the outcome of an assignment. It calls compute unless that is in hand already.
func (cs *computations) answer(
	ctx context.Context, assign *link.Assign, attempt *link.Attempt,
	compute func(context.Context, *computation) (link.Answer, error),
) (*link.Answer, error) {
	var c *computation
	cs.change(func() {
		same := func(c *computation) bool {
			return assign.Key != "" && c.Key == assign.Key && attempt.Follow(c.progress)
		}
		if i := slices.IndexFunc(cs.all, same); i >= 0 {
			c = cs.all[i]
		} else {
			c = cs.start(context.WithoutCancel(ctx), assign, attempt, compute)
		}
		c.askers, c.released = append(c.askers, assign.Priority), assign.Key == ""
		c.priority = slices.Min(c.askers)
		c.job.expiry.Reset(jobExpiry)
	})
	defer cs.change(func() { cs.leave(c, assign.Priority) })
	select {
	case <-c.done:
		return new(c.answer), c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (cs *computations) start(
	ctx context.Context, assign *link.Assign, attempt *link.Attempt,
	compute func(context.Context, *computation) (link.Answer, error),
) *computation {
	ctx, c := cs.add(ctx, assign)
	c.progress = attempt.Progress()
	go func() {
		defer c.stop()
		c.answer, c.err = compute(ctx, c)
		cs.finish(c)
		close(c.done)
		time.AfterFunc(linger, func() { cs.standAside(c) })
	}()
	return c
}

func (cs *computations) add(ctx context.Context, assign *link.Assign) (context.Context, *computation) {
	if cs.jobs[assign.Inputs] == nil {
		cs.jobs[assign.Inputs] = &job{
			expiry: time.AfterFunc(jobExpiry, func() { cs.release(assign.Inputs) }), appetite: newAppetite(),
		}
	}
	c := &computation{Assign: assign, job: cs.jobs[assign.Inputs], done: make(chan struct{})}
	ctx, c.stop = context.WithCancel(ctx)
	cs.all = append(cs.all, c)
	return ctx, c
}

// open returns a computation for a troupe or a conductor, which do their own work. It keeps their job at hand, and its
// context ends when it is closed, or the job is released.
func (cs *computations) open(order link.Order) (ctx context.Context, c *computation) {
	order = link.Order{Inputs: order.Inputs, Priority: order.Priority, Operator: order.Operator, Claim: order.Claim}
	cs.change(func() {
		ctx, c = cs.add(context.Background(), &link.Assign{Order: order})
		c.job.expiry.Reset(jobExpiry)
	})
	return ctx, c
}

// resume has an open computation hold less urgent work back.
func (cs *computations) resume(c *computation, priority dispatch.Priority) {
	cs.change(func() {
		c.running, c.priority = true, priority
		c.job.expiry.Reset(jobExpiry)
	})
}

func (cs *computations) close(c *computation) { cs.change(func() { cs.drop(c) }) }

func (cs *computations) leave(c *computation, asker dispatch.Priority) {
	i := slices.Index(c.askers, asker)
	c.askers = slices.Delete(c.askers, i, i+1)
	switch {
	case len(c.askers) > 0:
		c.priority = slices.Min(c.askers)
	case c.released, c.Presumed && !c.finished: // The right task may be on its way, and would have to share the cores.
		cs.drop(c)
	case !c.finished:
		c.priority = orphaned
		c.orphaned = time.Now()
		time.AfterFunc(orphanLife, func() {
			cs.change(func() {
				if len(c.askers) == 0 && !c.finished && time.Since(c.orphaned) >= orphanLife {
					cs.drop(c)
				}
			})
		})
	}
}

// release drops all that nobody is asking for of some inputs.
func (cs *computations) release(inputs journal.Inputs) {
	cs.change(func() {
		for _, c := range slices.Clone(cs.all) {
			if c.Inputs == inputs {
				cs.dismiss(c)
			}
		}
	})
}

func (cs *computations) drop(c *computation) {
	c.stop()
	c.room.Release()
	cs.all = slices.DeleteFunc(cs.all, func(other *computation) bool { return other == c })
	if cs.jobs[c.Inputs] == c.job &&
		!slices.ContainsFunc(cs.all, func(other *computation) bool { return other.job == c.job }) {
		c.job.expiry.Stop()
		delete(cs.jobs, c.Inputs)
		cs.forget(c.Inputs)
	}
}

// finish keeps an answer for the next coordinator that asks, for as long as the caches have room.
func (cs *computations) finish(c *computation) {
	bytes := 0
	for _, result := range c.answer.Results {
		bytes += cap(result)
	}
	room := memo.Shared.Claim(int64(bytes), func() { cs.change(func() { cs.dismiss(c) }) })
	cs.change(func() {
		c.finished, c.room = true, room
		if c.err != nil || !slices.Contains(cs.all, c) {
			cs.drop(c)
		}
	})
}

// dismiss drops a computation as soon as nobody is asking for it.
func (cs *computations) dismiss(c *computation) {
	c.released = true
	if len(c.askers) == 0 {
		cs.drop(c)
	}
}

// standAside keeps a computation from pausing others. One that was interrupted may be about to wait for them.
func (cs *computations) standAside(c *computation) { cs.change(func() { c.running = false }) }

// hasOtherThan reports whether any job but one is at work, or would be if it were not paused.
func (cs *computations) hasOtherThan(own *job) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.ContainsFunc(cs.all, func(c *computation) bool { return c.job != own && c.running && !c.finished })
}

// change makes a change, and then decides anew which jobs go on.
func (cs *computations) change(change func()) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	change()
	cs.urgent.Store(shareTime(cs.all))
}

// holdings is for coordinators, one of which may be taking a run over.
func (cs *computations) holdings() dispatch.Holdings {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	held := dispatch.Holdings{}
	for _, c := range cs.all {
		if c.Key != "" {
			held[c.Key] = append(held[c.Key], c.progress.Shards())
		}
		if c.Whole != nil {
			held[link.WholeKey(c.Inputs)] = []dispatch.Range{link.Percent}
		}
	}
	return held
}

// forgetAll drops what else the worker keeps for its jobs.
func (cs *computations) forgetAll() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for inputs := range cs.jobs {
		cs.forget(inputs)
	}
}

// clear stops every computation.
func (cs *computations) clear() {
	cs.change(func() {
		for len(cs.all) > 0 {
			cs.drop(cs.all[0])
		}
	})
}
