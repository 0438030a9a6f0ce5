package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// The lottery takes a site's connections for a rate, and a query for a part of one. That neither says what the site
// needs, nor lets a burst into its free connections. So where any has such a limit, whole queries are counted too.

// countWhole gives a census what the sites need, and has no play begin before they may really be strained.
func (r *Rehearsal) countWhole(ctx context.Context, c *census.Census) error {
	s := r.Job.schedule
	if s.LongestIdle() == 0 {
		return nil
	}
	sheets, err := r.sheets(ctx, nil, load.Lottery{}, census.Look{Whole: true})
	if err != nil {
		return err
	}
	whole, err := census.Tally(ctx, sheets)
	strain, strainErr := census.FirstStrain(ctx, sheets)
	if err := cmp.Or(err, strainErr); err != nil {
		return err
	}
	for phase, sites := range whole.Sites {
		for i := range sites {
			replaceLoad(&sites[i], &c.Sites[phase][i])
		}
	}
	c.Sites = whole.Sites
	phase := load.Past
	for phase+1 < len(s.Phases) && s.SpanOf(phase).To <= strain {
		phase++
	}
	c.BeginAt(s, max(strain-s.LongestIdle(), s.SpanOf(phase).From)) // Those who fill the connections are played too.
	if early := (keyset.Span{From: max(strain-s.LongestIdle(), s.Origin), To: c.AmpleUntil}); early.From < early.To {
		return r.countLeftOpen(ctx, c, phase, early)
	}
	return nil
}

// countLeftOpen charges a phase with those who help to fill the connections just before it, since no earlier phase may
// depend on that. Each counts for the time that it stays, as in the lottery.
func (r *Rehearsal) countLeftOpen(ctx context.Context, c *census.Census, phase int, early keyset.Span) error {
	sheets, err := r.sheets(ctx, nil, load.Lottery{}, census.Look{})
	if err != nil {
		return err
	}
	known, err := census.Opened(ctx, sheets, false, early)
	most, mostErr := census.Opened(ctx, sheets, true, early)
	if slices.Max(known) > 0 {
		c.LeftOpen, c.ShortFrom[1+phase] = known, c.AmpleUntil
	}
	if slices.Max(most) > 0 {
		c.MostLeftOpen, c.MostFrom[1+phase] = most, c.AmpleUntil
	}
	return cmp.Or(err, mostErr)
}

// Terms returns those of its census.
func (j *Job) Terms(ctx context.Context, options Options) (load.Terms, error) {
	c, err := j.rehearsal(options).survey(ctx)
	if err != nil {
		return load.Terms{}, err
	}
	return c.Terms, nil
}
