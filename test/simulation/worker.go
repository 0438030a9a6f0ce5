package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
)

const (
	beatEvery   = 200 * time.Millisecond
	redialAfter = 100 * time.Millisecond
	mostHeld    = 8 // tasks
	shardTime   = 10 * time.Millisecond
)

// helper computes for a coordinator. It is a worker, or another coordinator that relays to its own.
type helper interface {
	assign(s *session, ticket dispatch.Ticket, t task, priority dispatch.Priority, shards dispatch.Range)
	cancel(s *session, ticket dispatch.Ticket)
	beat(s *session) heartbeat
}

type heartbeat struct {
	threads int
	held    dispatch.Holdings
	// begun is a worker's, and standing a coordinator's.
	begun    map[dispatch.Ticket]int
	standing *lead.Standing
}

// session is a helper's link to a coordinator.
type session struct {
	*link
	boss   *coordinator
	helper helper
	host   *process // the helper's
	member dispatch.MemberID
}

// join connects a helper to a coordinator, and reports whether it could. lost is told when the link breaks.
func join(host *process, h helper, boss *coordinator, lost func(*session)) bool {
	if !boss.up || boss.now < boss.pausedUntil || !host.reaches(boss.process) || !boss.reaches(host) {
		return false
	}
	s := &session{boss: boss, helper: h, host: host}
	s.link = connect(host, boss.process, func() { lost(s) }, func() { boss.leave(s) })
	var beat func()
	beat = func() {
		if !s.broken {
			news := h.beat(s)
			s.send(host, func() { boss.hear(s, news) })
			host.after(beatEvery, beat)
		}
	}
	beat()
	return true
}

func (s *session) answer(ticket dispatch.Ticket, r result, err error) {
	s.send(s.host, func() { s.boss.finish(s, ticket, r, err) })
}

// worker computes what it is given. It is worse behaved than the real one:
// it may fail, answer twice, or answer although it was told to stop.
type worker struct {
	*process
	cluster   *cluster
	threads   int
	slowUntil time.Duration
	working   map[sessionTicket]*assignment
	held      dispatch.Holdings
}

// assignment is an attempt under way. Its shards shrink when some are given back.
type assignment struct {
	shards          dispatch.Range
	began, perShard time.Duration
	cancelled       bool
	// tell is nil, or the word on shards given back that has yet to be sent.
	tell func()
}

func (a *assignment) begun(now time.Duration) int {
	return min(int((now-a.began)/a.perShard)+1, a.shards.Len())
}

type sessionTicket struct {
	session *session
	ticket  dispatch.Ticket
}

func newWorker(c *cluster, name string) *worker {
	w := &worker{cluster: c, threads: 1 + c.random.IntN(3)}
	w.process = c.newProcess(name, func() {
		w.working, w.held = map[sessionTicket]*assignment{}, dispatch.Holdings{}
		w.dial()
	})
	return w
}

func (w *worker) dial() {
	if !join(w.process, w, pick(w.world, w.cluster.coordinators), func(*session) { w.dial() }) {
		w.after(redialAfter, w.dial)
	}
}

func (w *worker) beat(s *session) heartbeat {
	begun := map[dispatch.Ticket]int{}
	for at, a := range w.working {
		if at.session == s {
			begun[at.ticket] = a.begun(w.now)
		}
	}
	return heartbeat{threads: w.threads, held: maps.Clone(w.held), begun: begun}
}

func (w *worker) assign(s *session, ticket dispatch.Ticket, t task, _ dispatch.Priority, shards dispatch.Range) {
	work := shardTime * time.Duration(shards.Len()) / time.Duration(w.threads)
	if w.now < w.slowUntil {
		work = min(40*work, work+w.slowUntil-w.now)
	}
	if slices.Contains(w.held[t.key()], shards) {
		w.counts["result reused"]++
		work = time.Millisecond
	}
	work = work/2 + w.upTo(work)
	a := &assignment{shards: shards, began: w.now, perShard: work / time.Duration(shards.Len())}
	w.working[sessionTicket{s, ticket}] = a
	if w.chance(10) {
		w.after(w.upTo(work), func() { w.giveBack(s, ticket) }) // an instalment
	}
	w.after(work, func() {
		delete(w.working, sessionTicket{s, ticket})
		if a.tell != nil {
			a.tell()
		}
		if len(w.held) >= mostHeld {
			w.held = dispatch.Holdings{}
		}
		w.held[t.key()] = append(slices.Clip(w.held[t.key()]), a.shards)
		switch {
		case a.cancelled && w.chance(50):
		case !w.cluster.finishing && w.chance(1):
			s.answer(ticket, nil, errors.New("out of memory"))
		default:
			for again := true; again; again = w.chance(5) {
				s.answer(ticket, t.compute(a.shards), nil)
			}
		}
	})
}

func (w *worker) cancel(s *session, ticket dispatch.Ticket) {
	if a := w.working[sessionTicket{s, ticket}]; a != nil {
		a.cancelled = true
	}
}

// giveBack gives up any number of the shards that it has not begun, even of a cancelled
// attempt. It may say so only just before its result, when others have long been racing it.
func (w *worker) giveBack(s *session, ticket dispatch.Ticket) {
	if a := w.working[sessionTicket{s, ticket}]; a != nil && a.tell == nil {
		shards := w.random.IntN(a.shards.Len() - a.begun(w.now) + 1)
		a.shards.To -= shards
		a.tell = func() {
			a.tell = nil
			s.send(w.process, func() { s.boss.givenBack(s, ticket, shards) })
		}
		if w.chance(50) {
			a.tell()
		}
	}
}
