package engine

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// Which further lotteries a rehearsal needs, and through which phase, is known only once all before them are judged.
// With threads to spare they begin sooner, on a guess. Only what turns out to be right is used, and in order. So it
// does not matter how many were under way at once.

// mostEarly is how many a thin margin calls for at least.
const mostEarly = 3

// A guess is a further lottery that is being played. It is also judged, once it is wanted as things stand.
// over ends with it, and then it has a result or an error.
type guess struct {
	play *Play
	news *bulletin
	over context.Context
	stop context.CancelFunc
	want func()

	result *further
	err    error
}

// guesses holds a rehearsal's latest for each lottery, by its number.
type guesses struct {
	latest map[int]*guess
	group  parallel.Group
}

// beginEarly guesses at the first few, as far as threads would be idle.
func (c *confirmation) beginEarly(ctx context.Context) {
	through := 0
	switch s := c.solved; {
	case c.Job.plan.Limits == nil, slices.Min(s.Census.MostFrom) == keyset.Never:
	case slices.ContainsFunc(s.Played, (*playedPhase).dropped):
		through = mostEarly
	case slices.Contains(s.Census.Doubtful, true): // That with the most load is then nearly sure, and the longest.
		through = 1
	}
	for number := len(c.guesses.latest) + 1; number <= min(through, c.abreast(false)-1); number++ {
		c.begin(ctx, c.further(number, c.Job.Phases(), c.likelyCalm(number)))
	}
}

// likelyCalm guesses at calmUntil for a lottery, before that with the most load has ended.
func (c *confirmation) likelyCalm(number int) int64 {
	if number == 1 {
		return keyset.Always
	}
	return slices.Min(c.solved.Census.ShortFrom)
}

// next returns the next lottery, played and judged.
func (c *confirmation) next(ctx context.Context) (*further, error) {
	number := c.trials[0].report.Played.Lotteries
	now := c.begin(ctx, c.order(number, c.calmUntil))
	now.want()
	if err := c.lookAhead(ctx, number); err != nil {
		return nil, err
	}
	<-now.over.Done()
	delete(c.guesses.latest, number)
	return now.result, now.err
}

// lookAhead has those lotteries go on that are wanted after the next, which has some number.
func (c *confirmation) lookAhead(ctx context.Context, number int) error {
	wanted := slices.MaxFunc(c.trials, func(a, b *trial) int { return a.wanted - b.wanted }).wanted
	calmUntil := c.calmUntil
	if number+1 < wanted && c.findsCalm() {
		ownCalmUntil, err := c.firstDrop(c.solved.held)
		if err != nil || c.spares(ownCalmUntil) { // Nobody can guess the second from which the others are played.
			return err
		}
		calmUntil = c.likelyCalm(number + 1)
	}
	for later := number + 1; later < min(wanted, number+max(c.abreast(true), len(c.guesses.latest))); later++ {
		if p := c.order(later, calmUntil); p.phases() > c.FirstPhase {
			c.begin(ctx, p).want()
		}
	}
	return nil
}

// begin has a play held and judged, unless that is under way. It takes what it can from the last guess at the lottery.
func (c *confirmation) begin(ctx context.Context, p *Play) *guess {
	last := c.guesses.latest[p.Lottery.Number]
	if last != nil && last.play.Key() == p.Key() && (last.over.Err() == nil || last.err == nil) {
		return last
	}
	wanted := make(chan struct{})
	g := &guess{play: p, news: newBulletin(), want: sync.OnceFunc(func() { close(wanted) })}
	ctx, g.stop = context.WithCancel(ctx)
	over, end := context.WithCancel(context.WithoutCancel(ctx))
	g.over, c.guesses.latest[p.Lottery.Number] = over, g
	playAndJudge := func() error {
		p, err := c.hold(ctx, c.Job.catchUp(ctx, p, last), func(_ context.Context, p *Play) { g.news.post(p) }, nil)
		if err != nil {
			return err
		}
		g.news.post(p)
		select {
		case <-wanted:
			g.result, err = c.judgeFurther(ctx, p)
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	c.guesses.group.Go(func() error {
		defer end()
		defer g.stop()
		g.err = parallel.Catch(playAndJudge)
		return g.err
	})
	return g
}

// dismiss ends them all, and waits for that.
func (all *guesses) dismiss() {
	for _, g := range all.latest {
		g.stop()
	}
	_ = all.group.Wait() // Each keeps its own error.
}

// catchUp returns a play as far as a guess has it right, and stops the guess. That may be nil.
func (j *Job) catchUp(ctx context.Context, p *Play, g *guess) *Play {
	if g == nil {
		return p
	}
	defer g.stop()
	defer context.AfterFunc(ctx, g.stop)()
	wanted, guessed := j.legKeys(p), j.legKeys(g.play)
	alike := 0
	for alike < min(len(wanted), len(guessed)) && wanted[alike] == guessed[alike] {
		alike++
	}
	for latest := g.play; latest != nil; latest = g.news.next(g.over, latest) {
		legs := latest.Legs[:min(alike, len(latest.Legs))]
		p = j.furthered(p, legs)
		if latest.finished() >= alike || len(p.Legs) < len(legs) {
			break
		}
	}
	return p
}
