package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// Which further lotteries a rehearsal needs, and through which phase, is known only once all before them are judged.
// With threads to spare they are played and judged sooner, on a guess. Only what turns out to be right is used, and in
// order. So it does not matter how many were under way at once.

// mostEarly is how many a thin margin calls for at least.
const mostEarly = 3

// A guess is a further lottery that is being played.
type guess struct {
	*venture[*Play]
	play *Play
	news *bulletin
	// wanted is set once the rehearsal, as it stands, needs it.
	wanted bool
}

// guesses is all that a rehearsal has under way. The lock of its confirmation guards the fields.
type guesses struct {
	life  context.Context
	end   context.CancelFunc
	group parallel.Group
	// latest and judgings hold the last of each lottery, by its number.
	latest   map[int]*guess
	judgings map[int]*judging
	// firstDrop is that of the lottery with the most load, or keyset.Never until it has told one.
	firstDrop int64
}

func newGuesses(ctx context.Context) guesses {
	life, end := context.WithCancel(ctx)
	return guesses{life, end, parallel.NewGroup(), map[int]*guess{}, map[int]*judging{}, keyset.Never}
}

// dismiss ends them all, and waits for that.
func (all *guesses) dismiss() {
	all.end()
	_ = all.group.Wait() // Each keeps its own error.
}

// change makes one under the lock, and then begins all that has become worth it.
func (c *confirmation) change(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	if c.guesses.life.Err() == nil {
		c.lookAhead()
	}
}

// hasIdle reports whether a second play could go on at no cost to the wait. A small run is spared such waste: it is
// over in a moment, and searches hold very many.
func (r *Rehearsal) hasIdle() bool { return r.Job.isLarge() && r.abreast(false) > 1 }

// countStakesEarly does so beside the records' play, and returns what waits for that. An error comes again later.
func (c *confirmation) countStakesEarly() (wait func()) {
	if c.Job.plan.Limits == nil || !c.hasIdle() {
		return func() {}
	}
	counting := launch(c.guesses.life, c.guesses.group, c.largestStakes)
	return func() { <-counting.over.Done() }
}

// lookAhead has those lotteries go on that are wanted as things stand, and the first few in any case.
func (c *confirmation) lookAhead() {
	next, wanted := 1, 1
	if c.phases != nil {
		if !c.goesOn() {
			return
		}
		next = c.trials[0].report.Played.Lotteries
		wanted = slices.MaxFunc(c.trials, func(a, b *trial) int { return a.wanted - b.wanted }).wanted
		wanted = min(wanted, next+max(c.abreast(true), len(c.guesses.latest)))
	}
	early := c.early()
	for number := next; number < max(wanted, early+1); number++ {
		calmUntil, isSure := c.likelyCalm(number)
		switch last := c.guesses.latest[number]; {
		case !isSure:
		case number < wanted:
			if p := c.order(number, calmUntil); number == next || p.phases() > c.FirstPhase {
				c.begin(p).wanted = true
			}
		case last == nil || !last.wanted && !last.hasFailed():
			c.begin(c.further(number, c.Job.Phases(), calmUntil))
		}
	}
	for _, g := range c.guesses.latest {
		if c.phases != nil {
			c.judgeAhead(g)
		}
	}
}

// early returns how many are worth a guess through all phases.
func (c *confirmation) early() int {
	s, idle := c.solved, c.abreast(false)-1
	switch {
	case c.Job.plan.Limits == nil, slices.Min(s.Census.MostFrom) == keyset.Never:
		return 0
	case slices.ContainsFunc(s.Played, (*playedPhase).dropped):
		if c.hasIdle() { // The records' play has left its threads, but the memory may not hold more.
			return min(mostEarly, c.abreast(true))
		}
		return min(mostEarly, idle)
	case slices.Contains(s.Census.Doubtful, true): // That with the most load is then nearly sure, and the longest.
		return min(1, idle)
	}
	return 0
}

// likelyCalm returns calmUntil for a lottery, if that is known yet.
func (c *confirmation) likelyCalm(number int) (_ int64, isSure bool) {
	switch {
	case number == 1, !slices.Contains(c.solved.Census.Doubtful, true):
		return keyset.Always, true
	case c.phases != nil && !c.findsCalm():
		return c.calmUntil, true
	case c.guesses.firstDrop != keyset.Never:
		return c.guesses.firstDrop, true
	}
	return 0, false
}

// next returns the next lottery, played and judged.
func (c *confirmation) next() (*further, error) {
	var now *guess
	c.change(func() { now = c.begin(c.order(c.trials[0].report.Played.Lotteries, c.calmUntil)) })
	p, err := now.wait()
	if err != nil {
		return nil, err
	}
	return c.judged(p)
}

// begin has a play held, unless that is under way. It takes what it can from the last guess at the lottery.
func (c *confirmation) begin(p *Play) *guess {
	last := c.guesses.latest[p.Lottery.Number]
	if last != nil && last.play.Key() == p.Key() && !last.hasFailed() {
		return last
	}
	g := &guess{play: p, news: newBulletin()}
	g.venture = launch(c.guesses.life, c.guesses.group, func(ctx context.Context) (*Play, error) {
		tell := func(_ context.Context, told *Play) { c.hear(g, told) }
		p, err := c.holdFurther(ctx, c.Job.catchUp(ctx, p, last), tell)
		if err == nil {
			tell(ctx, p)
		}
		return p, err
	})
	c.guesses.latest[p.Lottery.Number] = g
	return g
}

// hear takes in how a guess stands.
func (c *confirmation) hear(g *guess, told *Play) {
	g.news.post(told)
	c.guesses.group.Go(func() error {
		var firstDrop int64
		c.change(func() { firstDrop = c.guesses.firstDrop })
		if told.Lottery.Number != 1 || firstDrop != keyset.Never || c.abreast(true) == 1 {
			return nil
		}
		soFar := c.Job.outcome(told)
		if at, err := c.firstDrop(soFar); err == nil && (at < soFar.Until || told.finished() == told.phases()) {
			c.change(func() { c.guesses.firstDrop = at })
		}
		return nil
	})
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
