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
	if !slices.ContainsFunc(s.Sites, func(site keyset.Site) bool { return site.Connections > 0 }) {
		return nil // A limit that comes later must not bear on the time before.
	}
	c.BeginAt(s, strain)
	if strain <= s.Origin || strain >= s.End {
		return nil
	}
	return r.countLeftOpen(ctx, c, strain)
}

// countLeftOpen notes the connections that are open as the play begins. Each counts for the time that it stays, as in
// the lottery.
func (r *Rehearsal) countLeftOpen(ctx context.Context, c *census.Census, strain int64) error {
	sheets, err := r.sheets(ctx, nil, load.Lottery{}, census.Look{})
	if err != nil {
		return err
	}
	phase := load.Past
	for r.Job.schedule.SpanOf(phase).To <= strain {
		phase++
	}
	known, err := census.LeftOpen(ctx, sheets, false, strain)
	most, mostErr := census.LeftOpen(ctx, sheets, true, strain)
	if known != nil {
		c.LeftOpen, c.ShortFrom[1+phase] = known, strain
	}
	if most != nil {
		c.MostLeftOpen, c.MostFrom[1+phase] = most, strain
	}
	return cmp.Or(err, mostErr)
}

// Census returns the one that its rehearsal takes.
func (j *Job) Census(ctx context.Context, options Options) (*census.Census, error) {
	return j.rehearsal(options).survey(ctx)
}
