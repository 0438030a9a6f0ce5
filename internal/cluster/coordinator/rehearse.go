package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// longRound is how long a round must take to be logged by default.
const longRound = 100 * time.Millisecond

// seals returns the outcome of every phase of a run's plan. It computes only those from
// the first unknown key on. Of the run, only the Inputs are required.
func (c *Coordinator) seals(
	ctx context.Context, run lead.Computation, led *ledRun,
) (seals []journal.Seal, err error) {
	waiting, stop := led.untilDisplaced(ctx)
	defer stop()
	leave, err := c.takeTurn(waiting, turn{run.Inputs, run.Priority})
	if err != nil {
		return nil, err
	}
	defer leave()
	job := memory.Job{ID: run.Inputs, Priority: int(run.Priority)}
	err = c.withAllMemory(waiting, run.Name, led, func() error {
		return c.config.Memory.Do(ctx, job, 1, func(ctx context.Context, _ int) error {
			return parallel.Catch(func() (err error) {
				seals, err = c.findOrCompute(ctx, run, led)
				return err
			})
		})
	})
	return seals, err
}

func (c *Coordinator) findOrCompute(
	ctx context.Context, run lead.Computation, led *ledRun,
) ([]journal.Seal, error) {
	job, err := c.jobs.Get(ctx, run.Inputs)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	seals := c.known(ctx, job, run)
	reused := len(seals)
	if reused < job.Phases() {
		seals, err = c.rehearse(ctx, job, run, seals, led)
		if err != nil {
			return nil, err
		}
	}
	c.noteLatest(job, run)
	if run.Name != "" {
		c.metrics.phases.WithLabelValues("reused").Add(float64(reused))
		c.log.Info("rehearsed", "run", run.Name, "phases_reused", reused, "phases_computed",
			len(seals)-reused, "took", time.Since(began), "longest_alone", led.alone.longest)
	}
	return seals, nil
}

// known returns the leading phases that need no computing.
func (c *Coordinator) known(ctx context.Context, job *engine.Job, run lead.Computation) (seals []journal.Seal) {
	for i := range job.Phases() {
		key := job.PhaseKey(i).String()
		seal, ok := c.outcomes.get(key)
		sealed := i < len(run.Phases) && run.Phases[i].Seal != nil && run.Phases[i].Key == key
		if !ok && sealed {
			seal, ok = c.outcomes.restore(ctx, c.config.Journal, i, run.Phases[i])
		}
		if !ok && (sealed || run.Name == "") {
			seal, ok = c.outcome(ctx, key)
		}
		if !ok {
			break
		}
		seals = append(seals, seal)
	}
	return seals
}

// rehearse computes the phases that follow the known ones, and appends them.
func (c *Coordinator) rehearse(
	ctx context.Context, job *engine.Job, run lead.Computation, seals []journal.Seal, led *ledRun,
) (_ []journal.Seal, err error) {
	phases, shares, err := c.whole(ctx, run, len(seals), led)
	if err == nil {
		return c.keepAll(job, seals, phases, shares)
	} else if !errors.Is(err, errSpread) {
		c.leaveOff(ctx, run.Inputs, err)
		return nil, err
	}
	rehearsal := &engine.Rehearsal{Job: job, FirstPhase: len(seals)}
	led.owner.Store(new(job.PhaseKey(job.Phases() - 1)))
	rehearsal.Shelf = shelf{c, run.Name, *led.owner.Load()}
	defer func() { c.leaveOff(ctx, run.Inputs, err) }()
	if run.KeepsRecords() && run.Name != "" {
		polls, interims := newPolls(), newInterims()
		rehearsal.PollDue, rehearsal.InterimDue = polls.isDue, interims.isOver
		rehearsal.Interim = func(interim engine.Interim) {
			c.takeInterim(run.Name, led, job, slices.Clone(seals), interim)
			interims.endPause(0)
		}
	}
	phases, shares, err = c.drive(ctx, run, rehearsal, led)
	if err != nil {
		return nil, err
	}
	return c.keepAll(job, seals, phases, shares)
}

// keepAll keeps the fresh outcomes of the phases that follow some seals, and appends them.
func (c *Coordinator) keepAll(
	job *engine.Job, seals []journal.Seal, phases []report.Phase, shares []engine.Shares,
) ([]journal.Seal, error) {
	for i, phase := range phases {
		seal := journal.Seal{
			Phase: len(seals), Key: job.PhaseKey(len(seals)).String(), Report: phase,
			Shares: shares[i], SharesHash: journal.Hash(shares[i]),
		}
		if err := c.keep(seal); err != nil {
			return nil, err
		}
		seals = append(seals, seal)
	}
	return seals, nil
}

// leaveOff frees what a rehearsal holds, apart from what its next try can use.
func (c *Coordinator) leaveOff(ctx context.Context, inputs journal.Inputs, err error) {
	cause := context.Cause(ctx)
	goesOn := errors.Is(cause, errStillNeeded) || cause == nil && errors.Is(err, context.Canceled)
	if !goesOn {
		c.release(inputs, true)
	}
}

// orderFor returns what all of a run's orders have in common.
func (c *Coordinator) orderFor(ctx context.Context, run lead.Computation) link.Order {
	return link.Order{
		Inputs: run.Inputs, Priority: run.Priority, Blobs: c.blobs.small(ctx, run.Plan, run.Population),
		Keep: run.KeepsRecords(), Operator: run.CreatedBy,
		Claim: journal.Claim{Run: run.Name, Coordinator: c.config.Name, After: run.Epoch},
	}
}

// drive takes a rehearsal through its rounds. Those that an earlier leader has done, the workers answer at once.
func (c *Coordinator) drive(
	ctx context.Context, run lead.Computation, rehearsal *engine.Rehearsal, led *ledRun,
) ([]report.Phase, []engine.Shares, error) {
	order := c.orderFor(ctx, run)
	meter := &link.Meter{Tell: led.advance}
	rehearsal.Threads, rehearsal.Progress = runtime.GOMAXPROCS(0), meter.Advance
	rehearsal.Cramped = led.cramped.Load()
	var briefed atomic.Bool
	round := func(ctx context.Context, order link.Order, progress func(float64)) (*engine.Result, error) {
		led.alone.end()
		defer led.alone.begin()
		ctx, stop := led.untilDisplaced(ctx)
		defer stop()
		if briefed.Swap(true) {
			order.Blobs = nil
		}
		return c.round(ctx, order, progress)
	}
	rehearsal.Round = func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		order, err := order.For(task)
		if err != nil {
			return nil, err
		}
		return round(ctx, order, meter.Round)
	}
	if c.mayPresume(order) {
		rehearsal.Presume = func(ctx context.Context, task *engine.Task) (engine.Presumed, error) {
			return c.presume(ctx, order, task, meter, round)
		}
	}
	rehearsal.Helpers = func() []census.Helper { return c.helpers(order) }
	c.buildOnLatest(ctx, run, rehearsal)
	shards, footprint := rehearsal.Job.Shards(), rehearsal.Job.Footprint()
	rehearsal.Abreast = func(sure bool) int { return c.abreast(order, shards, footprint, sure) }
	rehearsal.Play = func(ctx context.Context, play *engine.Play, audience engine.Audience) (*engine.Play, error) {
		led.alone.end()
		defer led.alone.begin()
		return c.play(ctx, &ledPlay{led: led, order: order, shards: shards, footprint: footprint}, play, audience)
	}
	led.alone.begin()
	defer led.alone.end()
	return rehearsal.Run(ctx)
}

// round returns a task's result. It tells progress the share of the task that is done.
func (c *Coordinator) round(ctx context.Context, order link.Order, progress func(float64)) (*engine.Result, error) {
	shards, began := dispatch.Range(order.Task.Shards()), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sum := link.NewSum(ctx)
	answer, err := c.share(ctx, work{order: order, shards: shards, part: sum.Add, progress: func(done int) {
		progress(float64(done) / float64(shards.Len()))
	}})
	if err != nil {
		return nil, err
	}
	progress(1)
	c.learnSpeeds(answer.Paces)
	shared := time.Now()
	result, err := sum.Result()
	took := time.Since(began)
	c.log.Log(ctx, roundLevel(order, took), "finished a round", "run", order.Claim.Run, "task", order.Task.String(),
		"took", took, "merging", time.Since(shared), "results", len(answer.Results), "bytes", answer.Bytes(),
		"task_bytes", len(order.Task.Packed))
	return result, err
}

// roundLevel shows by default only the long rounds that somebody is waiting for.
func roundLevel(order link.Order, took time.Duration) slog.Level {
	if took > longRound {
		return order.LogLevel()
	}
	return slog.LevelDebug
}

// release frees the memory of a rehearsal, here or in the whole cluster.
func (c *Coordinator) release(inputs journal.Inputs, everywhere bool) {
	c.changePool(func() { c.pool.Release(fmt.Sprint(inputs)) })
	c.tell(link.Message{Release: &inputs}, true, everywhere)
	c.podium.member.link.Send(link.Message{Release: &inputs})
}

// keep stores a fresh outcome here and on the peers, any of which may be asked to continue or explain the run.
func (c *Coordinator) keep(seal journal.Seal) error {
	earlier, ok := c.outcomes.get(seal.Key)
	if ok && journal.ResultOf(earlier.Report) != journal.ResultOf(seal.Report) {
		return fmt.Errorf("phase %s: %w", seal.Report.Step, dispatch.ErrConflict)
	}
	data, err := c.outcomes.put(seal)
	if err != nil {
		return err
	}
	c.tell(link.Message{Learn: data}, false, true)
	c.metrics.phases.WithLabelValues("computed").Inc()
	return nil
}

func sharesOf(seals []journal.Seal) []engine.Shares {
	shares := make([]engine.Shares, len(seals))
	for i, seal := range seals {
		shares[i] = seal.Shares
	}
	return shares
}

// A turn lets one caller compute some inputs while others wait to reuse the outcome.
// Nobody waits for less urgent work.
type turn struct {
	journal.Inputs
	priority dispatch.Priority
}

func (c *Coordinator) takeTurn(ctx context.Context, t turn) (leave func(), err error) {
	for {
		over := make(chan struct{})
		taken, busy := c.turns.LoadOrStore(t, over)
		if !busy {
			return func() {
				c.turns.Delete(t)
				close(over)
			}, nil
		}
		select {
		case <-taken.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
