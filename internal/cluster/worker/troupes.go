package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
)

// playExpiry ends a play whose leader is lost. If it is only busy, it casts the troupes again.
const playExpiry = 20 * time.Second

// plays holds the worker's troupes between their cues, by the ID of their play.
type plays struct {
	mu   sync.Mutex
	byID map[string]*play
}

type play struct {
	inputs journal.Inputs
	expiry *time.Timer
	// The lock of plays guards these. Seats leave while they follow a cue, which is counted in cues.
	seats []*seat
	cues  int
	// cramped is set once a troupe has been given up for want of memory.
	cramped bool
	// failure is why its troupes last failed here.
	failure error
	// leaveLine gives up its place with the memory's guard.
	leaveLine context.CancelFunc
}

func jobOf(order *link.Order) memory.Job {
	return memory.Job{ID: order.Inputs, Priority: int(order.Priority), Began: time.Unix(0, order.Play.Began)}
}

// dropTroupes leaves only the seats that have yet to be cast. The lock of plays must be held.
func (p *play) dropTroupes() {
	p.seats = slices.DeleteFunc(p.seats, func(s *seat) bool { return s.troupe != nil })
}

type seat struct {
	link.Seat
	casting engine.Casting
	troupe  *troupe.Troupe
	// room is the bytes that the troupe may spend on being quicker.
	room int64
}

// sit takes the seats that it is offered. Any other play of the same inputs is most likely a lost leader's.
// A worker on which the play has failed leaves the seats to the others, if any are seated.
func (ps *plays) sit(assign *link.Assign, node *link.Node, guard *memory.Guard) (taken []link.Seat, _ error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	id := assign.Play.ID
	if ps.byID[id] == nil {
		for _, other := range ps.byID {
			if other.inputs == assign.Inputs {
				other.expiry.Reset(orphanLife / 3)
			}
		}
		p := &play{inputs: assign.Inputs}
		p.expiry = time.AfterFunc(playExpiry, func() {
			ps.dismiss(func(_ string, other *play) bool { return other == p && p.cues == 0 })
		})
		var life context.Context
		life, p.leaveLine = context.WithCancel(context.Background())
		go guard.Hold(life, jobOf(&assign.Order), func() {
			ps.mu.Lock()
			defer ps.mu.Unlock()
			p.dropTroupes()
		})
		ps.byID[id] = p
	}
	p := ps.byID[id]
	if p.failure != nil && len(assign.Play.Seated) > 0 {
		return nil, p.failure
	}
	if assign.Play.Seated[node.Instance] == 0 { // The leader has given up any troupes that are here.
		p.dropTroupes()
	}
	for _, shards := range assign.Play.Offered(assign.Shards) {
		s := &seat{Seat: link.Seat{ID: rand.Uint64(), Shards: shards, Worker: node}, casting: *assign.Play.Casting}
		if !p.cramped {
			s.room = s.casting.Room() / int64(1+3*len(p.seats))
		}
		p.seats, taken = append(p.seats, s), append(taken, s.Seat)
	}
	return taken, nil
}

func (ps *plays) fail(id string, failure error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byID[id]; p != nil {
		p.failure = failure
	}
}

func (ps *plays) dismiss(over func(id string, p *play) bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for id, p := range ps.byID {
		if over(id, p) {
			p.expiry.Stop()
			p.leaveLine()
			p.seats = nil
			delete(ps.byID, id)
		}
	}
}

// borrow returns the seats that an order is for. Those that have followed its cue must be given back.
func (ps *plays) borrow(order *link.Play) (seats []*seat, giveBack func(seats []*seat, cramped bool)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.byID[order.ID]
	if p == nil {
		return nil, func([]*seat, bool) {}
	}
	seats = slices.DeleteFunc(p.seats, func(s *seat) bool {
		return order.Seats != nil && !slices.Contains(order.Seats, s.ID)
	})
	p.seats = nil
	p.cues++
	return seats, func(seats []*seat, cramped bool) {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if ps.byID[order.ID] != p { // It was dismissed meanwhile, and its timer would keep the troupes.
			return
		}
		p.seats, p.cramped = append(p.seats, seats...), p.cramped || cramped
		p.cues--
		p.expiry.Reset(playExpiry)
	}
}

// direct carries out an order for a play.
func (w *Worker) direct(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	switch order := assign.Play; {
	case order.Casting != nil:
		seats, err := w.plays.sit(assign, &w.node, w.memory)
		return &link.Answer{Seats: seats}, err
	case order.Cue != nil:
		return w.computations.answer(ctx, assign, attempt, w.follow)
	}
	w.plays.dismiss(func(id string, _ *play) bool { return id == assign.Play.ID })
	return &link.Answer{}, nil
}

// follow gives a cue to the worker's troupes. If anything goes wrong they are gone, and the leader casts others.
// After a lack of memory those do without all that only makes them quicker, and the next lack is a failure.
func (w *Worker) follow(ctx context.Context, c *computation) (answer link.Answer, _ error) {
	seats, giveBack := w.plays.borrow(c.Play)
	tries := 1
	if slices.ContainsFunc(seats, func(s *seat) bool { return s.room > 0 }) {
		tries = 2
	}
	var spent, cramped bool
	job := jobOf(&c.Order)
	job.Unload = func() {
		for _, s := range seats {
			spent = spent || s.troupe != nil
			s.troupe = nil
		}
	}
	err := w.memory.Do(ctx, job, tries, func(ctx context.Context, triesLeft int) error {
		if spent {
			cramped = triesLeft < tries
			return memory.ErrInterrupted
		}
		spent = true
		err := parallel.Catch(func() (err error) {
			answer, err = w.cueAll(ctx, c, seats)
			return err
		})
		if err != nil {
			job.Unload() // The guard measures as soon as the try has ended.
			w.computations.standAside(c)
		}
		return err
	})
	if err == nil {
		giveBack(seats, false)
		return answer, nil
	}
	giveBack(nil, cramped)
	answer = link.Answer{}
	if ctx.Err() == nil && !errors.Is(err, memory.ErrInterrupted) {
		w.log.Warn("cannot play the overload", "error", err)
		w.plays.fail(c.Play.ID, err)
		for _, s := range seats {
			answer.Seats = append(answer.Seats, link.Seat{ID: s.ID, Failure: link.Failure(err)})
		}
	}
	return answer, nil
}

func (w *Worker) cueAll(ctx context.Context, c *computation, seats []*seat) (answer link.Answer, _ error) {
	var cue troupe.Cue
	began := time.Now()
	if len(seats) == 0 {
		return answer, nil
	}
	if err := link.Unpack(c.Play.Cue, &cue); err != nil {
		return answer, err
	}
	lostRace := func(s *seat) bool { return s.troupe == nil && !cue.Afresh }
	seats = slices.DeleteFunc(slices.Clone(seats), lostRace)
	w.computations.change(func() { c.running = true })
	c.job.yield(ctx)
	answer = link.Answer{Seats: make([]link.Seat, len(seats)), Told: make([][]byte, len(seats))}
	return answer, parallel.TryIf(w.node.Threads > 1, len(seats), func(i int) (err error) {
		answer.Told[i], err = w.cue(ctx, c, seats[i], &cue)
		answer.Seats[i] = link.Seat{ID: seats[i].ID, Took: time.Since(began)}
		return err
	})
}

func (w *Worker) cue(ctx context.Context, c *computation, s *seat, cue *troupe.Cue) ([]byte, error) {
	if s.troupe == nil {
		began := time.Now()
		job, err := w.prepare(ctx, c)
		if err != nil {
			return nil, err
		}
		s.troupe, err = job.Troupe(ctx, s.casting, engine.Range(s.Shards), w.node.Threads, s.room)
		if err != nil {
			return nil, err
		}
		w.shards.WithLabelValues("play").Add(float64(s.Shards.Len()))
		w.log.Debug("cast a troupe", "shards", s.Shards.Len(), "took", time.Since(began))
	}
	answer, err := s.troupe.Follow(ctx, cue)
	if err != nil {
		return nil, err
	}
	return answer.MarshalBinary()
}
