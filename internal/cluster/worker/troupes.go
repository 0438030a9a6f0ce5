package worker

import (
	"cmp"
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
	// first is the number of the cue that made it.
	first int64
	// room is the bytes that its troupe may spend on being quicker.
	room   int64
	troupe atomic.Pointer[troupe.Troupe]

	// spare is set while it is one. number is that of the last cue that it has begun to follow.
	spare  atomic.Bool
	number atomic.Int64

	// mu is held while it follows a cue, and guards the rest. The last four are of the last cue.
	mu                sync.Mutex
	cast, mayGetAhead bool
	// moved is closed when it begins the next.
	moved    chan struct{}
	frontier int64
	trail    uint64
	told     []byte
	err      error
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
	spare, others := place.Spare == w.node.Instance, 0
	for _, other := range w.seats.byID {
		switch {
		case other.spare.Load() && !spare:
			other.stop()
		case place.Spare == "" || !other.Began.Equal(place.Began): // Otherwise that one's dismissal is on its way.
			others++
		}
	}
	room := place.Casting.RoomIn(cmp.Or(place.Budget, memory.Budget()), others)
	s := &seat{Seat: place, room: room, moved: make(chan struct{})}
	s.spare.Store(spare)
	if order.Cue != nil {
		s.first = int64(order.Cue.Number)
	}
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

// plays counts those in which the worker has a troupe that is no spare.
func (ss *seats) plays() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	plays := map[int64]bool{}
	for _, s := range ss.byID {
		if !s.spare.Load() {
			plays[s.Began.UnixNano()] = true
		}
	}
	return len(plays)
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
		if errors.Is(context.Cause(ctx), memory.ErrInterrupted) {
			s.job.dropScenes()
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
	if s.Spare != "" {
		job = job.Unlearned()
	}
	cast, err := job.Troupe(ctx, s.Casting, engine.Range(s.Shards), w.node.Threads, s.room)
	if err != nil {
		return nil, err
	}
	s.cast = true
	s.troupe.Store(cast)
	purpose := "play"
	if s.spare.Load() {
		purpose = "spare"
	}
	w.shards.WithLabelValues(purpose).Add(float64(s.Shards.Len()))
	w.log.Debug("cast a troupe", "lottery", s.Casting.Lottery.Number, "shards", s.Shards.Len(),
		"took", time.Since(began), "spare", s.spare.Load())
	return cast.Follow(ctx, cue)
}
