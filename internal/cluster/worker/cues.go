package worker

import (
	"context"
	"math"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A troupe whose other copy has answered first gets its next cues early, and in any order.
const (
	// mostBehind is how many may wait.
	mostBehind = 64
	// overtaken is how long an idle troupe waits for one that is missing.
	overtaken = 100 * time.Millisecond
)

// sending is how long a thread is left free for an answer to leave.
const sending = time.Millisecond

// answerCue is for a conductor on another worker. The troupe goes on if the call ends, since it may be made again, or
// the other copy has answered.
func (w *Worker) answerCue(ctx context.Context, order link.Order) (*link.Answer, error) {
	var cue troupe.Cue
	if err := link.Unpack(order.Cue.Packed, &cue); err != nil {
		return nil, err
	}
	s, err := w.seatFor(order, order.Cue.Seat, cue.Afresh && ctx.Err() == nil)
	if err != nil {
		return nil, err
	}
	number, spare := int64(order.Cue.Number), order.Cue.Spare == w.node.Instance
	s.spare.CompareAndSwap(true, spare)
	if last := s.number.Load(); last > 0 && number > last+mostBehind || s.spare.Load() && w.isNeeded(s) {
		w.dismiss(s.ID)
		return nil, link.ErrGone
	}
	s.awaitTurn(number)
	defer s.mu.Unlock()
	switch last := s.number.Load(); {
	case number == last:
		return &link.Answer{Told: s.told}, s.err
	case number < last || s.life.Err() != nil:
		return nil, link.ErrGone // Nobody is waiting for it any more.
	case cue.Afresh && (last == 0 || cue.Frontier == s.frontier):
		// Even afresh, a troupe keeps its actors' past. So only answers that have moved no frontier may be missing.
	case !cue.Afresh && number > last+1:
		return nil, link.ErrGone // It has missed one, or was lost and a late copy of an earlier cue has cast it again.
	case s.trail != order.Cue.Trail:
		w.log.Info("leaving a troupe to its other copy, whose answers differ", "cue", number)
		w.dismiss(s.ID)
		return nil, link.ErrGone
	}
	w.takeCue(s, order, &cue)
	return &link.Answer{Told: s.told}, s.err
}

// awaitTurn locks the seat, once it has followed the cue before one, or that has failed to come.
func (s *seat) awaitTurn(number int64) {
	s.mu.Lock()
	for moves := true; moves && number > s.number.Load()+1 && (s.number.Load() > 0 || number > s.first); {
		moved := s.moved
		s.mu.Unlock()
		select {
		case <-moved:
		case <-s.life.Done():
		case <-time.After(overtaken):
		}
		s.mu.Lock()
		moves = moved != s.moved
	}
}

// takeCue is called with the seat's lock held. A spare does not hold up the job's rounds.
func (w *Worker) takeCue(s *seat, order link.Order, cue *troupe.Cue) {
	first := s.number.Swap(int64(order.Cue.Number)) == 0
	close(s.moved)
	s.moved, s.told = make(chan struct{}), nil
	switch {
	case s.spare.Load():
	case first:
		s.job.way.join(s.life)
	default:
		defer s.job.way.take()()
	}
	s.getAhead()
	answer, err := w.follow(s, order, cue)
	if err == nil {
		s.told, err = answer.MarshalBinary()
	}
	s.frontier, s.trail = cue.Frontier, order.Cue.TrailWith(s.told)
	s.err, s.mayGetAhead = err, err == nil
	time.AfterFunc(sending, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.number.Load() == int64(order.Cue.Number) && !s.job.paused.Load() {
			s.getAhead()
		}
	})
}

// getAhead uses the wait for the next cue. A troupe always comes equally far, so that its copies stay alike.
func (s *seat) getAhead() {
	if cast := s.troupe.Load(); cast != nil && s.mayGetAhead {
		cast.GetAhead(math.MaxInt)
	}
	s.mayGetAhead = false
}

// isNeeded reports whether the worker has better things to do than to play a spare.
func (w *Worker) isNeeded(spare *seat) bool {
	return w.seats.plays() > 0 || len(w.plays.keys()) > 0 || w.computations.hasOtherThan(spare.job)
}
