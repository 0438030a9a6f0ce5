package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// Which further lotteries a rehearsal needs, and through which phase, is known only once its records are. With threads
// to spare, the first few begin sooner, on a guess. Only legs that turn out to be right are used.

// mostEarly is how many a thin margin calls for at least.
const mostEarly = 3

// An earlyPlay is a guess under way. over ends with it.
type earlyPlay struct {
	guess *Play
	news  *bulletin
	over  context.Context
	stop  context.CancelFunc
}

// earlyPlays holds a rehearsal's, from the first further lottery on.
type earlyPlays struct {
	plays []*earlyPlay
	group parallel.Group
}

// beginEarly starts those up to a number, as far as there are threads for them.
func (r *Rehearsal) beginEarly(ctx context.Context, s *solution, through int) {
	if r.Job.plan.Limits == nil || slices.Min(s.Census.MostFrom) == keyset.Never {
		return
	}
	for through = min(through, r.abreast(false)-1); len(r.early.plays) < through; {
		number, calmUntil := 1+len(r.early.plays), slices.Min(s.Census.ShortFrom)
		if number == 1 {
			calmUntil = keyset.Always
		}
		e := &earlyPlay{guess: r.further(s, number, r.Job.Phases(), calmUntil), news: newBulletin()}
		e.over, e.stop = context.WithCancel(ctx)
		r.early.plays = append(r.early.plays, e)
		r.early.group.Go(func() error {
			defer e.stop()
			p, err := r.hold(e.over, e.guess, func(_ context.Context, p *Play) { e.news.post(p) }, nil)
			if err == nil {
				e.news.post(p)
			}
			return err
		})
	}
}

// of returns the guess for a lottery, or nil.
func (e *earlyPlays) of(number int) *earlyPlay {
	if number > len(e.plays) {
		return nil
	}
	return e.plays[number-1]
}

// dismiss ends them all, and waits for that.
func (e *earlyPlays) dismiss() {
	for _, p := range e.plays {
		p.stop()
	}
	_ = e.group.Wait() // Whoever needed such a play has held it again, and met any error.
}

// catchUp returns a play as far as a guess has it right, and stops the guess. That may be nil.
func (j *Job) catchUp(ctx context.Context, p *Play, e *earlyPlay) *Play {
	if e == nil {
		return p
	}
	defer e.stop()
	defer context.AfterFunc(ctx, e.stop)()
	wanted, guessed := j.legKeys(p), j.legKeys(e.guess)
	alike := 0
	for alike < len(wanted) && wanted[alike] == guessed[alike] {
		alike++
	}
	for latest := e.guess; latest != nil; latest = e.news.next(e.over, latest) {
		legs := latest.Legs[:min(alike, len(latest.Legs))]
		p = j.furthered(p, legs)
		if latest.finished() >= alike || len(p.Legs) < len(legs) {
			break
		}
	}
	return p
}
