package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
)

// This file plays the beginning of a no-go that is not a clear one, and is too dear to play whole.

// mostForBreach is the most resolvers that are held for that.
const mostForBreach = 1_000_000

// breachIsWithinReach reports whether a play from one phase on may afford to come to where the records of another
// break its limits.
func (r *Rehearsal) breachIsWithinReach(first, phase int, breach *report.Limit) bool {
	j := r.job
	at := min(breach.At.Unix()-j.root.Start.Unix(), j.root.Phases[phase].To)
	return !j.unplayed && j.roster.Len() <= mostForBreach && r.costUpTo(first, at) <= noGoBudget
}

// showBreaches returns those of some phases that are a no-go in the first lottery, as far as noGoBudget takes that.
// Nothing that follows can undo a breach, so it ends once the last of them has one.
func (p *player) showBreaches(ctx context.Context, phases []int) (shown []int, _ error) {
	if len(phases) == 0 {
		return nil, nil
	}
	last := slices.Max(phases)
	judge := func(y *reference.Yardstick) bool {
		for i, played := range y.Reports(p.job.frames) {
			if played.Decision == report.NoGo && slices.Contains(phases, i) && !slices.Contains(shown, i) {
				shown = append(shown, i)
			}
		}
		return slices.Contains(shown, last)
	}
	opening, err := p.open(ctx, 0, p.progress)
	if err != nil {
		return nil, err
	}
	y, err := opening.Play(ctx, reference.Play{
		Seed: ^p.job.seed, Sparing: true, Phases: last + 1, Budget: noGoBudget, Glance: judge, Progress: p.progress,
	})
	if err != nil {
		return nil, err
	}
	judge(y)
	return shown, nil
}
