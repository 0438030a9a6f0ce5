package lead

import (
	"maps"
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// A client that waits for a run asks about it several times a second. A run about which
// nobody asks gives way to all the others, so that none ever queues behind an abandoned one.
const (
	// attention is how many ticks a run counts as awaited after the last question.
	attention = 40
	// passedOn is how many ticks a question is told to the peers.
	passedOn = 10
)

// Limits on the runs that one coordinator computes at once. The others wait their turn.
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
)

// Await notes that somebody is waiting for a run.
func (m *Machine) Await(run string) {
	_, known := m.awaited[run]
	m.awaited[run], m.asked[run] = m.now, m.now
	if !known {
		m.decide()
	}
}

func (m *Machine) forgetWaiters() {
	maps.DeleteFunc(m.awaited, func(_ string, tick int) bool { return m.now-tick > attention })
	maps.DeleteFunc(m.asked, func(_ string, tick int) bool { return m.now-tick > passedOn })
}

func (m *Machine) askedAbout() []string { return slices.Sorted(maps.Keys(m.asked)) }

func (m *Machine) priority(r *run) dispatch.Priority {
	_, awaited := m.awaited[r.Name]
	_, awaitedAsSeed := m.awaited[r.SeedOf] // Whoever waits for a run waits for its other seeds too.
	switch {
	case !awaited && !awaitedAsSeed:
		return dispatch.Unattended
	case r.Background:
		return dispatch.Background
	default:
		return dispatch.Foreground
	}
}

// workload sums the runs that this coordinator is computing.
type workload struct {
	runs    [dispatch.Unattended + 1]int
	backlog int64 // resolvers in the background
	// urgent is the priority of the most urgent pending run, whoever leads it.
	urgent dispatch.Priority
}

func (m *Machine) underWay() workload {
	w := workload{urgent: dispatch.Unattended}
	for _, r := range m.runs {
		if r.computing != nil {
			w.add(r.computing)
		}
		if m.wanted(r) {
			w.urgent = min(w.urgent, m.priority(r))
		}
	}
	return w
}

func (w *workload) add(c *Computation) {
	w.runs[c.Priority]++
	if c.Priority == dispatch.Background {
		w.backlog += c.Resolvers
	}
}

// displaces reports whether a computation should begin again under another priority.
func (w *workload) displaces(was, is dispatch.Priority) bool {
	return is < was || is > was && w.urgent < is
}

// readmits reports whether a displaced run that is polled goes on at once,
// before the workers drop what they have begun for it.
func (w *workload) readmits() bool {
	return w.runs[dispatch.Foreground]+w.runs[dispatch.Background]+w.runs[dispatch.Unattended] < maxComputing
}

// admits lets a few background runs share out the workers and fill each other's gaps, and more if they are small.
func (w *workload) admits(priority dispatch.Priority, threads int) bool {
	switch running := w.runs[priority]; priority {
	case dispatch.Foreground:
		return running < maxForeground
	case dispatch.Background:
		least := minBackground
		if threads >= manyThreads {
			least *= 2
		}
		return running < least || running < maxBackground && w.backlog < int64(threads)*backlogPerThread
	default:
		return running < maxUnattended
	}
}
