// Package lead decides which coordinator leads a run and what it seals.
//
// A Machine is a state machine without sockets, clocks or goroutines: events and
// ticks go in, and Actions come out. Every action is answered by one event.
//
// There are no leases. Coordinators hear from each other several times a second,
// and when a run's leader falls silent the best-ranked survivor claims the run.
// Two may both think it is their turn; the journal's epoch lets only one seal.
package lead

import (
	"cmp"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// Waits, in ticks of dispatch.TickEvery.
const (
	retryWrite   = 2
	retryFailure = 20
	// truce is how long a deposed leader leaves the run alone. It doubles each time, so
	// that two coordinators who cannot hear each other let one of them finish.
	truce = 40
)

// Limits on the runs that one coordinator computes at once. The others wait their turn.
const (
	maxForeground = 8
	minBackground = 2
	maxBackground = 32
	// backlogPerThread is how many resolvers of background work keep one thread busy.
	backlogPerThread = 8000
)

// Actions is what the caller must do.
type Actions struct {
	// Abandon stops the computations for these runs. Each is still answered by Computed.
	Abandon []string
	// Compute asks for a seal for every phase of each run's plan, and is answered by Computed.
	Compute []journal.Run
	// Claim, Seal and Alarm are journal writes, each answered by Written.
	Claim []journal.Claim
	Seal  []journal.Sealing
	Alarm []journal.Alarm
}

// run is a pending run, or one with an action under way.
type run struct {
	journal.Run
	seen         int // tick at which this version arrived
	notBefore    int // tick
	failures     int
	deposed      int          // times
	writing      bool         // a write is under way
	writtenOver  uint64       // the run's version when that write began
	writingSince int          // tick of the first write that the journal has not answered, or 0
	computing    *journal.Run // as it was when the computation began
	abandoned    bool
	seals        []journal.Seal // computed for the run's inputs
	alarm        string         // to be raised
}

// Machine is one coordinator's view of the runs. It is not safe for concurrent use.
type Machine struct {
	name, model string
	peerCount   int
	now         int
	threads     int
	version     uint64
	touched     int // tick of the last news from the journal
	peers       []*peer
	runs        []*run // oldest first
	byName      map[string]*run
	actions     Actions
}

// New returns the machine of a coordinator that has this many peers and leads runs of one model version.
func New(name, model string, peers int) *Machine {
	return &Machine{name: name, model: model, peerCount: peers, now: 1, byName: map[string]*run{}}
}

// Actions returns what has been decided since the last call.
func (m *Machine) Actions() Actions {
	actions := m.actions
	m.actions = Actions{}
	return actions
}

// Version is the journal version after which changes are wanted.
func (m *Machine) Version() uint64 { return m.version }

// Leads reports whether this coordinator made the latest claim that it knows of on a run in hand.
func (m *Machine) Leads(run string) bool {
	r := m.byName[run]
	return r != nil && r.Coordinator == m.name
}

// See takes an answer from the journal's Changes, empty or not.
func (m *Machine) See(changes journal.Changes) {
	m.version, m.touched = max(m.version, changes.Version), m.now
	for _, state := range changes.Runs {
		m.update(state)
	}
	m.decide()
}

// Tick moves time on by dispatch.TickEvery. Threads is how many this coordinator can reach.
func (m *Machine) Tick(threads int) {
	m.now++
	m.threads = threads
	m.decide()
}

// Written takes the journal's answer to a Claim, Seal or Alarm for the named run.
func (m *Machine) Written(name string, state journal.Run, err error) {
	r := m.byName[name]
	if r == nil {
		return
	}
	r.writing, r.notBefore = false, m.now+retryWrite
	switch fault.KindOf(err) {
	case "":
		r.writingSince = 0
		m.update(state)
		if state.Version > r.writtenOver { // Changes may have brought this version first.
			r.notBefore = 0
		}
	case fault.Refused:
		r.writingSince = 0
	case fault.BadInput, fault.NotFound:
		// The trouble is this run's, and must not make the coordinator look cut off.
		r.writingSince = 0
		m.backOff(r)
	default:
	}
	m.decide()
}

// Computed takes the outcome of a Compute for the named run.
func (m *Machine) Computed(name string, seals []journal.Seal, err error) {
	r := m.byName[name]
	if r == nil || r.computing == nil {
		return
	}
	current := r.computing.Inputs == r.Inputs && !r.abandoned
	r.computing, r.abandoned = nil, false
	switch {
	case !current:
	case err == nil:
		r.seals = seals
	case errors.Is(err, dispatch.ErrConflict):
		r.alarm = err.Error()
	default:
		m.backOff(r)
	}
	m.decide()
}

// backOff keeps a run that fails every time from taking up the cluster.
func (m *Machine) backOff(r *run) {
	r.notBefore = m.now + retryFailure<<min(r.failures, 5)
	r.failures++
}

func (m *Machine) update(state journal.Run) {
	r := m.byName[state.Name]
	if r == nil {
		r = &run{}
		m.byName[state.Name] = r
		m.runs = append(m.runs, r)
	} else if state.Version <= r.Version {
		return
	}
	if r.Inputs != state.Inputs {
		r.seals, r.alarm, r.failures = nil, "", 0
	}
	r.notBefore, r.writingSince = 0, 0
	if r.Coordinator == m.name && state.Coordinator != m.name && state.Pending() {
		r.deposed++
	}
	r.Run, r.seen = state, m.now
}

func (m *Machine) decide() {
	busy, able := m.underWay(), m.Standing().Able
	m.runs = slices.DeleteFunc(m.runs, func(r *run) bool {
		m.advance(r, &busy, able)
		// A write's answer can overtake Changes, which must not then bring back an older state.
		over := !m.wanted(r) && !r.writing && r.computing == nil && r.Version <= m.version
		if over {
			delete(m.byName, r.Name)
		}
		return over
	})
}

func (m *Machine) wanted(r *run) bool { return r.Pending() && r.Model == m.model }

func (m *Machine) advance(r *run, busy *workload, able bool) {
	mine := m.wanted(r) && r.Coordinator == m.name
	if r.computing != nil && !r.abandoned && (!mine || r.computing.Inputs != r.Inputs || r.computing.Background != r.Background) {
		r.abandoned = true
		m.actions.Abandon = append(m.actions.Abandon, r.Name)
	}
	if !m.wanted(r) || r.writing || r.computing != nil || m.now < r.notBefore {
		return
	}
	switch {
	case mine && (r.seals != nil || r.alarm != ""):
		m.seal(r)
	case !busy.admits(r, m.threads):
	case mine:
		busy.add(r)
		r.computing = new(r.Run)
		m.actions.Compute = append(m.actions.Compute, r.Run)
	case m.myTurn(r, able):
		busy.add(r)
		m.beginWrite(r)
		m.actions.Claim = append(m.actions.Claim, journal.Claim{Run: r.Name, Coordinator: m.name, After: r.Epoch})
	}
}

func (m *Machine) beginWrite(r *run) {
	r.writing, r.writtenOver, r.writingSince = true, r.Version, cmp.Or(r.writingSince, m.now)
}

// workload sums the runs that are being claimed or computed.
type workload struct {
	foreground, background int
	backlog                int64 // resolvers in the background
}

func (m *Machine) underWay() (w workload) {
	for _, r := range m.runs {
		if r.computing != nil || r.writing && r.Coordinator != m.name {
			w.add(r)
		}
	}
	return w
}

func (w *workload) add(r *run) {
	if r.Background {
		w.background++
		w.backlog += r.Resolvers
	} else {
		w.foreground++
	}
}

// admits lets a second background run fill the gaps between the rounds of the first, and more if they are small.
func (w *workload) admits(r *run, threads int) bool {
	if !r.Background {
		return w.foreground < maxForeground
	}
	return w.background < minBackground ||
		w.background < maxBackground && w.backlog < int64(threads)*backlogPerThread
}
