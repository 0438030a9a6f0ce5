package crew

import (
	"context"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/troupe"
)

// Troupes tell of the same seconds, so the sum of their answers is far shorter than they are. A gatherer makes it while
// the exchange waits for the last troupes anyway, and passes those on as they come. It keeps nothing between cues.

const (
	// FewestSummed is the least number of seats for which that is worth it.
	FewestSummed = 6
	// A sum leaves out the last of so many awaited answers.
	oneLateIn = 5
	// swelling is about how many times its bytes an answer takes once it is decoded.
	swelling = 24
	// longestHold is well under what a move costs, so that nobody is shed for a neighbour's delay.
	longestHold = 100 * time.Millisecond
)

// An Ask gives a cue to one worker, and returns its troupe's encoded answer.
type Ask func(ctx context.Context, worker string, cue *link.Cue) ([]byte, error)

// An arrival is a worker's answer for a seat. That is decoded if it may go into a sum.
type arrival struct {
	link.Slip
	at     time.Time
	told   []byte
	answer *troupe.Answer
	err    error
}

// Gather gives a cue to all of its Seats. Unless ctx ends first, it has it Hear each one's first answer, and the
// mishaps before that. It decodes only what fits some bytes of room, and returns how many answers went into sums.
func Gather(ctx context.Context, cue *link.Cue, room int64, ask Ask) (summed int) {
	arrivals := make(chan arrival, len(cue.Seats))
	var adding atomic.Bool
	adding.Store(len(cue.Seats) >= FewestSummed)
	for _, seat := range cue.Seats {
		go func() {
			a := race(ctx, cue, seat, ask)
			if a.err == nil && adding.Load() && int64(len(a.told))*swelling <= room/int64(len(cue.Seats)) {
				a.answer, a.err = Decode(a.told)
			}
			if ctx.Err() == nil { // Otherwise its error is not the worker's.
				arrivals <- a
			}
		}()
	}
	var held []arrival
	var overdue <-chan time.Time
	for awaited := len(cue.Seats); awaited > 0; {
		due := false
		select {
		case a := <-arrivals:
			awaited--
			if a.err != nil || a.answer == nil || !adding.Load() {
				cue.Hear(a.parcel())
				break
			}
			held = append(held, a)
			if len(held) == 1 {
				overdue = time.After(longestHold)
			}
		case <-overdue:
			due = true
		case <-ctx.Done():
			return summed
		}
		if len(held) > 0 && (due || len(arrivals) == 0 && len(held) >= (oneLateIn-1)*awaited) {
			adding.Store(awaited >= FewestSummed)
			cue.Hear(addUp(held))
			summed += len(held)
			held, overdue = nil, nil
		}
	}
	return summed
}

// race returns the first answer of a seat's copies, or the last error. It has the cue Hear of an earlier one.
func race(ctx context.Context, cue *link.Cue, seat link.Seat, ask Ask) arrival {
	askCopy := func(ctx context.Context, worker string) arrival {
		told, err := ask(ctx, worker, cue.For(seat))
		slip := link.Slip{Seat: seat.ID, Worker: worker, Trail: seat.TrailWith(told)}
		return arrival{Slip: slip, at: time.Now(), told: told, err: err}
	}
	if seat.Spare == "" {
		return askCopy(ctx, seat.Worker)
	}
	racing, end := context.WithCancel(ctx)
	defer end() // The other still follows the cue, but sends nothing.
	copies := make(chan arrival, 2)
	for _, worker := range [...]string{seat.Worker, seat.Spare} {
		go func() { copies <- askCopy(racing, worker) }()
	}
	first := <-copies
	if first.err == nil || ctx.Err() != nil {
		return first
	}
	cue.Hear(first.parcel())
	return <-copies
}

// Decode reads a troupe's answer, or a sum of some.
func Decode(told []byte) (*troupe.Answer, error) {
	answer := new(troupe.Answer)
	return answer, parallel.Catch(func() error { return answer.UnmarshalBinary(told) })
}

func (a *arrival) parcel() *link.Parcel {
	return &link.Parcel{Slips: []link.Slip{a.Slip}, Told: a.told, Mishap: link.MishapOf(a.err)}
}

func addUp(held []arrival) *link.Parcel {
	answers, sum := make([]*troupe.Answer, len(held)), new(link.Parcel)
	for i, a := range held {
		answers[i] = a.answer
		defer a.answer.Release()
	}
	sum.Mishap = link.MishapOf(parallel.Catch(func() (err error) {
		sum.Told, err = troupe.Sum(answers).MarshalBinary()
		return err
	}))
	for _, a := range held {
		a.Held = time.Since(a.at)
		sum.Slips = append(sum.Slips, a.Slip)
	}
	return sum
}
