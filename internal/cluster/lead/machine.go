// Package lead decides which coordinator leads a run and what it seals.
//
// A Machine is a state machine without sockets, clocks or goroutines: events and
// ticks go in, and Actions come out. Every action is answered by one event.
//
// There are no leases. Coordinators hear from each other several times a second,
// and when a run's leader falls silent the best-ranked survivor claims the run.
// Two may both think it is their turn; the journal's epoch lets only one seal.
// Two that cannot hear each other at all keep a truce: see truce.go.
package lead

import (
	"cmp"
	"context"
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
)

// maxFailures is how often a run's computation may fail, on several workers each time, before the run is halted.
const maxFailures = 2

// Actions is what the caller must do.
type Actions struct {
	// Abandon stops the computations for these runs. Each is still answered by Computed.
	Abandon []string
	// Displace stops those that are to begin again under another priority, but only where that loses nothing:
	// in a round, whose work the workers keep. Each is still answered by Computed, and may yet be abandoned.
	Displace []string
	// Recall has these runs, which were begun Whole, go on spread over the workers.
	Recall []string
	// Compute asks for a seal for every phase of each run's plan, and is answered by Computed.
	Compute []Computation
	// Claim, Seal, Alarm and Halt are journal writes, each answered by Written.
	Claim []journal.Claim
	Seal  []journal.Sealing
	Alarm []journal.Alarm
	Halt  []journal.Halt
}

// A Computation is a run as it was when its computing began.
type Computation struct {
	journal.Run
	Priority dispatch.Priority
	// Whole gives the run to one worker, as one task.
	Whole bool
	// part is that of the workers' room which it takes, and fraction how much of it is done.
	part, fraction float64
}

// run is a pending run, or one with an action under way.
type run struct {
	journal.Run
	seen         int // tick at which this version arrived
	ledSince     int // tick at which a version first named the present leader
	notBefore    int // tick
	failures     int
	setbacks     int    // failures and other errors, which lengthen the next pause
	writing      bool   // a write is under way
	writtenOver  uint64 // the run's version when that write began
	writingSince int    // tick of the first write that the journal has not answered, or 0
	claiming     bool   // that write is a claim
	computing    *Computation
	defeats      defeats
	abandoned    bool
	displaced    bool           // until it is computed again
	polled       bool           // somebody has asked about it again after a pause
	seals        []journal.Seal // computed for the run's inputs
	early        []journal.Seal // of its first phases, while the others are being computed
	alarm        string         // to be raised
	halt         string         // the reason, to be saved
	had          journal.Memory // as in an OutgrownError, if that is the reason
}

// Machine is one coordinator's view of the runs. It is not safe for concurrent use.
type Machine struct {
	name, model string
	peerCount   int
	now         int
	threads     int
	staff       Staff
	memory      journal.Memory
	use         Use
	version     uint64
	stirred     int // tick at which a run last came or was begun
	touched     int // tick of the last news from the journal
	peers       []*peer
	runs        []*run // oldest first
	byName      map[string]*run
	actions     Actions
	// awaited holds the tick at which each run was last asked about, and asked those asked about here.
	awaited, asked map[string]int
	// opened holds the sweeps that have finished a run since nothing was pending.
	opened map[string]bool
	// tried holds the memory with which each family has last failed here.
	tried map[family]journal.Memory
	// isolated is the last tick in which it was cut off. Until listensUntil it then waits to hear from its peers.
	isolated, listensUntil int

	// OnlyAwaited leaves the runs alone for which nobody is waiting.
	OnlyAwaited bool
}

// New returns the machine of a coordinator that has this many peers and leads runs of one model version.
func New(name, model string, peers int) *Machine {
	return &Machine{
		name: name, model: model, peerCount: peers, now: 1,
		byName: map[string]*run{}, awaited: map[string]int{}, asked: map[string]int{}, opened: map[string]bool{},
		tried: map[family]journal.Memory{},
	}
}

// Actions returns what has been decided since the last call.
func (m *Machine) Actions() Actions {
	actions := m.actions
	m.actions = Actions{}
	return actions
}

// Version is the journal version after which changes are wanted.
func (m *Machine) Version() uint64 { return m.version }

// Needs reports whether a run is still waiting for the reports of these inputs, whoever leads it.
func (m *Machine) Needs(run string, inputs journal.Inputs) bool {
	r := m.byName[run]
	return r != nil && m.wanted(r) && r.Inputs == inputs
}

// Superseded reports whether another coordinator has taken a run over since a claim.
func (m *Machine) Superseded(claim journal.Claim) bool {
	r := m.byName[claim.Run]
	return r != nil && r.Epoch > claim.After && r.Coordinator != claim.Coordinator
}

// See takes an answer from the journal's Changes, empty or not.
func (m *Machine) See(changes journal.Changes) {
	if journal.Era(changes.Version) > journal.Era(m.version) {
		for _, r := range m.runs { // A recovery may have lost it, or any of its versions. If not, it is listed.
			r.Run = journal.Run{Name: r.Name, Deleted: true}
		}
	}
	for _, state := range changes.Runs {
		if r := m.byName[state.Name]; m.version > 0 && (r == nil || r.Head != state.Head) {
			m.awaited[state.Name] = m.now // Whoever has just written to it has had no time to ask.
		}
		m.update(state)
	}
	for _, r := range m.runs {
		if m.now-m.touched > outOfTouch && r.failures == 0 { // It may have failed only for want of the journal.
			r.notBefore = 0
		}
	}
	m.version, m.touched = max(m.version, changes.Version), m.now
	m.decide()
}

// Tick moves time on by dispatch.TickEvery. Threads is how many this coordinator can reach.
func (m *Machine) Tick(threads int) {
	m.now++
	m.threads = threads
	m.forgetWaiters()
	m.noteIsolation()
	m.decide()
}

// Written takes the journal's answer to a write for the named run.
func (m *Machine) Written(name string, state journal.Run, err error) {
	r := m.byName[name]
	if r == nil {
		return
	}
	r.writing = false
	r.claiming = false
	r.notBefore = m.now + retryWrite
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
		if r.seals != nil && fault.KindOf(err) == fault.BadInput { // The same reports would be turned away again.
			r.seals, r.halt = nil, err.Error()
		}
	default:
	}
	m.decide()
}

// Priority returns the present one of a run that is being computed, or else the given one.
func (m *Machine) Priority(name string, given dispatch.Priority) dispatch.Priority {
	if r := m.byName[name]; r != nil && r.computing != nil {
		return r.computing.Priority
	}
	return given
}

// Interim takes the seals of a run's first phases, ahead of Computed.
func (m *Machine) Interim(name string, seals []journal.Seal) {
	if r := m.byName[name]; r != nil && r.computing != nil {
		r.early = seals
		m.decide()
	}
}

// Computed takes the outcome of a Compute for the named run.
func (m *Machine) Computed(name string, seals []journal.Seal, err error) {
	r := m.byName[name]
	if r == nil || r.computing == nil {
		return
	}
	current := r.computing.Inputs == r.Inputs && !r.abandoned
	r.computing, r.abandoned = nil, false
	r.early = nil
	outgrown, lacksMemory := errors.AsType[OutgrownError](err)
	switch {
	case !current, r.displaced && errors.Is(err, context.Canceled):
	case err == nil:
		r.seals = seals
	case errors.Is(err, dispatch.ErrConflict):
		r.alarm = err.Error()
	case lacksMemory:
		r.halt, r.had = err.Error(), outgrown.Had
		m.tried[r.family()] = outgrown.Had
	case fault.KindOf(err) == fault.Unavailable: // It is not the run's fault.
		m.backOff(r)
	default:
		r.failures++
		if r.failures < maxFailures {
			m.backOff(r)
		} else {
			r.halt = err.Error()
		}
	}
	m.decide()
}

// backOff keeps a run that fails every time from taking up the cluster.
func (m *Machine) backOff(r *run) {
	r.notBefore = m.now + retryFailure<<min(r.setbacks, 5)
	r.setbacks++
}

func (m *Machine) update(state journal.Run) {
	r := m.byName[state.Name]
	if r == nil {
		r, m.stirred = &run{}, m.now
		m.byName[state.Name] = r
		m.runs = append(m.runs, r)
	} else if state.Version <= r.Version {
		return
	}
	if r.Inputs != state.Inputs || state.Halted != "" {
		r.seals = nil
		r.alarm = ""
		r.halt, r.had = "", journal.Memory{}
		r.failures = 0
		r.setbacks = 0
	}
	r.notBefore, r.writingSince = 0, 0
	if r.Coordinator == m.name && state.Coordinator != m.name && state.Pending() {
		r.defeats.all++
		r.defeats.latest = state.Version
	}
	if r.Coordinator != state.Coordinator || r.ledSince == 0 {
		r.ledSince = m.now
	}
	r.Run, r.seen = state, m.now
	m.notePioneer(r)
}

func (m *Machine) decide() {
	busy, able := m.underWay(), m.able()
	for _, r := range m.runs {
		m.advance(r, &busy, able)
	}
	m.runs = slices.DeleteFunc(m.runs, func(r *run) bool {
		// A write's answer can overtake Changes, which must not then bring back an older state.
		over := !m.wanted(r) && !r.AwaitsMemory() && !r.writing && r.computing == nil && r.Version <= m.version
		if over {
			delete(m.byName, r.Name)
		}
		return over
	})
	if len(m.runs) == 0 {
		clear(m.opened)
		clear(m.tried)
	}
	m.recall(&busy)
	m.use = m.ownUse(&busy)
}

func (m *Machine) wanted(r *run) bool { return r.Pending() && r.Model == m.model }

// advance begins to compute along with the claim, which is seldom refused.
func (m *Machine) advance(r *run, busy *workload, able bool) {
	priority := m.priority(r)
	resumes := m.mayResume(r, able)
	due := (m.wanted(r) || resumes) && (priority != dispatch.Unattended || !m.OnlyAwaited)
	mine := due && !resumes && (r.Coordinator == m.name || r.claiming)
	c := r.computing
	switch {
	case c == nil || r.abandoned:
	case !mine || c.Inputs != r.Inputs:
		r.abandoned, r.displaced = true, false
		m.actions.Abandon = append(m.actions.Abandon, r.Name)
	case r.displaced:
		c.Priority = priority
	case busy.displaces(c.Priority, priority):
		r.polled = r.polled || priority < c.Priority
		r.displaced, c.Priority = true, priority
		m.actions.Displace = append(m.actions.Displace, r.Name)
	}
	if !due || r.writing || m.now < r.notBefore {
		return
	}
	switch {
	case resumes:
		m.claim(r)
	case r.early != nil && mine && !r.abandoned:
		m.sealEarly(r)
	case r.computing != nil:
		if mine && able && m.renewalDue(r) {
			m.claim(r)
		}
	case mine && (r.seals != nil || r.alarm != ""):
		m.seal(r)
	case mine && r.halt != "":
		if m.memory.Coordinator >= m.leastToLead(r) { // Otherwise a larger peer takes it over.
			m.beginWrite(r)
			m.actions.Halt = append(m.actions.Halt,
				journal.Halt{Run: r.Name, Version: r.Version, Reason: r.halt, Outgrown: r.had})
		}
	case mine || m.myTurn(r, able, m.room(busy)):
		m.admit(r, mine, busy)
	}
}

// admit begins a run if there is room for it.
func (m *Machine) admit(r *run, mine bool, busy *workload) {
	c := m.plan(&r.Run, m.priority(r), busy)
	if resumes := r.displaced && r.polled && busy.readmits(); !resumes && (!busy.admits(&c) || m.follows(r, busy)) {
		return
	}
	if !mine {
		m.claim(r)
		r.claiming = true
	}
	if r.seals == nil {
		m.stirred = m.now
		r.computing, r.displaced = new(c), false
		busy.add(r.computing)
		m.actions.Compute = append(m.actions.Compute, c)
	}
}

func (m *Machine) claim(r *run) {
	m.beginWrite(r)
	m.actions.Claim = append(m.actions.Claim, journal.Claim{Run: r.Name, Coordinator: m.name, After: r.Epoch})
}

func (m *Machine) beginWrite(r *run) {
	r.writing = true
	r.writtenOver = r.Version
	r.writingSince = cmp.Or(r.writingSince, m.now)
}
