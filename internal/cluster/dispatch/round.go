package dispatch

import (
	"errors"
	"slices"
)

// ErrConflict means that one range gave two different results.
var ErrConflict = errors.New("two different results under one key")

// maxFailures is how many times the same shards may fail before their round does.
const maxFailures = 3

// Priority says how urgent work is. Workers pause the less urgent.
type Priority int

// The priorities, most urgent first.
const (
	// Foreground work has somebody waiting for it.
	Foreground Priority = iota
	// Background work is that of a sweep for which somebody is waiting.
	Background
	// Unattended work has nobody waiting for it.
	Unattended
)

func (p Priority) String() string { return [...]string{"foreground", "background", "unattended"}[p] }

// Round is work to share out.
type Round struct {
	// Task names the work in Holdings.
	Task string
	// Job is the same for all rounds of one rehearsal.
	Job string
	// Operator is whom the job is for.
	Operator string
	Shards   Range
	Priority Priority
	// Local keeps the round from relays. It is set for work that is itself being relayed.
	Local bool
	// Urgent spends idle workers' time to shorten it: see urgent.go.
	Urgent bool
	// Aside keeps it from the threads that are engaged, unless there are no others.
	Aside bool
	// Whole gives all the Shards to one member: see whole.go.
	Whole bool
	// PerThread, unless zero, is how many shards one thread is worth to a job in the background: see crew.go.
	PerThread int
	// Poll asks every member about the whole range instead of splitting it,
	// and makes do with the answers of those who reply in good time.
	Poll bool
	// LeastMemory keeps it from members with less, unless there are no others. It rises above any who runs out.
	LeastMemory int64
}

type round[R any] struct {
	Round
	id       RoundID
	root     *piece[R]
	started  int // tick
	progress int // tick of the latest result or race
	pace     int // ticks that the latest result took
	// half is one more than the ticks that half of its shards took, or zero.
	half int
	// direct counts the shards that the pool's own workers have answered for.
	direct   int
	answered bool
	races    int
	doubles  []double[R]
	// failed holds the members who reported an error. The task may be to blame, so other rounds still use them.
	failed map[*member]bool
}

type share struct {
	shards Range
	holder *member // nil for a root, and for shards that have yet to be given out
	among  int     // threads in the pool when the share was cut
}

// A piece is settled by its holder's result or by the results of all its parts.
type piece[R any] struct {
	share
	round    *round[R]
	parent   *piece[R]
	parts    []*piece[R]
	ticket   Ticket
	given    int  // tick
	running  bool // the holder has neither answered nor been cancelled
	begun    int  // shards, by the holder's word
	failures int
	raced    bool
	asked    bool // to give back shards, and has not answered
	firm     bool // it would give back none
	settled  bool
	result   R
}

// Start opens a round. It stays open, while there are no members too, until Done or Abandon.
func (p *Pool[R]) Start(spec Round) RoundID {
	p.serial++
	r := &round[R]{Round: spec, id: RoundID(p.serial), started: p.now, progress: p.now, failed: map[*member]bool{}}
	r.root = &piece[R]{share: share{shards: spec.Shards}, round: r}
	p.rounds = append(p.rounds, r)
	if spec.Poll {
		p.poll(r)
	} else {
		p.reassign(r)
	}
	return r.id
}

// Abandon closes a round without a Done.
func (p *Pool[R]) Abandon(id RoundID) {
	if r := p.find(id); r != nil {
		p.close(r)
	}
}

// Advance takes a member's word on how many shards of an attempt it has begun.
func (p *Pool[R]) Advance(from MemberID, ticket Ticket, shards int) {
	if pc := p.pieces[ticket]; pc != nil && pc.holder.id == from {
		pc.firm = pc.firm && pc.begun > 0 // It may have been asked before it could tell its pace.
		pc.begun = min(shards, pc.shards.Len())
	}
}

// Progress estimates how many of an open round's shards are done.
func (p *Pool[R]) Progress(id RoundID) int {
	if r := p.find(id); r != nil {
		return r.root.progress()
	}
	return 0
}

func (pc *piece[R]) progress() (shards int) {
	if pc.settled {
		return pc.shards.Len()
	}
	for _, part := range pc.parts {
		shards += part.progress()
	}
	if pc.holder != nil && !pc.holder.relay && !pc.round.Whole {
		return max(shards, pc.begun-pc.holder.threads) // Each thread has one in hand.
	}
	return max(shards, pc.begun)
}

func (pc *piece[R]) settledShards() (shards int) {
	if pc.settled {
		return pc.shards.Len()
	}
	for _, part := range pc.parts {
		shards += part.settledShards()
	}
	return shards
}

func (p *Pool[R]) find(id RoundID) *round[R] {
	if i := slices.IndexFunc(p.rounds, func(r *round[R]) bool { return r.id == id }); i >= 0 {
		return p.rounds[i]
	}
	return nil
}

// Finish takes a member's result. One that comes late or twice is only compared with what counts.
func (p *Pool[R]) Finish(from MemberID, ticket Ticket, result R) {
	pc := p.pieces[ticket]
	if pc == nil || pc.holder.id != from {
		p.stats.Ignored++
		return
	}
	pc.stop()
	r := pc.round
	if pc.settled {
		p.stats.Ignored++
	} else {
		r.answered = true
		r.progress = p.now
		r.pace = p.now - r.started
		if !pc.holder.relay {
			r.direct += pc.shards.Len()
		}
	}
	p.settle(pc, result)
	if r.half == 0 && 2*r.root.settledShards() >= r.Shards.Len() {
		r.half = p.now - r.started + 1
	}
	if r.finished() {
		p.end(r, nil)
	} else {
		p.repeatRest(r)
		p.help(r)
	}
}

// Fail takes a member's word that it could not compute its range.
func (p *Pool[R]) Fail(from MemberID, ticket Ticket, err error) {
	pc := p.pieces[ticket]
	if pc == nil || pc.holder.id != from || !pc.stop() {
		return
	}
	pc.round.failed[pc.holder] = true
	if !LacksMemory(err) || !p.outgrow(pc.round, pc.holder) {
		pc.failures++
	}
	if pc.failures >= maxFailures || errors.Is(err, ErrConflict) {
		p.end(pc.round, err)
		return
	}
	p.repair()
}

// settle records a piece's result, and then its parent's if this was the last part.
func (p *Pool[R]) settle(pc *piece[R], result R) {
	r := pc.round
	if pc.settled {
		if !r.Poll {
			r.doubles = append(r.doubles, double[R]{pc.shards, pc.result, result})
		}
		return
	}
	pc.settled, pc.result = true, result
	if pc.raced && pc.running {
		pc.holder.shunned = p.now + shun
	}
	pc.walk(p.cancel)

	switch parent := pc.parent; {
	case parent == r.root:
		p.actions.Part = append(p.actions.Part, Part[R]{r.id, result})
	case parent.partsSettled():
		results := parent.results()
		p.settle(parent, results[0].Join(results[1:]...))
	}
}

// results lists those of the parts that are settled.
func (pc *piece[R]) results() (results []R) {
	for _, part := range pc.parts {
		if part.settled {
			results = append(results, part.result)
		}
	}
	return results
}

// end closes a round and reports it.
func (p *Pool[R]) end(r *round[R], err error) {
	done := Done[R]{Round: r.id, failure: err, doubles: r.doubles}
	if err == nil {
		done.Parts = r.root.results()
	}
	p.close(r)
	p.actions.Done = append(p.actions.Done, done)
}

func (p *Pool[R]) close(r *round[R]) {
	r.root.walk(p.withdraw)
	p.rounds = slices.DeleteFunc(p.rounds, func(other *round[R]) bool { return other == r })
}

// withdraw cancels an attempt, and will ignore its result.
func (p *Pool[R]) withdraw(pc *piece[R]) {
	p.cancel(pc)
	delete(p.pieces, pc.ticket)
}

// assign adds a part to a piece. Without a holder, the part is left for reassign.
func (p *Pool[R]) assign(parent *piece[R], s share) {
	pc := &piece[R]{share: s, round: parent.round, parent: parent, failures: parent.failures}
	parent.parts = append(parent.parts, pc)
	if s.holder == nil {
		return
	}
	p.serial++
	pc.ticket, pc.running = Ticket(p.serial), true
	pc.given = p.now
	pc.book(1)
	p.pieces[pc.ticket] = pc
	p.actions.Assign = append(p.actions.Assign, Assign{s.holder.id, pc.ticket, pc.round.id, s.shards})
}

func (p *Pool[R]) cancel(pc *piece[R]) {
	if pc.stop() && !pc.holder.gone {
		p.actions.Cancel = append(p.actions.Cancel, Cancel{pc.holder.id, pc.ticket})
	}
}

// stop ends the holder's attempt, and reports whether it was running.
func (pc *piece[R]) stop() bool {
	if !pc.running {
		return false
	}
	pc.running = false
	pc.book(-1)
	return true
}

// book adds a piece to its holder's work, or takes it off.
func (pc *piece[R]) book(sign int) {
	if pc.round.Whole {
		pc.holder.wholes += sign
	} else {
		pc.holder.load[pc.round.Priority] += sign * pc.shards.Len()
	}
}

func (r *round[R]) finished() bool { return r.root.partsSettled() }

func (pc *piece[R]) partsSettled() bool {
	return len(pc.parts) > 0 && !slices.ContainsFunc(pc.parts, func(part *piece[R]) bool { return !part.settled })
}

func (pc *piece[R]) walk(visit func(*piece[R])) {
	visit(pc)
	for _, part := range pc.parts {
		part.walk(visit)
	}
}

// awaited appends the undivided pieces that the round still needs.
func (pc *piece[R]) awaited(list []*piece[R]) []*piece[R] {
	if pc.settled {
		return list
	}
	if len(pc.parts) == 0 {
		return append(list, pc)
	}
	for _, part := range pc.parts {
		list = part.awaited(list)
	}
	return list
}
