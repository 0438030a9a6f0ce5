package engine

import (
	"cmp"
	"context"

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
	return nil
}

// AmpleUntil returns the second before which every query is answered, whatever the lottery would make of it.
func (j *Job) AmpleUntil(ctx context.Context, options Options) (int64, error) {
	if j.schedule.LongestIdle() == 0 {
		return keyset.Always, nil
	}
	c, err := j.rehearsal(options).survey(ctx)
	if err != nil {
		return 0, err
	}
	return c.AmpleUntil, nil
}
