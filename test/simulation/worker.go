package simulation

import (
	"errors"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
)

const (
	beatEvery   = 200 * time.Millisecond
	redialAfter = 100 * time.Millisecond
	shardTime   = 10 * time.Millisecond
)

// helper computes for a coordinator. It is a worker, or another coordinator that relays to its own.
type helper interface {
	assign(s *session, ticket dispatch.Ticket, t task, shards dispatch.Range)
	cancel(s *session, ticket dispatch.Ticket)
	// beat says how many threads it has, and for a coordinator how it stands.
	beat() (threads int, standing *lead.Standing)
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
			threads, standing := h.beat()
			s.send(host, func() { boss.hear(s, threads, standing) })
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
	cancelled map[attempt]bool
}

type attempt struct {
	session *session
	ticket  dispatch.Ticket
}

func newWorker(c *cluster, name string) *worker {
	w := &worker{cluster: c, threads: 1 + c.random.IntN(3)}
	w.process = c.newProcess(name, func() {
		w.cancelled = map[attempt]bool{}
		w.dial()
	})
	return w
}

func (w *worker) dial() {
	if !join(w.process, w, pick(w.world, w.cluster.coordinators), func(*session) { w.dial() }) {
		w.after(redialAfter, w.dial)
	}
}

func (w *worker) beat() (int, *lead.Standing) { return w.threads, nil }

func (w *worker) assign(s *session, ticket dispatch.Ticket, t task, shards dispatch.Range) {
	work := shardTime * time.Duration(shards.Len()) / time.Duration(w.threads)
	if w.now < w.slowUntil {
		work = min(40*work, work+w.slowUntil-w.now)
	}
	w.after(work/2+w.upTo(work), func() {
		switch {
		case w.cancelled[attempt{s, ticket}] && w.chance(50):
		case !w.cluster.finishing && w.chance(1):
			s.answer(ticket, nil, errors.New("out of memory"))
		default:
			for again := true; again; again = w.chance(5) {
				s.answer(ticket, t.compute(shards), nil)
			}
		}
	})
}

func (w *worker) cancel(s *session, ticket dispatch.Ticket) { w.cancelled[attempt{s, ticket}] = true }
