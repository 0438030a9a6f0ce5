package remedy

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/service/sweep"
	"halvard.example/rollcall/report"
)

// screenSize is the number of resolvers in the part of a large population on which dates are tried first.
const screenSize = 100_000

// tryDates is try for a change of dates that must be a go up to and including a phase. Most such changes
// miss by far, which a part of the population shows at a part of the cost. For those it returns nil.
func (s *search) tryDates(ctx context.Context, c change, through int) (*trial, error) {
	if s.oneIn > 1 && s.allows(c.plan) {
		part, err := s.rehearsePart(ctx, c)
		if err != nil || slices.ContainsFunc(part[:min(through+1, len(part))], missesByFar) {
			return nil, err
		}
	}
	return s.try(ctx, c)
}

// missesByFar reports whether half as many users again as are allowed may fail.
func missesByFar(p report.Phase) bool { return p.Limit != nil && room(p) < -p.Limit.Allowed()/2 }

// findScreen sets oneIn, if the population is large and a part of it fares as the whole does in the run as it is.
func (s *search) findScreen(ctx context.Context, size int64) error {
	const worthwhile = 4
	if len(s.manifest.Inventory) > 0 || s.run.Resolvers < worthwhile*size {
		return nil
	}
	s.oneIn = s.run.Resolvers / size
	part, err := s.rehearsePart(ctx, s.base.change)
	alike := slices.EqualFunc(part, s.base.Phases, func(part, whole report.Phase) bool {
		// The part may be more hopeful, which only costs time.
		return whole.Limit == nil || room(part)*s.oneIn >= room(whole)-whole.Limit.Allowed()/4
	})
	if !alike {
		s.oneIn = 0
	}
	return err
}

// rehearsePart returns no phases if the part is not a valid population, as when it lacks a cache that is named.
func (s *search) rehearsePart(ctx context.Context, c change) ([]report.Phase, error) {
	m, err := s.mended(c)
	if err != nil || m == nil {
		return nil, err
	}
	var r report.Report
	if m, err = sweep.Thinned(m, s.oneIn); err == nil {
		r, err = s.rehearse(ctx, sweep.ThinnedSites(c.plan, s.oneIn), m, s.run.Seed)
	}
	if fault.KindOf(err) == fault.BadInput {
		return nil, nil
	}
	return r.Phases, err
}
