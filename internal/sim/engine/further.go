package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

// A further lottery has been played, and judged.
type further struct {
	held
	lottery load.Lottery
	judged  []report.Phase
	// tallies is nil unless any query was dropped.
	tallies []*judge.Tally
}

// playNext does so with the next few, through the phase of the last trial.
func (c *confirmation) playNext(ctx context.Context, last *trial) ([]further, error) {
	first, from := last.report.Played.Lotteries, c.Job.unheld(last.phase+1)
	if count := c.atOnce(last); count > 1 && c.begun == nil {
		return c.playAtOnce(ctx, first, count, from)
	}
	if c.begun != nil {
		from, c.begun = *c.begun, nil
	}
	h := c.holding(c.Rehearsal, first, from)
	h.between = func(h *holding) error {
		if c.SaveDue != nil && c.SaveDue() {
			c.save(new(h.snapshot()))
		}
		return nil
	}
	played, err := h.run(ctx, from)
	if err != nil {
		return nil, err
	}
	c.save(&played)
	one, err := c.judgeFurther(ctx, h, played)
	return []further{one}, err
}

// atOnce returns how many to play side by side. The play of a small population has work for hardly two threads.
func (c *confirmation) atOnce(last *trial) int {
	const small = 1 << 15
	if c.Job.roster.Len() > small || c.goesFirst(last) {
		return 1
	}
	return min(last.wanted-last.report.Played.Lotteries, c.Threads, c.affordable(c.mostEvents))
}

// playAtOnce plays and judges some in this process, from a number on.
func (c *confirmation) playAtOnce(ctx context.Context, first, count int, from held) ([]further, error) {
	batch := make([]further, count)
	return batch, parallel.Limited(ctx, count, count, func(ctx context.Context, i int) error {
		here := c.Job.rehearsal(Options{Threads: c.Threads / count})
		here.Cramped, here.poll = c.Cramped, c.poll
		h := c.holding(here, first+i, from)
		played, err := h.run(ctx, from)
		if err == nil {
			batch[i], err = c.judgeFurther(ctx, h, played)
		}
		return err
	})
}

func (c *confirmation) holding(r *Rehearsal, number int, from held) *holding {
	shortFrom := c.shortFrom()[:1+len(from.Played)]
	h := &holding{
		Rehearsal: r, lottery: c.lottery(number), shortFrom: shortFrom, terms: c.solved.Census.Terms, mayGo: c.mayGo,
	}
	if h.lottery.Most {
		h.terms.LeftOpen = c.solved.Census.MostLeftOpen
	}
	return h
}

func (c *confirmation) judgeFurther(ctx context.Context, h *holding, played held) (f further, _ error) {
	f = further{held: played, lottery: h.lottery, judged: c.phases}
	if slices.ContainsFunc(slices.Concat(f.Played, c.solved.Played[:len(f.Played)]), (*playedPhase).dropped) {
		task := c.Job.provisionalTask(f.Shares, f.lottery)
		result, err := h.round(ctx, task)
		if err != nil {
			return f, err
		}
		f.judged, f.tallies = c.Job.reports(task, result), result.tallies
	}
	return f, nil
}

// poolLuck replays the very largest against a lottery's shares too, since those of the records may be mild by chance.
// A go is taken back if one breaks a limit more than once in a hundred, over all the lotteries that are wanted.
func (c *confirmation) poolLuck(ctx context.Context, f *further) error {
	if f.tallies == nil {
		return nil
	}
	scene, err := c.Job.sceneOf(ctx, c.Job.provisionalTask(f.Shares, f.lottery))
	g := gamble{job: c.Job, scene: scene, phases: f.judged, tallies: f.tallies, played: f.Played, replays: otherLots}
	for i := 0; i < min(len(c.stakes), mostPooled) && err == nil; i++ {
		var counts []score
		s := c.stakes[i]
		counts, err = g.replay(ctx, s, retimings[0], g.atStake(s.users), slices.Repeat([]int{otherLots}, len(g.phases)))
		for _, t := range c.trials {
			if err != nil || counts == nil || t.report.Decision != report.Go {
				continue
			}
			t.unlucky[i] += counts[t.phase].breaks
			if t.unlucky[i] > max(allHours, (t.wanted-1)*otherLots)/100 && counts[t.phase].first != nil {
				err = c.Job.blameLuck(t.report, s, counts[t.phase].first)
			}
		}
	}
	return err
}
