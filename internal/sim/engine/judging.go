package engine

import (
	"bytes"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
)

// A judging is all the rounds that a further lottery calls for. No phase's outcome depends on a later one, so it serves
// any play of the lottery whose shares are the first of its own.
type judging struct {
	*venture[*further]
	shares []Shares
	// calm counts the phases that are the records' own, whatever a later one drops.
	calm int
}

// judgeAhead has a guess judged once it has ended, if it is wanted. Idle threads also judge one that has only passed
// the last trial, or seems to have Settled. That is then taken to drop nothing more.
func (c *confirmation) judgeAhead(g *guess) {
	p := g.news.peek()
	if p == nil {
		return
	}
	phases, isOver := min(p.phases(), c.trials[len(c.trials)-1].phase+1), p.finished() == p.phases()
	switch {
	case isOver && g.wanted:
	case !c.hasIdle(), p.finished() < phases && !p.Settled:
		return
	}
	c.judge(p.Lottery, c.Job.playedOut(p, phases))
}

// judge has the outcome of a play judged, unless that is under way.
func (c *confirmation) judge(lottery load.Lottery, h held) *judging {
	calm, phases := 0, len(h.Shares)
	for calm < phases && !h.Played[calm].dropped() && !c.solved.Played[calm].dropped() {
		calm++
	}
	if last := c.guesses.judgings[lottery.Number]; last != nil {
		if min(last.calm, phases) == calm &&
			slices.EqualFunc(last.shares[:min(phases, len(last.shares))], h.Shares, bytes.Equal) {
			return last
		}
		last.stop()
	}
	f := &further{held: h, lottery: lottery, judged: slices.Clone(c.phases)}
	work := func(ctx context.Context) (*further, error) { return f, c.judgeFurther(ctx, f, calm) }
	c.guesses.judgings[lottery.Number] = &judging{launch(c.guesses.life, c.guesses.group, work), h.Shares, calm}
	return c.guesses.judgings[lottery.Number]
}

// judged waits for that. An error may lie in a phase that is not asked for.
func (c *confirmation) judged(p *Play) (*further, error) {
	var j *judging
	h := c.Job.outcome(p)
	c.change(func() { j = c.judge(p.Lottery, h) })
	f, err := j.wait()
	if err != nil && len(j.shares) > len(h.Shares) {
		c.change(func() {
			delete(c.guesses.judgings, p.Lottery.Number)
			j = c.judge(p.Lottery, h)
		})
		f, err = j.wait()
	}
	if err == nil {
		f.held = h
	}
	return f, err
}

// judgeFurther holds the rounds for all but so many calm phases.
func (c *confirmation) judgeFurther(ctx context.Context, f *further, calm int) error {
	if calm == len(f.Played) {
		return nil
	}
	task := c.Job.provisionalTask(f.Shares, f.lottery)
	task.firstPhase = calm
	result, err := c.decide(ctx, *task)
	if err != nil {
		return err
	}
	f.judged = append(f.judged[:calm], c.Job.reports(task, result)...)
	for phase := calm; phase < len(f.judged); phase++ {
		c.solved.countDenials(&f.judged[phase], phase)
	}
	lc := luckCheck{
		Claims: c.solved.claims(c.Job, calm, f.judged[calm:], result.tallies),
		Stakes: c.stakes[:min(len(c.stakes), mostPooled)],
	}
	swings := c.anyNeedsSwings(f)
	return parallel.Limited(ctx, 2, min(2, c.abreast(true)), func(ctx context.Context, i int) (err error) {
		if i == 0 {
			f.luck, err = c.checkLuck(ctx, task, lc)
		} else if swings {
			err = c.findSwings(ctx, f)
		}
		return err
	})
}

// anyNeedsSwings leaves out a phase beyond a lottery that was played ahead. That will have had enough by its turn.
func (c *confirmation) anyNeedsSwings(f *further) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.trials, func(t *trial) bool { return t.phase < len(f.Played) && c.needsSwings(t, f) })
}
