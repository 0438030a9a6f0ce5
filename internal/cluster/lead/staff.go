package lead

import (
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// A run costs least on one worker: nothing is learned twice, no result travels, and nobody waits for a slower machine.
// So while there are runs enough for all workers, each is Whole, and its coordinator only seals it. When there are
// fewer, or a run is too large for one worker, the coordinator spreads its tasks over several.
//
// Each coordinator admits background runs for its own workers. One that has more room than a peer takes that peer's
// turn, so the runs end up where the threads are, however the workers are divided.

const (
	// runsPerThread lets one run fill the gaps of another.
	runsPerThread = 2
	// A run keeps one thread busy for each resolversPerThread, but no more than mostThreads on one worker.
	resolversPerThread, mostThreads = 4000, 16
	// A run whose overload is played takes about so many bytes, and so many more for each resolver.
	bytesPerRun, bytesPerResolver = 64 << 20, 1500
	// maxSpread bounds the background runs whose results one coordinator merges.
	maxSpread = 32
	// Workers are to spare once one in spareOneIn has no run.
	spareOneIn = 8
	// A sweep is draining once no run has come or begun for so many ticks.
	draining = 6
	// firstRefusal is how many ticks a coordinator has to claim a run in its turn, before one with more room may.
	firstRefusal = 2
)

// Staff sums up a coordinator's own workers.
type Staff struct {
	// Workers counts those that can take a whole run, and Vacant those of them that have none.
	Workers, Vacant int
	Threads         int
	// Memory is the sum of their budgets, in bytes.
	Memory int64
}

// Room says how much of a coordinator's workers background runs have left.
type Room int

// From the least to the most.
const (
	Full Room = iota
	Gaps
	Idle
)

func (w *workload) room(staff Staff) Room {
	const rounding = 1e-6
	switch booked := w.booked + rounding; {
	case staff.Threads == 0 || booked > 1:
		return Full
	case booked*runsPerThread > 1:
		return Gaps
	default:
		return Idle
	}
}

// SetStaff takes the present one.
func (m *Machine) SetStaff(staff Staff) { m.staff = staff }

// workers counts those of the whole cluster that can take a whole run, and those of them that have none.
func (m *Machine) workers() (all, vacant int) {
	all, vacant = m.staff.Workers, m.staff.Vacant
	for _, p := range m.peers {
		if m.now-p.heard < dispatch.Silence {
			all, vacant = all+p.Workers, vacant+p.Vacant
		}
	}
	return all, vacant
}

// hasPlenty reports whether there are background runs enough for nearly all workers.
func (m *Machine) hasPlenty(busy *workload) bool {
	workers, _ := m.workers()
	return (workers-busy.expected)*spareOneIn < workers
}

// plan says how a run would be computed if it were admitted now.
func (m *Machine) plan(r *journal.Run, priority dispatch.Priority, busy *workload) Computation {
	c, staff := Computation{Run: *r, Priority: priority, part: 1}, m.staff
	if staff.Threads == 0 {
		return c
	}
	threads := int(min(max(r.Resolvers/resolversPerThread, 1), mostThreads))
	perWorker, fit := staff.Threads/max(staff.Workers, 1), staff.Memory/(bytesPerRun+r.Resolvers*bytesPerResolver)
	fitsOne := staff.Workers > 0 && fit >= int64(staff.Workers)
	needsNoMore := r.Resolvers <= int64(perWorker)*resolversPerThread || m.hasPlenty(busy)
	c.Whole = priority == dispatch.Background && !r.KeepsRecords() && fitsOne && needsNoMore
	if c.Whole {
		fit -= fit % int64(staff.Workers)
	} else {
		fit = min(fit, maxSpread)
	}
	c.part = max(float64(min(threads, perWorker))/float64(runsPerThread*staff.Threads), 1/float64(max(fit, 1)))
	return c
}

// recall has whole runs spread once their sweep has drained so far that workers are to spare.
// The latest go first, since they have most left to do.
func (m *Machine) recall(busy *workload) {
	if workers, vacant := m.workers(); m.now-m.stirred < draining || vacant*spareOneIn < workers {
		return
	}
	for _, r := range slices.Backward(m.runs) {
		if c := r.computing; c != nil && c.Whole && busy.spread < maxSpread {
			c.Whole = false
			busy.spread++
			m.actions.Recall = append(m.actions.Recall, r.Name)
		}
	}
}
