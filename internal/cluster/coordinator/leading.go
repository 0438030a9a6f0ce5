package coordinator

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
)

const (
	// journalTimeout bounds one call, not counting the time in which a large body is on its way.
	// Every call is safe to repeat.
	journalTimeout = 5 * time.Second
	journalPause   = 100 * time.Millisecond
)

// errStillNeeded abandons a computation that another coordinator, or this one, will take up again.
var errStillNeeded = errors.New("the run will go on")

// ledRun is a run that this coordinator is computing.
type ledRun struct {
	inputs  journal.Inputs
	abandon context.CancelCauseFunc
	// displaced ends its rounds, but not a play, whose troupes would have to begin again.
	displaced context.Context
	displace  context.CancelFunc
	// recalled ends its time on one worker.
	recalled context.Context
	recall   context.CancelFunc
	alone    solitude
	// progress holds the bits of a float64. It is written by the one computation of the run.
	progress atomic.Uint64
	// outlook is nil until an engine.Interim shows a no-go. It lacks the Fraction.
	outlook atomic.Pointer[jobs.Headway]
	// cramped is set once it has run out of memory. It then holds one play at a time, in the least.
	cramped atomic.Bool
	// owner is that of its shelf, once it has one.
	owner atomic.Pointer[engine.Key]
}

func newLedRun(inputs journal.Inputs, abandon context.CancelCauseFunc) *ledRun {
	led := &ledRun{inputs: inputs, abandon: abandon}
	led.displaced, led.displace = context.WithCancel(context.Background())
	led.recalled, led.recall = context.WithCancel(context.Background())
	return led
}

// untilDisplaced returns a context that also ends when the run is displaced.
func (led *ledRun) untilDisplaced(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(led.displaced, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (led *ledRun) fraction() float64 { return math.Float64frombits(led.progress.Load()) }

func (led *ledRun) headway() (h jobs.Headway) {
	if outlook := led.outlook.Load(); outlook != nil {
		h = *outlook
	}
	h.Fraction = led.fraction()
	return h
}

func (led *ledRun) advance(to float64) { led.progress.Store(math.Float64bits(max(led.fraction(), to))) }

// Progress returns how much of a run's computation is done, whichever coordinator leads it.
// Asking shows that somebody is waiting for the run.
func (c *Coordinator) Progress(_ context.Context, run string) (progress jobs.Headway, _ error) {
	c.changeMachine(func() { c.machine.Await(run) })
	c.mu.Lock()
	defer c.mu.Unlock()
	if led := c.leading[run]; led != nil {
		return led.headway(), nil
	}
	for _, m := range c.members {
		if theirs := m.status.Headway[run]; theirs.Fraction > progress.Fraction {
			progress = theirs
		}
	}
	return progress, nil
}

// Leading names the runs that this coordinator is computing.
func (c *Coordinator) Leading() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.leading))
}

// Computing reports whether this coordinator leads a run, and reaches the journal and any workers that the run needs.
func (c *Coordinator) Computing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, led := range c.leading {
		if led.alone.now() || c.pool.Threads(false) > 0 {
			return c.machine.InTouch()
		}
	}
	return false
}

// watch tells the machine of every change in the journal.
func (c *Coordinator) watch(ctx context.Context) {
	var version uint64
	for inTouch := true; ctx.Err() == nil; {
		call, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
		changes, err := c.config.Journal.Changes(call, version)
		cancel()
		if err == nil {
			for _, run := range changes.Runs {
				if run.Alarm != "" {
					c.distrust(run)
				}
			}
			c.changeMachine(func() {
				c.machine.See(changes)
				version = c.machine.Version()
			})
		} else if parallel.Sleep(ctx, journalPause) && inTouch {
			c.log.Warn("cannot reach the journal; still trying", "error", err)
		}
		inTouch = err == nil
	}
}

// changeMachine gives the machine an event and starts what it decides.
func (c *Coordinator) changeMachine(event func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	event()
	ctx := c.running
	if ctx == nil || ctx.Err() != nil {
		return
	}
	c.dropSuperseded()
	actions := c.machine.Actions()
	// What an event of the pool has had the machine decide is taken only now, when its run may have ended.
	for _, name := range actions.Abandon {
		switch led := c.leading[name]; {
		case led == nil:
		case c.machine.Needs(name, led.inputs):
			led.abandon(errStillNeeded)
		default:
			led.abandon(nil)
		}
	}
	for _, name := range actions.Displace {
		if led := c.leading[name]; led != nil {
			led.displace()
		}
	}
	for _, run := range actions.Compute {
		c.startComputing(ctx, run)
	}
	for _, name := range actions.Recall {
		if led := c.leading[name]; led != nil {
			c.log.Info("spreading a whole run", "run", name, "fraction", led.fraction())
			led.recall()
		}
	}
	for _, claim := range actions.Claim {
		c.log.Info("claiming a run", "run", claim.Run, "epoch", claim.After+1)
		startWrite(ctx, c, claim.Run, c.config.Journal.Claim, claim)
	}
	for _, sealing := range actions.Seal {
		startWrite(ctx, c, sealing.Run, c.seal, sealing)
	}
	for _, alarm := range actions.Alarm {
		c.log.Error("stopping a run", "run", alarm.Run, "reason", alarm.Reason)
		startWrite(ctx, c, alarm.Run, c.config.Journal.Alarm, alarm)
	}
	for _, halt := range actions.Halt {
		c.log.Error("halting a run", "run", halt.Run, "reason", halt.Reason)
		startWrite(ctx, c, halt.Run, c.config.Journal.Halt, halt)
	}
}

// seal keeps no outcome that the journal has refused, or may have as this coordinator stops.
func (c *Coordinator) seal(ctx context.Context, sealing journal.Sealing) (journal.Run, error) {
	run, err := c.config.Journal.Seal(ctx, sealing)
	stops := ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.DeadlineExceeded)
	if run.Alarm != "" || stops && err != nil {
		for _, seal := range sealing.Seals {
			c.outcomes.discard(seal.Key)
		}
	}
	return run, err
}

// distrust forgets the outcomes of a run that an alarm has stopped, or they would stop the next run too.
func (c *Coordinator) distrust(run journal.Run) {
	c.shelved.Clear()
	for _, phase := range run.Phases {
		c.outcomes.discard(phase.Key)
	}
}

func startWrite[T any](
	ctx context.Context, c *Coordinator, run string, write func(context.Context, T) (journal.Run, error), request T,
) {
	c.metrics.journalWrites.Inc()
	c.tasks.Go(func() {
		call, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
		defer cancel()
		began := time.Now()
		state, err := write(call, request)
		c.log.Debug("wrote to the journal", "run", run, "took", time.Since(began))
		if err != nil && ctx.Err() == nil {
			c.log.Warn("the journal did not take a write", "run", run, "error", err)
		}
		c.changeMachine(func() { c.machine.Written(run, state, err) })
	})
}

// startComputing is called with the lock held.
func (c *Coordinator) startComputing(ctx context.Context, run lead.Computation) {
	computing, abandon := context.WithCancelCause(context.WithoutCancel(ctx))
	led := newLedRun(run.Inputs, abandon)
	c.leading[run.Name] = led
	c.tasks.Go(func() {
		defer abandon(nil)
		defer context.AfterFunc(ctx, func() { abandon(errStillNeeded) })()
		seals, err := c.seals(computing, run, led)
		if panicked, ok := errors.AsType[*parallel.Panic](err); ok {
			c.log.Error("a run panicked", "run", run.Name, "error", err, "stack", string(panicked.Stack))
		} else if err != nil && computing.Err() == nil && !errors.Is(err, context.Canceled) {
			c.log.Error("cannot compute a run", "run", run.Name, "error", err)
		}
		if errors.Is(err, dispatch.ErrConflict) {
			c.distrust(run.Run)
		}
		c.changeMachine(func() {
			delete(c.leading, run.Name)
			c.machine.Computed(run.Name, seals, err)
		})
	})
}
