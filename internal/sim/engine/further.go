package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A further lottery has been played, and judged.
type further struct {
	held
	lottery load.Lottery
	judged  []report.Phase
	// luck holds, for the very largest in turn, how other lots went against its shares. Those of the records may be
	// mild by chance.
	luck [][]score
	// swings is nil until it is needed.
	swings []swing
}

// further returns the play of one, through so many phases. None of its queries is dropped before calmUntil.
// If that spares little, it begins where the records' play does, as an early one has guessed.
func (r *Rehearsal) further(s *solution, number, phases int, calmUntil int64) *Play {
	j, kind := r.Job, number%s.loads()
	p := &Play{
		Lottery: load.Lottery{Number: number, Most: kind == 1, Candidate: max(kind-1, 0)}, ShortFrom: s.mostFrom(),
		Terms: s.Census.Terms, Hopeless: phases, Cramped: r.Cramped,
	}
	if p.Lottery.Most {
		p.Terms.LeftOpen, p.Unsure = s.Census.MostLeftOpen, s.Census.Unsure[:1+phases]
	}
	spared := keyset.Span{From: slices.Min(s.Census.ShortFrom), To: calmUntil}
	if spared.From < spared.To && census.Fetches(j.root.Timeline, spared) < worthWaiting {
		calmUntil = spared.From
	}
	for i := range p.ShortFrom {
		p.ShortFrom[i] = max(p.ShortFrom[i], calmUntil)
		if p.ShortFrom[i] >= j.schedule.SpanOf(i-1).To {
			p.ShortFrom[i] = keyset.Never
		}
	}
	p.ShortFrom = p.ShortFrom[:1+phases]
	return p
}

// worthWaiting is in census.Fetches.
const worthWaiting = worthDismissing / 4

// playNext plays and judges the next few side by side, through the phase of the last trial.
func (c *confirmation) playNext(ctx context.Context, last *trial) ([]further, error) {
	first, count := last.report.Played.Lotteries, 1
	if !c.goesFirst(last) {
		count = min(last.wanted-first, max(c.abreast(true), len(c.early.plays)))
	}
	hopeless := slices.IndexFunc(c.phases[:last.phase+1], func(p report.Phase) bool { return p.Decision != report.Go })
	batch := make([]further, count)
	return batch, parallel.Limited(ctx, count, count, func(ctx context.Context, i int) error {
		p := c.further(c.solved, first+i, last.phase+1, c.calmUntil)
		if hopeless >= 0 {
			p.Hopeless = hopeless
		}
		p, err := c.hold(ctx, c.Job.catchUp(ctx, p, c.early.of(first+i)), nil, nil)
		if err != nil {
			return err
		}
		batch[i] = further{held: c.Job.outcome(p), lottery: p.Lottery, judged: c.phases}
		return c.judgeFurther(ctx, &batch[i])
	})
}

// judgeFurther has all the rounds held that the lottery calls for.
func (c *confirmation) judgeFurther(ctx context.Context, f *further) error {
	if !slices.ContainsFunc(slices.Concat(f.Played, c.solved.Played[:len(f.Played)]), (*playedPhase).dropped) {
		return nil
	}
	task := c.Job.provisionalTask(f.Shares, f.lottery)
	result, err := c.round(ctx, task)
	if err != nil {
		return err
	}
	f.judged = c.Job.reports(task, result)
	g := c.Job.newGamble(f.Played, 0, f.judged, result.tallies)
	g.Pooled = true
	f.luck, err = c.wager(ctx, task, g, c.stakes[:min(len(c.stakes), mostPooled)])
	if err == nil && slices.ContainsFunc(c.trials, func(t *trial) bool { return c.needsSwings(t, f) }) {
		err = c.findSwings(ctx, f)
	}
	return err
}

// poolLuck takes a go back if one of the very largest breaks a limit more than once in a hundred, over all the
// lotteries that are wanted.
func (c *confirmation) poolLuck(f *further) error {
	for i, scores := range f.luck {
		for _, t := range c.trials {
			k := slices.IndexFunc(scores, func(s score) bool { return s.Phase == t.phase })
			if k < 0 || t.report.Decision != report.Go {
				continue
			}
			t.unlucky[i] += scores[k].Breaks
			if t.unlucky[i] <= max(allHours, (t.wanted-1)*otherLots)/100 {
				continue
			}
			if err := c.Job.blameLuck(t.report, c.stakes[i], scores[k].First); err != nil {
				return err
			}
		}
	}
	return nil
}
