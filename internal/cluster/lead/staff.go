package lead

import (
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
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
	// A run takes about so many bytes besides its play.
	bytesPerRun = 44 << 20
	// maxSpread bounds the background runs whose results one coordinator merges.
	maxSpread = 32
	// There are runs enough if fewer than one worker in spareOneIn would have none.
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

// room tells gaps from idle workers only if the runs will not fill both.
func (m *Machine) room(busy *workload) Room {
	const rounding = 1e-6
	switch booked := busy.booked + rounding; {
	case m.staff.Threads == 0 || booked > 1:
		return Full
	case booked*runsPerThread > 1 && busy.expected < runsPerThread*m.allUse(busy).Workers:
		return Gaps
	default:
		return Idle
	}
}

// SetStaff takes the present one.
func (m *Machine) SetStaff(staff Staff) { m.staff = staff }

// A Use is what a coordinator tells its peers of its Staff and its background runs.
type Use struct {
	Workers, Vacant int
	// Spread counts the runs that are not Whole, and InWholes the resolvers of the others.
	Spread   int
	InWholes int64
	Room     Room
}

func (m *Machine) ownUse(busy *workload) Use {
	return Use{m.staff.Workers, m.staff.Vacant, busy.spread, busy.inWholes, m.room(busy)}
}

// allUse sums that of the whole cluster, apart from its Room.
func (m *Machine) allUse(busy *workload) Use {
	all := Use{Workers: m.staff.Workers, Vacant: m.staff.Vacant, Spread: busy.spread, InWholes: busy.inWholes}
	for _, p := range m.peers {
		if m.now-p.heard < dispatch.Silence {
			all.Workers, all.Vacant = all.Workers+p.Workers, all.Vacant+p.Vacant
			all.Spread, all.InWholes = all.Spread+p.Spread, all.InWholes+p.InWholes
		}
	}
	return all
}

// hasPlenty reports whether there are background runs enough for nearly all workers.
func (m *Machine) hasPlenty(busy *workload) bool {
	workers := m.allUse(busy).Workers
	return (workers-busy.expected)*spareOneIn < workers
}

// plan says how a run would be computed if it were admitted now.
func (m *Machine) plan(r *journal.Run, priority dispatch.Priority, busy *workload) Computation {
	c, staff := Computation{Run: *r, Priority: priority, part: 1}, m.staff
	if staff.Threads == 0 {
		return c
	}
	threads := int(min(max(r.Resolvers/resolversPerThread, 1), mostThreads))
	bytes := bytesPerRun + engine.FootprintOf(r.Resolvers, engine.UsualSites).Alone()
	perWorker, fit := staff.Threads/max(staff.Workers, 1), staff.Memory/bytes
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

// recall has whole runs spread once their sweep is draining, and workers are to spare. The sweep waits for those that
// are furthest behind, and widening a play repays its cost only if it gains much. So they go first, and only as many
// as can each have several workers.
func (m *Machine) recall(busy *workload) {
	const fewest, most = 2, 4
	all := m.allUse(busy)
	each := min(max(all.Workers/spareOneIn, fewest), most)
	for m.now-m.stirred >= draining && busy.spread < maxSpread && (all.Spread+1)*each <= all.Vacant+1 {
		var last *run
		for _, r := range m.runs {
			if c := r.computing; c != nil && c.Whole && (last == nil || c.fraction < last.computing.fraction) {
				last = r
			}
		}
		if last == nil {
			return
		}
		last.computing.Whole = false
		busy.spread++
		all.Spread++
		m.actions.Recall = append(m.actions.Recall, last.Name)
	}
}

// Advance takes how much of a run's computation is done, from 0 to 1.
func (m *Machine) Advance(name string, fraction float64) {
	if r := m.byName[name]; r != nil && r.computing != nil {
		r.computing.fraction = fraction
	}
}
