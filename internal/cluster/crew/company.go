// Package crew keeps the troupes of one play on a few workers, for whoever conducts it.
//
// Each troupe has a seat: a worker, and a range of positions. The seats and the vacant ranges always hold each position
// exactly once. An answer may be the sum of several seats' (gather.go). It is kept with those, and only while all of
// them are there and have no other. So no answer that comes late or twice can count, and the play goes on only while
// nothing is vacant.
//
// Every exchange waits for the last troupe, and a troupe that moves must catch up with the play. One rule weighs the
// two: troupes move once the waiting that this would have saved is more than the move costs (timing.go). That covers
// a worker that is slow, frozen or cut off, workers that join, and exchanges too small to be worth a network.
package crew

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

// ErrResigned ends a play that another should take on from where it last stood. Its conductor is too slow, or is a
// podium and would need a troupe of its own.
var ErrResigned = errors.New("the conductor has resigned")

// A Stagehand reaches the troupes.
type Stagehand interface {
	// Seat keeps a seat's troupe from expiring. Its first cue casts it.
	Seat(instance string, seat uint64)
	// Own gives a cue to a troupe in this process. It may return link.ErrGone.
	Own(ctx context.Context, seat link.Seat, cue *troupe.Cue) (*troupe.Answer, error)
	// Far has a cue gathered on other workers. It may hear of a seat more than once, but not after it has returned.
	Far(ctx context.Context, cue *link.Cue, afresh bool) error
	Decode(told []byte) (*troupe.Answer, error)
	// Dismiss frees a troupe, and does not wait.
	Dismiss(instance string, seat uint64)
}

// A Company is the troupes of one casting. It takes one cue at a time.
type Company struct {
	*Crew
	stagehand Stagehand
	log       *slog.Logger
	// model is what all seats have in common.
	model     link.Seat
	footprint engine.Footprint
	seats     []*seat
	vacant    []dispatch.Range
	cues      int
	timing
}

type seat struct {
	link.Seat
	hand *hand
	// spare is the worker that Spare names.
	spare link.Hand
	// asked is the number of its last cue, and part is nil until it has answered that.
	asked int
	part  *part
	// cast is set once it has answered any.
	cast, vacated bool
	// stop, unless nil, ends the cue of a troupe in this process.
	stop context.CancelFunc
}

// NewCompany returns one in which all the positions of a seat are vacant.
func (c *Crew) NewCompany(
	all link.Seat, resolvers int, footprint engine.Footprint, stagehand Stagehand, log *slog.Logger,
) *Company {
	company := &Company{
		Crew: c, stagehand: stagehand, log: log, model: all, footprint: footprint, vacant: []dispatch.Range{all.Shards},
		timing: timing{resolvers: resolvers},
	}
	if c.small && company.fitsHome() {
		c.change(func() { c.home = true })
	}
	return company
}

// Cast is a play.Cast.
func (c *Company) Cast(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
	if c.resigns() {
		return nil, ErrResigned
	}
	c.even(false)
	if len(c.vacant) > 0 && !cue.Afresh {
		return nil, play.ErrRecast
	}
	c.cues++
	ctx, cancel := context.WithCancel(ctx)
	x, began := &exchange{cue: cue, replies: make(chan *part, 1)}, time.Now()
	err := c.hold(ctx, x)
	cancel()
	x.asking.Wait()
	if err != nil {
		return nil, err
	}
	if len(c.vacant) > 0 {
		return nil, play.ErrRecast
	}
	var answers []*troupe.Answer
	var points, bytes, spares, bySpares int
	for _, s := range c.seats {
		p := s.part
		i := slices.Index(p.seats, s)
		s.Trail = p.slips[i].Trail
		if i == 0 {
			answers = append(answers, p.answer)
			points, bytes = points+p.answer.Points(), bytes+p.bytes
		}
		if s.Spare != "" {
			spares++
		}
		if p.slips[i].Worker != s.Worker {
			bySpares++
		}
	}
	c.learn(x, answers)
	c.log.Debug("finished an exchange", "frontier", cue.Frontier, "width", cue.Window-cue.Frontier,
		"afresh", cue.Afresh, "took", time.Since(began), "half", x.timeOf(0.5), "most", x.timeOf(0.9),
		"slowest", x.slowest, "troupes", len(c.seats), "answers", len(answers), "cue_bytes", len(x.packed),
		"bytes", bytes, "points", points, "spares", spares, "by_spares", bySpares)
	return answers, nil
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
		if s.part != nil {
			reopen(s.part.seats)
		}
		if s.stop != nil {
			s.stop()
		}
		c.stagehand.Dismiss(s.hand.Instance, s.ID)
		if s.Spare != "" {
			c.dismissSpare(s)
			c.Offer([]link.Hand{s.spare})
		}
		s.vacated = true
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
			wait = cmp.Or(c.roundTrip(), usualTrip)
		}
	}
	return threads, wait
}
