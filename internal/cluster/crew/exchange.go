package crew

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/troupe"
)

// An exchange is one cue's.
type exchange struct {
	cue     *troupe.Cue
	packed  []byte
	replies chan *part
	asking  sync.WaitGroup
	heat
}

// A part is the sum of some seats' answers, or else their error. Without any seat, that ends the exchange.
type part struct {
	seats  []*seat
	answer *troupe.Answer
	err    error
	// slips and bytes are those of a parcel.
	slips []link.Slip
	bytes int
}

// hold returns once every seat has answered. A cue that begins afresh also suits troupes that are cast meanwhile.
func (c *Company) hold(ctx context.Context, x *exchange) error {
	const lookEvery = 10 * time.Millisecond
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for first := true; ; first = false {
		anew := first || x.cue.Afresh && len(c.vacant) > 0
		if anew {
			if err := c.fill(); err != nil {
				return err
			}
		}
		if err := c.ask(ctx, x, anew); err != nil {
			return err
		}
		if !slices.ContainsFunc(c.seats, func(s *seat) bool { return s.part == nil }) {
			return nil
		}
		select {
		case p := <-x.replies:
			if len(p.seats) == 0 {
				return p.err
			}
			c.take(x, p)
		case <-look.C:
			c.hurry(x)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ask gives the cue to the seats that have not had it, or whose answer is void. New seats begin a new heat.
func (c *Company) ask(ctx context.Context, x *exchange, anew bool) (err error) {
	var own, far []*seat
	for _, s := range c.seats {
		switch {
		case s.asked == c.cues:
			continue
		case s.hand == c.own:
			own = append(own, s)
		default:
			far = append(far, s)
		}
		s.asked, s.part = c.cues, nil
	}
	if x.packed == nil && len(far) > 0 {
		x.packed, err = link.Pack(x.cue)
	}
	if err != nil {
		return err
	}
	if anew {
		x.heat = newHeat(c.seats, x.cue.Afresh)
	}
	if len(far) > 0 {
		c.cueFar(ctx, x, far)
	}
	for _, s := range own {
		var asking context.Context
		asking, s.stop = context.WithCancel(ctx)
		if len(c.seats) == 1 && s.cast && x.packed == nil && len(x.replies) == 0 {
			c.cueOwn(asking, x, s) // Waking a thread can take as long as a small exchange.
		} else {
			x.asking.Go(func() { c.cueOwn(asking, x, s) })
		}
	}
	return nil
}

func (x *exchange) reply(ctx context.Context, p *part) {
	select {
	case x.replies <- p:
	case <-ctx.Done():
	}
}

func (c *Company) cueOwn(ctx context.Context, x *exchange, s *seat) {
	answer, err := c.stagehand.Own(ctx, s.Seat, x.cue)
	x.reply(ctx, &part{seats: []*seat{s}, answer: answer, err: err, slips: []link.Slip{{Worker: s.Worker}}})
}

// cueFar makes one call for all of some seats, and decodes their parcels side by side.
func (c *Company) cueFar(ctx context.Context, x *exchange, seats []*seat) {
	cue, byID := &link.Cue{Number: c.cues, Packed: x.packed}, make(map[uint64]*seat, len(seats))
	for _, s := range seats {
		place := link.Seat{ID: s.ID, Worker: s.Worker, Spare: s.Spare, Trail: s.Trail}
		if x.cue.Afresh {
			place = s.Seat
		}
		cue.Seats, byID[s.ID] = append(cue.Seats, place), s
	}
	cue.Hear = func(parcel *link.Parcel) {
		x.asking.Go(func() {
			p := &part{err: parcel.Err(), slips: parcel.Slips, bytes: len(parcel.Told)}
			for _, slip := range parcel.Slips {
				p.seats = append(p.seats, byID[slip.Seat])
			}
			if p.err == nil {
				p.answer, p.err = c.stagehand.Decode(parcel.Told)
			}
			x.reply(ctx, p)
		})
	}
	x.asking.Go(func() {
		if err := c.stagehand.Far(ctx, cue, x.cue.Afresh); err != nil && ctx.Err() == nil {
			x.reply(ctx, &part{err: err})
		}
	})
}

// take keeps a sum only if all of its seats are awaited. Nothing can be taken out of one, so they are else asked again.
func (c *Company) take(x *exchange, p *part) {
	awaited := slices.DeleteFunc(slices.Clone(p.seats), func(s *seat) bool { return s.vacated || s.part != nil })
	switch {
	case p.err != nil:
		for i, s := range p.seats {
			if slices.Contains(awaited, s) {
				c.giveUp(x, s, p.slips[i].Worker, p.err)
			}
		}
	case len(awaited) < len(p.seats):
		reopen(awaited)
	default:
		for i, s := range p.seats {
			s.part, s.asked = p, c.cues
			s.cast = true
			x.note(s, p.slips[i].Held)
		}
		if x.cue.Early != nil && !x.cue.Afresh && x.packed != nil { // Afresh, the round would outlast a void answer.
			x.cue.Early(p.answer)
		}
	}
}

// reopen has some seats asked again. Their troupes repeat what they have told.
func reopen(seats []*seat) {
	for _, s := range seats {
		s.asked, s.part = 0, nil
	}
}

// giveUp takes one worker's error. A seat with a spare goes on with its other copy.
func (c *Company) giveUp(x *exchange, s *seat, worker string, err error) {
	h := s.hand
	switch {
	case s.vacated:
		return
	case worker != s.Worker:
		if worker == s.Spare {
			c.log.Debug("lost a spare", "worker", s.spare.Name, "reason", err)
			c.dismissSpare(s)
		}
		return
	case errors.Is(err, link.ErrGone):
		c.lose(h)
	default:
		c.fail(h, err)
	}
	for _, own := range c.seats {
		if own.hand == h {
			c.promote(x, own)
		}
	}
	if errors.Is(err, link.ErrGone) && c.held()[h] > 0 {
		c.log.Info("casting lost troupes again", "worker", h.Name)
	}
	c.unseat(x, h)
}
