package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

// A further lottery has been played, and judged.
type further struct {
	held
	lottery load.Lottery
	judged  []report.Phase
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

func (c *confirmation) judgeFurther(ctx context.Context, h *holding, played held) (f further, err error) {
	f = further{played, h.lottery, c.phases}
	if slices.ContainsFunc(slices.Concat(f.Played, c.solved.Played[:len(f.Played)]), (*playedPhase).dropped) {
		f.judged, err = h.judge(ctx, c.Job.provisionalTask(f.Shares, f.lottery))
	}
	return f, err
}
