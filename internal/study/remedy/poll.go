package remedy

import (
	"context"
	"math"
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A poll simulates the large resolvers and a sample of the others, on this machine and without overload.
// It rules out dates, and shows how much seeds differ. No decision that is shown rests on one.

const (
	// A poll simulates one resolver in polledOneIn at most.
	polledOneIn = 12
	// It is fine enough if the users who may fail are so many grains.
	grainsForDates, grainsForSeeds = 1 << 9, 1 << 12
	// With fewer than fewestGrains it cannot tell seeds apart.
	fewestGrains = 1 << 8
)

// A grain is the users that each resolver of a poll's sample stands for. Zero means that no poll is taken.
type grain int64

// doubt returns the most by which chance moves a phase's margin, where that is near zero.
func (g grain) doubt(p report.Phase) int64 {
	const deviations = 4
	return deviations * int64(math.Sqrt(float64(g)*float64(p.Limit.Allowed()+int64(g))))
}

// rulesOut reports whether a phase has more users too many than chance explains.
func (g grain) rulesOut(p report.Phase) bool { return p.Limit != nil && room(p) < -g.doubt(p) }

// showsRoom reports whether a poll is a go by more than chance explains.
func (g grain) showsRoom(r report.Report) bool {
	isClose := func(p report.Phase) bool { return p.Limit != nil && room(p) < g.doubt(p) }
	return r.Decision == report.Go && !slices.ContainsFunc(r.Phases, isClose)
}

// firstPoll is of the run as it is, with a grain that is cheap however the users are spread.
func (s *search) firstPoll(ctx context.Context) (grain, report.Report, error) {
	g := grain(max(s.base.Users/max(s.run.Resolvers/polledOneIn, 1), 1))
	r, err := s.poll(ctx, g, s.plan, s.manifest, s.seeds[0])
	return g, r, err
}

// findGrains makes them as fine as the cost allows. The more users the large resolvers have, the finer that is.
func (s *search) findGrains(ctx context.Context) error {
	most := s.run.Resolvers / polledOneIn
	allowed := int64(float64(s.base.Users) * float64(s.plan.Limits.UsersFailingPPB) / float64(input.Whole))
	first, r, err := s.firstPoll(ctx)
	if err != nil {
		return err
	}
	last := r.Phases[len(r.Phases)-1]
	finest := max(int64(first)*min(last.Validates+last.Fails+last.Unknown, most)/most, 1)
	s.dateGrain = grain(max(allowed/grainsForDates, finest))
	hasExposure := func(p report.Phase) bool { return p.Limit != nil && p.Limit.Exposed != nil }
	if finest <= allowed/fewestGrains && !slices.ContainsFunc(r.Phases, hasExposure) {
		s.seedGrain = grain(max(allowed/grainsForSeeds, finest))
	}
	return nil
}

// poll is rehearse for an estimate.
func (s *search) poll(
	ctx context.Context, g grain, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	p = sweep.Unlimited(p)
	key := rehearsal{inputs{p.Hash(), m.Hash()}, seed, g}
	r, err := s.reports.Await(ctx, key, func() (report.Report, error) {
		r := report.Report{Seed: seed, Resolvers: s.run.Resolvers / polledOneIn}
		job, err := engine.NewJob(p, m, jobs.Chunks(ctx, s.scratch.Service), seed)
		if err == nil {
			r.Phases, err = job.Poll(ctx, int64(g), runtime.GOMAXPROCS(0))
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

// missesNarrowly reports whether the finer poll rules out dates that the first has let pass.
func (s *search) missesNarrowly(ctx context.Context, c change, through int) (bool, error) {
	if s.seedGrain == 0 || s.seedGrain == s.dateGrain {
		return false, nil
	}
	t, err := s.guess(ctx, c)
	return t != nil && err == nil && slices.ContainsFunc(t.own.Phases[:through+1], s.seedGrain.rulesOut), err
}

// pollsHopes reports whether polls may stand in for trials. Whatever comes of those is rehearsed in the end.
func (s *search) pollsHopes() bool { return s.hopeful && s.seedGrain > 0 }

// guess is try by polls. It returns nil if the change is not allowed.
func (s *search) guess(ctx context.Context, c change) (*trial, error) {
	m, err := s.mended(c)
	if err != nil || m == nil {
		return nil, err
	}
	t := &trial{change: c, key: inputs{c.plan.Hash(), m.Hash()}, manifest: m, hoped: true}
	return t, s.judge(ctx, t, func(ctx context.Context, seed uint64) (report.Report, error) {
		return s.poll(ctx, s.seedGrain, c.plan, m, seed)
	})
}

// seemsFutile reports whether a change would not even halve what a trial lacks where it is blocked.
// Both polls have the same sample, so chance has hardly any part in their difference.
func (s *search) seemsFutile(ctx context.Context, t *trial, c change) (bool, error) {
	var both [2]*trial
	err := parallel.Each(ctx, len(both), func(i int) (err error) {
		both[i], err = s.guess(ctx, []change{t.change, c}[i])
		return err
	})
	if err != nil || both[1] == nil {
		return false, err
	}
	phase := t.blocked()
	return 2*(room(both[1].Phases[phase])-room(both[0].Phases[phase])) < -room(t.Phases[phase]), nil
}

// withRoom returns how a trial fares with a seed and without overload, once some users are taken from each phase's
// margin. That is a poll's word only if chance cannot have decided it.
func (s *search) withRoom(ctx context.Context, t *trial, seed uint64, taken []int64) (report.Report, error) {
	if g := s.seedGrain; g > 0 {
		r, err := s.poll(ctx, g, t.plan, t.manifest, seed)
		r = cushioned(r, taken)
		if err != nil || g.showsRoom(r) {
			return r, err
		}
	}
	r, err := s.rehearse(ctx, sweep.Unlimited(t.plan), t.manifest, seed)
	return cushioned(r, taken), err
}
