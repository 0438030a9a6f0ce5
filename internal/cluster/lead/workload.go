package lead

import (
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// Limits on the runs that one coordinator computes at once. The others wait their turn. The operators who have runs
// of one priority share its places evenly, so that nobody waits in line behind a colleague.
const (
	maxForeground = 8
	minBackground = 2
	maxBackground = 32
	maxUnattended = 2
	// maxComputing also counts those that were let in under another priority than they have now.
	maxComputing = maxForeground + maxBackground + maxUnattended
	// A cluster of manyThreads or more has twice minBackground, so that each can go to fewer workers.
	manyThreads = 16
	// backlogPerThread is how many resolvers of background work keep one thread busy.
	backlogPerThread = 8000
	// maxSweeps is how many sweeps of one operator are each sure of a place, unless that would be at a
	// colleague's cost.
	maxSweeps = 8
)

// A queue holds the runs of one operator and priority, oldest first. The unattended runs are nobody's.
type queue struct {
	operator string
	priority dispatch.Priority
}

func queueOf(r *journal.Run, priority dispatch.Priority) queue {
	if priority == dispatch.Unattended {
		return queue{priority: priority}
	}
	return queue{r.CreatedBy, priority}
}

// admitted sums the runs of one queue that this coordinator is computing.
type admitted struct {
	runs      int
	resolvers int64
	sweeps    []string
}

// workload sums the runs that this coordinator is computing.
type workload struct {
	runs int
	// queues has an entry for each queue with a pending run, whoever leads that. Sharers counts them by priority.
	queues  map[queue]*admitted
	sharers [dispatch.Unattended + 1]int
	// urgent is the priority of the most urgent pending run.
	urgent dispatch.Priority
}

func (m *Machine) underWay() workload {
	w := workload{urgent: dispatch.Unattended, queues: map[queue]*admitted{}}
	for _, r := range m.runs {
		if r.computing != nil {
			w.add(r.computing)
		}
		if m.wanted(r) {
			priority := m.priority(r)
			w.urgent = min(w.urgent, priority)
			w.open(queueOf(&r.Run, priority))
		}
	}
	return w
}

func (w *workload) open(q queue) *admitted {
	if w.queues[q] == nil {
		w.queues[q] = new(admitted)
		w.sharers[q.priority]++
	}
	return w.queues[q]
}

func (w *workload) add(c *Computation) {
	own := w.open(queueOf(&c.Run, c.Priority))
	w.runs++
	own.runs++
	own.resolvers += c.Resolvers
	if own.lacksSweepOf(&c.Run) {
		own.sweeps = append(own.sweeps, c.Sweeps[0])
	}
}

func (a *admitted) lacksSweepOf(r *journal.Run) bool {
	return len(r.Sweeps) > 0 && !slices.Contains(a.sweeps, r.Sweeps[0])
}

// displaces reports whether a computation should begin again under another priority.
func (w *workload) displaces(was, is dispatch.Priority) bool {
	return is < was || is > was && w.urgent < is
}

// readmits reports whether a displaced run that is polled goes on at once,
// before the workers drop what they have begun for it.
func (w *workload) readmits() bool { return w.runs < maxComputing }

// admits lets a few background runs share out the workers and fill each other's gaps, and more if they are small.
func (w *workload) admits(r *journal.Run, priority dispatch.Priority, threads int) bool {
	own := w.open(queueOf(r, priority))
	sharers := w.sharers[priority]
	switch priority {
	case dispatch.Foreground:
		return own.runs*sharers < maxForeground
	case dispatch.Background:
		least := minBackground
		if threads >= manyThreads {
			least *= 2
		}
		return own.runs < least || sharers == 1 && own.lacksSweepOf(r) && len(own.sweeps) < maxSweeps ||
			own.runs*sharers < maxBackground && own.resolvers*int64(sharers) < int64(threads)*backlogPerThread
	default:
		return own.runs < maxUnattended
	}
}
