package worker

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
)

// shareTime pauses every job that is less urgent than some other. Of the rest, each operator has equally many at
// work, the oldest first. Each job computes on all threads, so the Go scheduler then gives each operator the same time,
// and passes on what one of them cannot use.
//
// It returns the most urgent priority, or nil if nothing is running.
func shareTime(all []*computation) *dispatch.Priority {
	running := slices.DeleteFunc(slices.Clone(all), func(c *computation) bool { return !c.running })
	slices.SortStableFunc(running, func(a, b *computation) int { return cmp.Compare(a.priority, b.priority) })
	seen, urgent := map[*job]bool{}, map[string][]*job{}
	for _, c := range running {
		switch {
		case seen[c.job]:
		case c.priority > running[0].priority:
			c.job.paused.Store(true)
		case c.finished: // Its job holds less urgent ones back for a moment more, but takes no place.
			c.job.paused.Store(false)
			continue
		default:
			urgent[c.Operator] = append(urgent[c.Operator], c.job)
		}
		seen[c.job] = true
	}
	fewest := math.MaxInt
	for _, jobs := range urgent {
		fewest = min(fewest, len(jobs))
	}
	for _, jobs := range urgent {
		for place, job := range jobs {
			job.paused.Store(place >= fewest)
			job.contested.CompareAndSwap(false, len(urgent) > 1)
		}
	}
	if len(running) == 0 {
		return nil
	}
	return new(running[0].priority)
}

// yield waits while the job is paused, or its exchanges go first.
func (j *job) yield(ctx context.Context) {
	j.way.give()
	if j.contested.Load() {
		runtime.Gosched() // Or a colleague's small run would wait out whole time slices at each of its hops.
	}
	_ = pausing{ctx, j.paused.Load}.Err() // The work asks again.
}

// outranks reports whether anything more urgent is being computed.
func (cs *computations) outranks(priority dispatch.Priority) bool {
	urgent := cs.urgent.Load()
	return urgent != nil && *urgent < priority
}

// pausing makes work wait while it is paused, wherever it asks whether to stop.
type pausing struct {
	context.Context
	paused func() bool
}

func (p pausing) Err() error {
	for p.paused() && p.Context.Err() == nil {
		parallel.Sleep(p.Context, linger/4)
	}
	return p.Context.Err()
}
