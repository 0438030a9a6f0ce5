package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A conductor renews its seats every renewEvery, and seatExpiry frees those of one that is lost.
const renewEvery, seatExpiry = time.Second, 4 * time.Second

// seats holds the worker's troupes, by the ID of their seat.
type seats struct {
	mu   sync.Mutex
	byID map[uint64]*seat
	// barred holds the IDs of the last that a conductor dismissed, since that can overtake their first cue.
	barred [64]uint64
	bars   int
}

type seat struct {
	link.Seat
	*computation
	// life ends when it is dismissed.
	life           context.Context
	expiry, linger *time.Timer
	// room is the bytes that its troupe may spend on being quicker.
	room   int64
	troupe atomic.Pointer[troupe.Troupe]

	// mu is held while it follows a cue, and guards the rest. The last three are of the last cue.
	mu     sync.Mutex
	cast   bool
	number int
	told   []byte
	err    error
}

// seatFor returns a seat, and makes it for a cue that begins afresh.
func (w *Worker) seatFor(order link.Order, place link.Seat, afresh bool) (*seat, error) {
	w.seats.mu.Lock()
	defer w.seats.mu.Unlock()
	if s := w.seats.byID[place.ID]; s != nil {
		return s, nil
	}
	if !afresh || slices.Contains(w.seats.barred[:min(w.seats.bars, len(w.seats.barred))], place.ID) {
		return nil, link.ErrGone
	}
	w.engage(&order)
	s := &seat{Seat: place, room: place.Casting.Room() / int64(1+3*len(w.seats.byID))}
	s.life, s.computation = w.computations.open(order)
	s.expiry = time.AfterFunc(seatExpiry, func() { w.dismiss(s.ID) })
	s.linger = time.AfterFunc(linger, func() { w.computations.standAside(s.computation) })
	context.AfterFunc(s.life, func() { w.dismiss(s.ID) })
	go w.memory.Hold(s.life, memoryJob(order, s.Began), s.unload)
	w.seats.byID[s.ID] = s
	return s, nil
}

func (s *seat) unload() { s.troupe.Store(nil) }

func memoryJob(order link.Order, began time.Time) memory.Job {
	return memory.Job{ID: order.Inputs, Priority: int(order.Priority), Began: began}
}

func (w *Worker) dismiss(id uint64) {
	w.seats.mu.Lock()
	s := w.seats.byID[id]
	delete(w.seats.byID, id)
	w.seats.mu.Unlock()
	if s != nil {
		s.expiry.Stop()
		s.unload()
		w.computations.close(s.computation)
	}
}

func (ss *seats) bar(id uint64) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.barred[ss.bars%len(ss.barred)] = id
	ss.bars++
}

func (ss *seats) renew(id uint64) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.byID[id]; s != nil {
		s.expiry.Reset(seatExpiry)
	}
}

// plays counts those in which the worker has a troupe.
func (ss *seats) plays() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	plays := map[int64]bool{}
	for _, s := range ss.byID {
		plays[s.Began.UnixNano()] = true
	}
	return len(plays)
}

// answerCue is for a conductor on another worker. The troupe goes on if the call breaks, since it may be made again.
func (w *Worker) answerCue(ctx context.Context, order link.Order) (*link.Answer, error) {
	var cue troupe.Cue
	if err := errors.Join(link.Unpack(order.Cue.Packed, &cue), ctx.Err()); err != nil {
		return nil, err
	}
	s, err := w.seatFor(order, order.Cue.Seat, cue.Afresh)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if order.Cue.Number < s.number {
		return nil, link.ErrGone // Nobody is waiting for it any more.
	}
	if order.Cue.Number > s.number+1 && !cue.Afresh {
		return nil, link.ErrGone // The troupe was lost, and a late copy of an earlier cue has cast it again.
	}
	if s.number == 0 {
		s.job.way.join(s.life)
	} else {
		defer s.job.way.take()()
	}
	if order.Cue.Number > s.number {
		var answer *troupe.Answer
		s.number, s.told = order.Cue.Number, nil
		answer, s.err = w.follow(s, order, &cue)
		if s.err == nil {
			s.told, s.err = answer.MarshalBinary()
		}
	}
	return &link.Answer{Told: s.told}, s.err
}

// follow gives a troupe a cue, and casts it if that is its first. If anything goes wrong, the troupe is gone.
func (w *Worker) follow(s *seat, order link.Order, cue *troupe.Cue) (answer *troupe.Answer, err error) {
	s.expiry.Reset(seatExpiry)
	s.linger.Stop()
	defer s.linger.Reset(linger)
	job := memoryJob(s.Order, s.Began)
	job.Priority, job.Unload = int(order.Priority), s.unload
	err = w.memory.Do(s.life, job, 1, func(ctx context.Context, _ int) error {
		w.computations.resume(s.computation, order.Priority)
		err := parallel.Catch(func() (err error) {
			answer, err = w.castAndFollow(pausing{ctx, s.job.paused.Load}, s, cue)
			return err
		})
		if err != nil {
			s.unload() // The guard measures as soon as the try has ended.
			w.computations.standAside(s.computation)
		}
		return err
	})
	switch {
	case s.life.Err() != nil:
		return nil, link.ErrGone
	case err != nil && !errors.Is(err, link.ErrGone) && (s.room == 0 || !errors.Is(err, memory.ErrTooLarge)):
		w.log.Warn("cannot play the overload", "error", err)
	}
	return answer, err
}

func (w *Worker) castAndFollow(ctx context.Context, s *seat, cue *troupe.Cue) (*troupe.Answer, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if cast := s.troupe.Load(); cast != nil {
		return cast.Follow(ctx, cue)
	}
	if s.cast {
		return nil, link.ErrGone // It has made way for another job.
	}
	began := time.Now()
	job, err := w.prepare(ctx, s.computation)
	if err != nil {
		return nil, err
	}
	cast, err := job.Troupe(ctx, s.Casting, engine.Range(s.Shards), w.node.Threads, s.room)
	if err != nil {
		return nil, err
	}
	s.cast = true
	s.troupe.Store(cast)
	w.shards.WithLabelValues("play").Add(float64(s.Shards.Len()))
	w.log.Debug("cast a troupe", "lottery", s.Casting.Lottery.Number, "shards", s.Shards.Len(),
		"took", time.Since(began))
	return cast.Follow(ctx, cue)
}
