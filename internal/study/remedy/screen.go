package remedy

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Most changes miss by far. In a large population a poll shows that for a twelfth of the cost, unless overload is the
// only trouble. Then a part of the population does, with as small a part of the capacity.

// screenSize is about the fewest resolvers that stand for a large population.
const screenSize = 25_000

// worthwhile is how many times larger a population must be than what stands for it.
const worthwhile = 8

// tryDates is try for a trial with other dates, which must be a go up to and including a phase.
// It returns nil for those that miss by far. Most do so in the era that was in trouble, and need not go beyond that.
func (s *search) tryDates(ctx context.Context, from *trial, p *plan.Plan, through int) (*trial, error) {
	c := from.withPlan(p)
	if s.oneIn > 1 && s.allows(c.plan) {
		for _, last := range []int{min(eraOf(from.plan, from.blocked()).next, through), through} {
			part, err := s.rehearsePart(ctx, c, last)
			if err != nil || slices.ContainsFunc(part, s.missesByFar) {
				return nil, err
			}
		}
		if missed, err := s.missesNarrowly(ctx, c, through); missed || err != nil {
			return nil, err
		}
	}
	return s.try(ctx, c)
}

// missesByFar reports whether a poll has more users too many than chance explains, or a part half as many again.
func (s *search) missesByFar(p report.Phase) bool {
	if s.dateGrain > 0 {
		return s.dateGrain.rulesOut(p)
	}
	return p.Limit != nil && room(p) < -p.Limit.Allowed()/2
}

// findScreen sets oneIn if the population is large, and the grains if it is to be polled. A part of it must fare as the
// whole does in the run as it is. It tries larger and larger ones, from the given size on.
func (s *search) findScreen(ctx context.Context, size int64) error {
	const growth = 4
	if s.run.Resolvers >= worthwhile*size && !s.onlyOverload {
		s.oneIn = polledOneIn
		return s.findGrains(ctx)
	}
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
	p := new(*c.plan)
	if last < len(p.Steps) {
		p.Steps, p.End = p.Steps[:last], p.Steps[last].At
	}
	var r report.Report
	if s.dateGrain > 0 {
		s.paid[inputs{plan: p.Hash()}] = true
		r, err = s.poll(ctx, s.dateGrain, p, m, s.seeds[0])
	} else {
		r, err = s.rehearseThinned(ctx, p, m)
	}
	if fault.KindOf(err) == fault.BadInput {
		return nil, nil
	}
	return r.Phases, err
}

func (s *search) rehearseThinned(ctx context.Context, p *plan.Plan, m *population.Manifest) (report.Report, error) {
	m, err := sweep.Thinned(m, s.oneIn)
	if err != nil {
		return report.Report{}, err
	}
	p = sweep.ThinnedSites(p, s.oneIn)
	s.paid[inputs{p.Hash(), m.Hash()}] = true
	return s.rehearse(ctx, p, m, s.seeds[0])
}
