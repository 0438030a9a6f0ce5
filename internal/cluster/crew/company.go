// Package crew keeps the troupes of one play on a few workers, for the worker that conducts it.
//
// Each troupe has a seat: a worker, and a range of positions. The seats and the vacant ranges always hold each position
// exactly once, and an answer is kept with its seat. So no answer that comes late or twice can count, and the play goes
// on only while nothing is vacant.
//
// Every exchange waits for the last troupe, and a troupe that moves must catch up with the play. One rule weighs the
// two: troupes move once the waiting that this would have saved is more than the move costs (timing.go). That covers
// a worker that is slow, frozen or cut off, workers that join, and exchanges too small to be worth a network.
package crew

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

// ErrResigned ends a play whose conductor is so slow that another should begin where it last stood.
var ErrResigned = errors.New("the conductor is too slow")

// A Stagehand reaches the troupes.
type Stagehand interface {
	// Own gives a cue to a troupe in this process, and Far to one on another worker. A seat's first cue casts it.
	// Either may return link.ErrGone.
	Own(ctx context.Context, seat link.Seat, cue *troupe.Cue) (*troupe.Answer, error)
	Far(ctx context.Context, instance string, cue *link.Cue) (*troupe.Answer, error)
	// Dismiss frees a troupe, and does not wait.
	Dismiss(instance string, seat uint64)
}

// A Company is the troupes of one casting. It takes one cue at a time.
type Company struct {
	*Crew
	stagehand Stagehand
	log       *slog.Logger
	// model is what all seats have in common.
	model  link.Seat
	seats  []*seat
	vacant []dispatch.Range
	cues   int
	timing
}

type seat struct {
	link.Seat
	hand *hand
	// asked is the number of its last cue, and answer is nil until it has answered that.
	asked  int
	answer *troupe.Answer
	// cast is set once it has answered any.
	cast bool
	stop context.CancelFunc
}

// An exchange is one cue's.
type exchange struct {
	cue     *troupe.Cue
	packed  []byte
	replies chan reply
	asking  sync.WaitGroup
	heat
}

type reply struct {
	seat   *seat
	answer *troupe.Answer
	err    error
}

// NewCompany returns one in which all the positions of a seat are vacant.
func (c *Crew) NewCompany(all link.Seat, resolvers int, stagehand Stagehand, log *slog.Logger) *Company {
	return &Company{
		Crew: c, stagehand: stagehand, log: log, model: all, vacant: []dispatch.Range{all.Shards},
		timing: timing{resolvers: resolvers},
	}
}

// Cast is a play.Cast.
func (c *Company) Cast(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
	c.cues++
	if c.resigns() {
		return nil, ErrResigned
	}
	c.even(false)
	if len(c.vacant) > 0 && !cue.Afresh {
		return nil, play.ErrRecast
	}
	ctx, cancel := context.WithCancel(ctx)
	x, began := &exchange{cue: cue, replies: make(chan reply, 1)}, time.Now()
	err := c.hold(ctx, x)
	cancel()
	x.asking.Wait()
	if err != nil {
		return nil, err
	}
	if len(c.vacant) > 0 {
		return nil, play.ErrRecast
	}
	answers, points := make([]*troupe.Answer, len(c.seats)), 0
	for i, s := range c.seats {
		answers[i], points = s.answer, points+s.answer.Points()
	}
	c.learn(x, answers)
	c.log.Debug("finished an exchange", "frontier", cue.Frontier, "width", cue.Window-cue.Frontier,
		"afresh", cue.Afresh, "took", time.Since(began), "half", x.timeOf(0.5), "most", x.timeOf(0.9),
		"slowest", x.slowest, "troupes", len(answers), "cue_bytes", len(x.packed), "points", points)
	return answers, nil
}

// hold returns once every seat has answered. A cue that begins afresh also suits troupes that are cast meanwhile.
func (c *Company) hold(ctx context.Context, x *exchange) error {
	const lookEvery = 10 * time.Millisecond
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for first := true; ; first = false {
		if first || x.cue.Afresh && len(c.vacant) > 0 {
			if err := errors.Join(c.fill(), c.ask(ctx, x)); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(c.seats, func(s *seat) bool { return s.answer == nil }) {
			return nil
		}
		select {
		case r := <-x.replies:
			c.take(x, r)
		case <-look.C:
			c.hurry(x)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ask gives the cue to the seats that have not had it.
func (c *Company) ask(ctx context.Context, x *exchange) (err error) {
	if x.packed == nil && slices.ContainsFunc(c.seats, func(s *seat) bool { return s.hand != c.own }) {
		x.packed, err = link.Pack(x.cue)
	}
	if err != nil {
		return err
	}
	unasked := slices.DeleteFunc(slices.Clone(c.seats), func(s *seat) bool { return s.asked == c.cues })
	for _, s := range unasked {
		s.asked, s.answer = c.cues, nil
	}
	x.heat = newHeat(c.seats, x.cue.Afresh)
	for _, s := range unasked {
		var asking context.Context
		asking, s.stop = context.WithCancel(ctx)
		if len(c.seats) == 1 && s.hand == c.own && s.cast { // Waking a thread can take as long as a small exchange.
			c.cue(asking, x, s)
		} else {
			x.asking.Go(func() { c.cue(asking, x, s) })
		}
	}
	return nil
}

func (c *Company) cue(ctx context.Context, x *exchange, s *seat) {
	r := reply{seat: s}
	if s.hand == c.own {
		r.answer, r.err = c.stagehand.Own(ctx, s.Seat, x.cue)
	} else {
		far := &link.Cue{Seat: s.Seat, Number: c.cues, Packed: x.packed}
		r.answer, r.err = c.stagehand.Far(ctx, s.hand.Instance, far)
	}
	select {
	case x.replies <- r:
	case <-ctx.Done():
	}
}

func (c *Company) take(x *exchange, r reply) {
	h := r.seat.hand
	switch {
	case !slices.Contains(c.seats, r.seat):
	case r.err == nil:
		r.seat.answer, r.seat.cast = r.answer, true
		x.note(h)
	case errors.Is(r.err, link.ErrGone):
		c.log.Info("casting lost troupes again", "worker", h.Name)
		c.lose(h)
		c.unseat(x, h)
	default:
		c.fail(h, r.err)
		c.unseat(x, h)
	}
}

// unseat gives up all of a worker's troupes.
func (c *Company) unseat(x *exchange, h *hand) {
	x.withdraw(h)
	c.vacate(func(s *seat) bool { return s.hand == h })
}

func (c *Company) vacate(leaves func(*seat) bool) {
	c.seats = slices.DeleteFunc(c.seats, func(s *seat) bool {
		if !leaves(s) {
			return false
		}
		if s.stop != nil {
			s.stop()
		}
		c.stagehand.Dismiss(s.hand.Instance, s.ID)
		c.vacant = append(c.vacant, s.Shards)
		return true
	})
}

// Dismiss frees all the troupes.
func (c *Company) Dismiss() {
	c.log.Debug("dismissed the troupes", "troupes", len(c.seats), "exchanges", c.cues, "quickest", c.quickest)
	c.vacate(func(*seat) bool { return true })
}

// IsFar reports whether it has troupes, and all are on other workers.
func (c *Company) IsFar() bool {
	return len(c.seats) > 0 && !slices.ContainsFunc(c.seats, func(s *seat) bool { return s.hand == c.own })
}

// Reach returns the threads that have troupes, or are about to, and the time that an exchange takes in any case.
func (c *Company) Reach() (threads int, wait time.Duration) {
	hands := slices.Collect(maps.Keys(c.held()))
	if len(c.vacant) > 0 {
		hands, _ = c.usable()
	}
	for _, h := range hands {
		threads += h.Threads
		if h != c.own {
			wait = c.roundTrip()
		}
	}
	return threads, wait
}
