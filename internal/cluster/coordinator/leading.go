package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
)

const (
	// journalTimeout bounds one call. Every call is safe to repeat.
	journalTimeout = 5 * time.Second
	journalPause   = 100 * time.Millisecond
)

var errDeposed = errors.New("the run is left to another coordinator")

// ledRun is a run that this coordinator is computing.
type ledRun struct {
	abandon  context.CancelCauseFunc
	progress float64
}

// Progress returns how much of a run's computation is done, from 0 to 1, whichever coordinator leads it.
func (c *Coordinator) Progress(_ context.Context, run string) (progress float64, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if led := c.leading[run]; led != nil {
		return led.progress, nil
	}
	for _, m := range c.members {
		progress = max(progress, m.status.Progress[run])
	}
	return progress, nil
}

// Leading names the runs that this coordinator is computing.
func (c *Coordinator) Leading() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.leading))
}

// watch tells the machine of every change in the journal.
func (c *Coordinator) watch(ctx context.Context) {
	var version uint64
	for inTouch := true; ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, journalTimeout)
		changes, err := c.config.Journal.Changes(call, version)
		cancel()
		if err == nil {
			c.changeMachine(ctx, func() {
				c.machine.See(changes)
				version = c.machine.Version()
			})
		} else if parallel.Sleep(ctx, journalPause) && inTouch {
			c.log.Warn("cannot reach the journal; still trying", "error", err)
		}
		inTouch = err == nil
	}
}

// changeMachine gives the machine an event and starts what it decides. The context is Run's.
func (c *Coordinator) changeMachine(ctx context.Context, event func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	event()
	actions := c.machine.Actions()
	if ctx.Err() != nil {
		return
	}
	for _, name := range actions.Abandon {
		if c.machine.Leads(name) {
			c.leading[name].abandon(nil)
		} else {
			c.leading[name].abandon(errDeposed)
		}
	}
	for _, run := range actions.Compute {
		c.startComputing(ctx, run)
	}
	for _, claim := range actions.Claim {
		c.log.Info("claiming a run", "run", claim.Run, "epoch", claim.After+1)
		startWrite(ctx, c, claim.Run, c.config.Journal.Claim, claim)
	}
	for _, sealing := range actions.Seal {
		startWrite(ctx, c, sealing.Run, c.config.Journal.Seal, sealing)
	}
	for _, alarm := range actions.Alarm {
		c.log.Error("stopping a run", "run", alarm.Run, "reason", alarm.Reason)
		startWrite(ctx, c, alarm.Run, c.config.Journal.Alarm, alarm)
	}
}

func startWrite[T any](ctx context.Context, c *Coordinator, run string, write func(context.Context, T) (journal.Run, error), request T) {
	c.metrics.journalWrites.Inc()
	c.tasks.Go(func() {
		call, cancel := context.WithTimeout(ctx, journalTimeout)
		defer cancel()
		state, err := write(call, request)
		if err != nil && ctx.Err() == nil {
			c.log.Warn("the journal did not take a write", "run", run, "error", err)
		}
		c.changeMachine(ctx, func() { c.machine.Written(run, state, err) })
	})
}

// startComputing is called with the lock held.
func (c *Coordinator) startComputing(ctx context.Context, run journal.Run) {
	computing, abandon := context.WithCancelCause(context.WithoutCancel(ctx))
	led := &ledRun{abandon: abandon}
	c.leading[run.Name] = led
	c.tasks.Go(func() {
		defer abandon(nil)
		defer context.AfterFunc(ctx, func() { abandon(errDeposed) })()
		seals, err := c.seals(computing, run, func(progress float64) { led.progress = max(led.progress, progress) })
		if err != nil && computing.Err() == nil {
			c.log.Error("cannot compute a run", "run", run.Name, "error", err)
		}
		c.changeMachine(ctx, func() {
			delete(c.leading, run.Name)
			c.machine.Computed(run.Name, seals, err)
		})
	})
}
