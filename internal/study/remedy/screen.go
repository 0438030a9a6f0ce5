package remedy

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Most changes miss by far. In a large population a poll shows that for a sixteenth of the cost, unless overload is the
// only trouble. Then a part of the population does, with as small a part of the capacity.

// screenSize is about the fewest resolvers that stand for a large population.
const screenSize = 25_000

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
	}
	return s.try(ctx, c)
}

// missesByFar reports whether a poll has more users too many than chance explains, or a part half as many again.
func (s *search) missesByFar(p report.Phase) bool {
	const deviations = 4
	if p.Limit == nil {
		return false
	} else if s.grain == 0 {
		return room(p) < -p.Limit.Allowed()/2
	}
	return -room(p) > deviations*int64(math.Sqrt(float64(s.grain)*float64(p.Limit.Allowed()+s.grain)))
}

// findScreen sets oneIn if the population is large, and grain if it is to be polled. A part of it must fare as the
// whole does in the run as it is. It tries larger and larger ones, from the given size on.
func (s *search) findScreen(ctx context.Context, size int64) error {
	const growth, worthwhile, toBreach = 4, 8, 512
	if s.run.Resolvers >= worthwhile*size && !s.onlyOverload {
		s.oneIn = 2 * worthwhile
		allowed := int64(float64(s.base.Users) * float64(s.plan.Limits.UsersFailingPPB) / float64(input.Whole))
		s.grain = max(allowed/toBreach, s.base.Users/(s.run.Resolvers/worthwhile), 1)
		return nil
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
	if s.grain > 0 {
		s.paid[inputs{plan: p.Hash()}] = true
		r, err = s.poll(ctx, p, m, s.seeds[0])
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

// poll is rehearse for an estimate without overload, which this machine makes.
func (s *search) poll(ctx context.Context, p *plan.Plan, m *population.Manifest, seed uint64) (report.Report, error) {
	key := rehearsal{inputs{p.Hash(), m.Hash()}, seed, true}
	r, err := s.reports.Await(ctx, key, func() (report.Report, error) {
		r := report.Report{Seed: seed, Resolvers: s.run.Resolvers / s.oneIn}
		job, err := engine.NewJob(sweep.Unlimited(p), m, jobs.Chunks(ctx, s.scratch.Service), seed)
		if err == nil {
			r.Phases, err = job.Poll(ctx, s.grain, pollThreads)
		}
		if err != nil {
			return r, err
		}
		return sweep.Ahead(r, s.past), nil
	})
	if err == nil {
		s.bill.add(key, r)
	}
	return r, err
}

const pollThreads = 4
