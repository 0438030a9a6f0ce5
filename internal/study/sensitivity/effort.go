package sensitivity

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A rehearser is one of the ways in this file to rehearse the plan.
type rehearser func(ctx context.Context, m *population.Manifest, seed uint64) (report.Report, error)

// ahead rehearses a plan, and leaves out what a real rollover has behind it.
func (s *study) ahead(
	ctx context.Context, how sweep.Manner, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	how.NoBudget = how.NoBudget || s.past > 0 // A no-go in the past must not end the play.
	r, err := s.scratch.Rehearse(ctx, how, p, m, seed)
	if err != nil {
		return r, err
	}
	if !r.PlayedUntil.IsZero() {
		s.unplayed.Add(1)
	}
	return sweep.Ahead(r, s.past), nil
}

func (s *study) asTheRun(ctx context.Context, m *population.Manifest, seed uint64) (report.Report, error) {
	return s.ahead(ctx, sweep.Manner{Effort: s.effort}, s.plan, m, seed)
}

func (s *study) withoutDrops(ctx context.Context, m *population.Manifest, seed uint64) (report.Report, error) {
	return s.ahead(ctx, sweep.Manner{}, sweep.Unlimited(s.plan), m, seed)
}

// play has the usual budget, since a varied population may be far worse than the run's, unless the run plays all.
func (s *study) play(ctx context.Context, m *population.Manifest, seed uint64) (report.Report, error) {
	effort := journal.Effort{PlayAll: s.effort.PlayAll, DecideOnce: true}
	return s.ahead(ctx, sweep.Manner{Effort: effort}, s.plan, m, seed)
}

// decide plays no overload for a population that is a no-go without any.
func (s *study) decide(ctx context.Context, m *population.Manifest, seed uint64) (report.Report, error) {
	if sweep.Strained(s.base) {
		r, err := s.withoutDrops(ctx, m, seed)
		if err != nil || r.Decision == report.NoGo {
			return r, err
		}
	}
	return s.play(ctx, m, seed)
}

// measure is decide for a caller who compares the worst minute with the run's. It leaves the overload unplayed only
// if the run too is a no-go without any, the load is much the same, and the run's drops would add little.
func (s *study) measure(ctx context.Context, m *population.Manifest, seed uint64) (report.Report, error) {
	if s.unlimited.Decision == report.NoGo && !s.effort.PlayAll {
		r, err := s.withoutDrops(ctx, m, seed)
		if err != nil {
			return r, err
		}
		harmed := s.withTheRunsDrops(r)
		if r.Decision == report.NoGo && isNear(read(harmed).WorstUsers, read(r).WorstUsers) && s.hasTheRunsLoad(r) {
			s.screened.Add(1)
			return harmed, nil
		}
	}
	return s.play(ctx, m, seed)
}

func isNear(a, b int64) bool { return max(a, b)-min(a, b) <= min(a, b)/8 }

// withTheRunsDrops adds to each phase's worst minute what drops add to the run's.
func (s *study) withTheRunsDrops(r report.Report) report.Report {
	r.Phases = slices.Clone(r.Phases)
	for i := range r.Phases {
		if p := &r.Phases[i]; p.Limit != nil {
			p.Limit = new(*p.Limit)
			p.Limit.WorstUsers += analysis.WorstUsers(s.base.Phases[i]) - analysis.WorstUsers(s.unlimited.Phases[i])
		}
	}
	return r
}

// hasTheRunsLoad reports whether each site, in each phase, needs about what it does in the run, or has what it needs.
func (s *study) hasTheRunsLoad(r report.Report) bool {
	return s.inEachLane(r, func(own, runs report.Load) bool {
		return isNear(own.Needed, runs.Needed) || runs.Capacity == nil || max(own.Needed, runs.Needed) <= *runs.Capacity
	})
}

// inEachLane reports whether something holds of a rehearsal's load and the run's, for each phase, site and transport.
func (s *study) inEachLane(r report.Report, holds func(own, runs report.Load) bool) bool {
	return slices.EqualFunc(r.Phases, s.base.Phases, func(own, runs report.Phase) bool {
		return slices.EqualFunc(own.Sites, runs.Sites, func(own, runs report.Site) bool {
			return holds(own.UDP, runs.UDP) && holds(own.TCP, runs.TCP)
		})
	})
}
