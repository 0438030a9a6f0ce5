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
	maxUnattended = 2
	// Background runs are admitted by the room that the workers have: see staff.go. Each operator has minBackground
	// in any case.
	minBackground = 2
	// maxSweeps is how many sweeps of one operator are each sure of a place, unless that would be at a
	// colleague's cost.
	maxSweeps = 8
	// maxDriven also counts those that were let in under another priority than they have now.
	maxDriven = maxForeground + maxSpread + maxUnattended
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
	runs   int
	booked float64
	sweeps []string
	// claimed counts the resolvers of the queue's runs that any coordinator has begun.
	claimed int64
}

// workload sums the runs that this coordinator is computing.
type workload struct {
	// driven counts those that are not Whole, and spread those of them that are in the background.
	driven, spread int
	// inWholes counts the resolvers of the rest.
	inWholes int64
	// booked is the part of the workers' room that background runs take.
	booked float64
	// queues has an entry for each queue with a pending run, whoever leads that. Sharers counts them by priority.
	queues  map[queue]*admitted
	sharers [dispatch.Unattended + 1]int
	// urgent is the priority of the most urgent pending run.
	urgent dispatch.Priority
	// expected counts the background runs that are pending or about to be.
	expected int
}

func (m *Machine) underWay() workload {
	w := workload{urgent: dispatch.Unattended, queues: map[queue]*admitted{}}
	announced := 0
	for _, r := range m.runs {
		if r.computing != nil {
			w.add(r.computing)
		}
		if !m.wanted(r) {
			continue
		}
		priority := m.priority(r)
		w.urgent = min(w.urgent, priority)
		q := w.open(queueOf(&r.Run, priority))
		waits := r.Coordinator == "" && r.computing == nil
		if !waits {
			q.claimed += r.Resolvers
		}
		if priority != dispatch.Background {
			continue
		}
		w.expected++
		if waits {
			variant := r.Variants[sweepOf(&r.Run)]
			announced = max(announced, variant.Variants*variant.Seeds)
		}
	}
	w.expected = max(w.expected, announced)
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
	own.runs++
	own.booked += c.part
	if own.lacksSweepOf(&c.Run) {
		own.sweeps = append(own.sweeps, c.Sweeps[0])
	}
	if c.Whole {
		w.inWholes += c.Resolvers
	} else {
		w.driven++
	}
	if c.Priority == dispatch.Background {
		w.booked += c.part
		if !c.Whole {
			w.spread++
		}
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
func (w *workload) readmits() bool { return w.driven < maxDriven }

func (w *workload) admits(c *Computation) bool {
	own := w.open(queueOf(&c.Run, c.Priority))
	sharers := w.sharers[c.Priority]
	switch c.Priority {
	case dispatch.Foreground:
		return own.runs*sharers < maxForeground
	case dispatch.Background:
		return own.runs < minBackground || sharers == 1 && own.lacksSweepOf(&c.Run) && len(own.sweeps) < maxSweeps ||
			(own.booked+c.part/2)*float64(sharers) < 1
	default:
		return own.runs < maxUnattended
	}
}

// Width returns how many of the cluster's threads are a run's share. Those in the background share them with the
// operator's others, by their sizes. A wider run would only repeat on more workers what each must learn about it.
// Whole runs cannot use the vacant workers, so the others share those.
func (m *Machine) Width(name string) int {
	r := m.byName[name]
	if r == nil || r.computing == nil || r.computing.Priority != dispatch.Background {
		return max(m.threads, 1)
	}
	busy := m.underWay()
	claimed, all := busy.open(queueOf(&r.Run, dispatch.Background)).claimed, m.allUse(&busy)
	share := func(threads int, among int64) int {
		return int(int64(threads) * r.Resolvers / max(among, r.Resolvers, 1))
	}
	vacant := m.threads * all.Vacant / max(all.Workers, 1)
	return max(share(m.threads, claimed), share(vacant, claimed-all.InWholes), 1)
}
