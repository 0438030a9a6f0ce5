package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// Which further lotteries a rehearsal needs, and through which phase, is known only once its records are. With threads
// to spare, the first few begin beside the records' play, on a guess. Only legs that turn out to be right are used.

// mostEarly is how many a thin margin calls for at least.
const mostEarly = 3

// An earlyPlay is a guess under way. over ends with it.
type earlyPlay struct {
	guess *Play
	news  *bulletin
	over  context.Context
	stop  context.CancelFunc
}

// beginEarly starts some, by their numbers. dismiss ends them, and waits for that.
func (r *Rehearsal) beginEarly(ctx context.Context, s *solution) (plays map[int]*earlyPlay, dismiss func()) {
	group := parallel.NewGroup()
	ctx, cancel := context.WithCancel(ctx)
	plays = map[int]*earlyPlay{}
	if r.Job.plan.Limits != nil && slices.Min(s.Census.MostFrom) != keyset.Never {
		calmUntil := int64(keyset.Always)
		for i := range min(r.abreast(false)-1, mostEarly) {
			number := 1 + i
			e := &earlyPlay{guess: r.further(s, number, r.Job.Phases(), calmUntil), news: newBulletin()}
			calmUntil = slices.Min(s.Census.ShortFrom)
			e.over, e.stop = context.WithCancel(ctx)
			plays[number] = e
			group.Go(func() error {
				defer e.stop()
				p, err := r.hold(e.over, e.guess, func(_ context.Context, p *Play) { e.news.post(p) }, nil)
				if err == nil {
					e.news.post(p)
				}
				return err
			})
		}
	}
	return plays, func() {
		cancel()
		_ = group.Wait() // Whoever needed such a play has held it again, and met any error.
	}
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
