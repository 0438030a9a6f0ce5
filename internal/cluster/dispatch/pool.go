// Package dispatch decides which shards go to which worker and which results count.
//
// A Pool is a state machine without sockets, clocks or goroutines: events and
// ticks go in, and Actions come out. The same events always give the same actions.
//
// A round is a range of shards that must each be counted once. It is held as a
// tree of pieces. When a piece's holder dies, falls silent or lags, the piece is
// divided among the others, and whichever finishes first, the holder or all of
// the parts, settles it. So nothing is ever taken away from a worker that might
// still answer, and suspecting a healthy one wastes work but loses none.
// A holder may also give back the end of its piece to an idle worker: see help.go.
// And it may hold a result from before its last coordinator was lost: see held.go.
//
// A member may be another coordinator, which relays its range to its own workers
// through its own Pool and answers with their merged result.
package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// TickEvery is the time that one call of Tick stands for. Time is counted in
// ticks so that a process which was itself stalled does not blame the others.
const TickEvery = 50 * time.Millisecond

// Waits, in ticks.
const (
	// Silence is how long a member may go unheard before its work is given to others.
	Silence = 16
	// shun is how long a member that lost a race gets no new work.
	shun = 200
)

// Range is the shards from From up to, not including, To.
type Range struct{ From, To int }

// Len counts the shards.
func (r Range) Len() int { return r.To - r.From }

// MemberID names a member for as long as its link lasts. Links deliver in order or break.
type MemberID uint64

// RoundID names a round.
type RoundID uint64

// Ticket names one attempt by one member at one range.
type Ticket uint64

// Result is the answer for a range.
type Result[R any] interface {
	// Join returns the answer for this range and some disjoint ones. It changes none of them.
	Join(...R) R
	// Conflicts reports whether an answer for the same range differs.
	Conflicts(R) bool
}

// Assign tells a member to compute a range.
type Assign struct {
	Member MemberID
	Ticket Ticket
	Round  RoundID
	Shards Range
}

// Cancel tells a member that an attempt is no longer needed.
type Cancel struct {
	Member MemberID
	Ticket Ticket
}

// Part is a result that is sure to be among its round's Parts, if the round gets that far.
type Part[R any] struct {
	Round  RoundID
	Result R
}

// Done ends a round. Unless Err returns an error, Parts cover each of its shards exactly once.
type Done[R Result[R]] struct {
	Round   RoundID
	Parts   []R
	failure error
	doubles []double[R]
}

// A double is a range that was answered twice.
type double[R any] struct {
	shards        Range
	first, second R
}

// Err says why the round has failed, if it has. It compares the results of the ranges that were answered
// twice, which can take long. That is left to the caller, so that it never holds up the Pool's heartbeats.
func (d Done[R]) Err() error {
	return cmp.Or(parallel.Try(len(d.doubles), func(i int) error {
		if twice := d.doubles[i]; twice.first.Conflicts(twice.second) {
			return fmt.Errorf("shards %d to %d: %w", twice.shards.From, twice.shards.To-1, ErrConflict)
		}
		return nil
	}), d.failure)
}

// Actions is what the caller must do, in the order of the fields.
type Actions[R Result[R]] struct {
	Assign  []Assign
	AskBack []AskBack
	Cancel  []Cancel
	Part    []Part[R]
	Done    []Done[R]
}

// Stats counts what a Pool has done beyond the plain path.
type Stats struct {
	// Reassigned counts pieces taken over from a dead, silent or failing member, Raced those from a slow one.
	Reassigned, Raced int
	// GivenBack counts the ranges that a busy worker passed on to an idle one.
	GivenBack int
	// Ignored counts results that came late or twice.
	Ignored int
}

type member struct {
	id           MemberID
	relay        bool
	threads      int
	memory       int64
	engaged      int                 // threads
	heard        int                 // tick
	shunned      int                 // until this tick
	load         [Unattended + 1]int // shards it is working on, by priority
	wholes       int                 // Whole rounds that it holds
	gone         bool
	tenthsStolen int
	held         Holdings
}

func (m *member) loadUpTo(priority Priority) (shards int) {
	for _, load := range m.load[:priority+1] {
		shards += load
	}
	return shards
}

// Pool shares rounds among members. It is not safe for concurrent use.
type Pool[R Result[R]] struct {
	now     int
	members []*member
	byID    map[MemberID]*member
	rounds  []*round[R]
	pieces  map[Ticket]*piece[R]
	jobs    map[string]*job
	serial  uint64
	actions Actions[R]
	stats   Stats
	// Since a relay was lost, this many threads are awaited until this tick. It had lostThreads of them.
	regroupThreads, regroupTill, lostThreads int
}

// NewPool returns a pool without members.
func NewPool[R Result[R]]() *Pool[R] {
	return &Pool[R]{byID: map[MemberID]*member{}, pieces: map[Ticket]*piece[R]{}, jobs: map[string]*job{}}
}

// Actions returns what has been decided since the last call.
func (p *Pool[R]) Actions() Actions[R] {
	actions := p.actions
	p.actions = Actions[R]{}
	return actions
}

// Stats returns the totals so far.
func (p *Pool[R]) Stats() Stats { return p.stats }

// Join adds a worker or, if relay is set, another coordinator.
func (p *Pool[R]) Join(threads int, relay bool, held Holdings) MemberID {
	p.serial++
	m := &member{id: MemberID(p.serial), relay: relay, threads: threads, heard: p.now, held: held}
	p.members = append(p.members, m)
	p.byID[m.id] = m
	p.welcome()
	return m.id
}

// Hear notes a sign of life from a member.
func (p *Pool[R]) Hear(id MemberID) {
	if m := p.byID[id]; m != nil {
		m.heard = p.now
	}
}

// Update takes what a member says of itself. A relay's threads change as its workers come and go.
func (p *Pool[R]) Update(id MemberID, threads int, held Holdings) {
	if m := p.byID[id]; m != nil {
		grown := threads > m.threads
		m.threads, m.held = threads, held
		if grown {
			p.welcome()
		}
	}
}

// Leave removes a member whose link has broken.
func (p *Pool[R]) Leave(id MemberID) {
	m := p.byID[id]
	if m == nil {
		return
	}
	wasLive := p.live(m)
	m.gone = true
	if wasLive {
		p.regroupThreads -= m.threads
		p.awaitWorkersOf(m)
	}
	delete(p.byID, id)
	p.members = slices.DeleteFunc(p.members, func(other *member) bool { return other == m })
	p.repair()
}

// Live reports whether a member can be given work.
func (p *Pool[R]) Live(id MemberID) bool { return p.live(p.byID[id]) }

// Threads counts the threads of the live members, or only of those that are not relays.
func (p *Pool[R]) Threads(local bool) int {
	return sumThreads(p.eligible(local))
}

// Tick moves time on by TickEvery.
func (p *Pool[R]) Tick() {
	p.now++
	p.expireJobs()
	for _, m := range p.members {
		if p.now-m.heard == Silence {
			p.awaitWorkersOf(m)
		}
	}
	p.repair()
	for _, r := range filter(p.rounds, func(r *round[R]) bool { return !r.Whole }) {
		p.hurry(r)
	}
}

func (p *Pool[R]) live(m *member) bool {
	return m != nil && !m.gone && m.threads > 0 && p.now-m.heard < Silence
}

// eligible lists the live members, in the order they joined.
func (p *Pool[R]) eligible(local bool) []*member {
	return filter(p.members, func(m *member) bool { return p.live(m) && (!local || !m.relay) })
}

// preferred is eligible without the members who do not suit the round, unless there are no others.
func (p *Pool[R]) preferred(r *round[R]) []*member {
	all := r.roomy(p.eligible(r.Local))
	if good := filter(all, func(m *member) bool { return p.suits(m, r) }); len(good) > 0 {
		return good
	}
	return all
}

// idle lists the trusted members that have nothing to do that is as urgent as a round.
// In the background, those with a Whole round count only if all have one.
func (p *Pool[R]) idle(r *round[R], local bool) []*member {
	members := p.eligible(local)
	vacant := func(m *member) bool { return m.wholes == 0 && !m.relay }
	if r.Priority != Foreground && slices.ContainsFunc(members, vacant) {
		members = filter(members, func(m *member) bool { return m.wholes == 0 })
	}
	return filter(members, func(m *member) bool { return m.loadUpTo(r.Priority) == 0 && p.suits(m, r) })
}

func (p *Pool[R]) suits(m *member, r *round[R]) bool {
	return p.trusted(m) && !r.failed[m] && m.memory >= r.LeastMemory && m.threadsFor(&r.Round) > 0
}

func (p *Pool[R]) trusted(m *member) bool { return p.live(m) && m.shunned <= p.now }

func sumThreads(members []*member) (threads int) {
	for _, m := range members {
		threads += m.threads
	}
	return threads
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !keep(x) })
}
