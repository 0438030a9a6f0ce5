package remedy

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// screenSize is the number of resolvers in the smallest part of a large population on which dates are tried first.
const screenSize = 25_000

// tryDates is try for a trial with other dates, which must be a go up to and including a phase. Most such changes
// miss by far, and in the era that was in trouble. A part of the population shows that at a part of the cost,
// and need not go beyond that era. For those it returns nil.
func (s *search) tryDates(ctx context.Context, from *trial, p *plan.Plan, through int) (*trial, error) {
	c := from.withPlan(p)
	if s.oneIn > 1 && s.allows(c.plan) {
		for _, last := range []int{min(eraOf(from.plan, from.blocked()).next, through), through} {
			part, err := s.rehearsePart(ctx, c, last)
			if err != nil || slices.ContainsFunc(part, missesByFar) {
				return nil, err
			}
		}
	}
	return s.try(ctx, c)
}

// missesByFar reports whether half as many users again as are allowed may fail.
func missesByFar(p report.Phase) bool { return p.Limit != nil && room(p) < -p.Limit.Allowed()/2 }

// findScreen sets oneIn, if the population is large and a part of it fares as the whole does in the run as it is.
// It tries larger and larger parts, from the given size on.
func (s *search) findScreen(ctx context.Context, size int64) error {
	const growth, worthwhile = 4, 8
	for ; len(s.manifest.Inventory) == 0 && s.run.Resolvers >= worthwhile*size; size *= growth {
		s.oneIn = s.run.Resolvers / size
		part, err := s.rehearsePart(ctx, s.base.change, len(s.plan.Steps))
		if err != nil || slices.EqualFunc(part, s.base.Phases, s.faresAsWell) {
			return err
		}
	}
	s.oneIn = 0
	return nil
}

// faresAsWell lets the part be more hopeful than the whole, which only costs time.
func (s *search) faresAsWell(part, whole report.Phase) bool {
	return whole.Limit == nil || room(part)*s.oneIn >= room(whole)-whole.Limit.Allowed()/4
}

// rehearsePart returns the phases up to and including the last that is given.
// It returns none if the part is not a valid population, as when it lacks a cache that is named.
func (s *search) rehearsePart(ctx context.Context, c change, last int) ([]report.Phase, error) {
	m, err := s.mended(c)
	if err != nil || m == nil {
		return nil, err
	}
	var r report.Report
	m, err = sweep.Thinned(m, s.oneIn)
	if err == nil {
		p := sweep.ThinnedSites(c.plan, s.oneIn)
		if !s.onlyOverload { // It may be too hopeful, and a small play is a slow one.
			p = sweep.Unlimited(p)
		}
		if last < len(p.Steps) {
			p.Steps, p.End = p.Steps[:last], p.Steps[last].At
		}
		s.paid[inputs{p.Hash(), m.Hash()}] = true
		r, err = s.rehearse(ctx, p, m, s.seeds[0])
	}
	if fault.KindOf(err) == fault.BadInput {
		return nil, nil
	}
	return r.Phases, err
}
