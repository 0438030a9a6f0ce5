package sensitivity

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// The work is counted in resolvers rehearsed, and not timed, so that every machine gives the same answer.
const (
	resolversToVary, fewestVaried       = 32_000_000, 8
	resolversToTurn, fewestTurningTries = 24_000_000, 12

	mostAssumptions = 200
	stages          = 3
)

// A study is the state of one call to Find.
type study struct {
	*Result
	query    Query
	scratch  *sweep.Scratch
	plan     *plan.Plan
	manifest *population.Manifest
	// seed is the first of the run's seeds, which decides it. Every figure is on that one, and every decision on all.
	seed   uint64
	seeds  []uint64
	effort journal.Effort
	// past counts the phases of a real rollover that are over.
	past int
	// promisers has the owners that promises name, the one who matters most last.
	promisers []string
	base      report.Report
	// unlimited is base against a root that drops nothing, if base had any overload to play.
	unlimited report.Report
	screened  atomic.Int64
	unplayed  atomic.Int64
	// shares are those of base, once a screen needs them.
	shares []engine.Shares
	parts  *memo.Memo[string, part]
}

func newStudy(ctx context.Context, scratch *sweep.Scratch, run journal.Run, query Query) (s *study, err error) {
	s = &study{query: query, scratch: scratch, effort: run.Effort}
	s.parts = memo.New[string, part](mostAssumptions)
	s.seeds, err = records.DecidingFirst(ctx, scratch.Service, run)
	if err != nil {
		return nil, err
	}
	s.seed, s.past = s.seeds[0], run.Past()
	s.Result = &Result{Run: run.Name, Factor: query.Factor, Effects: []*Effect{}, Minor: []Minor{}}
	s.NotePast(run)
	s.plan, err = jobs.Plan(ctx, scratch.Service, run.Plan)
	if err != nil {
		return nil, err
	}
	s.manifest, err = jobs.Manifest(ctx, scratch.Service, run.Population)
	if err != nil {
		return nil, err
	}
	s.base, err = s.rehearse(ctx, s.manifest, s.asTheRun)
	s.Users = s.base.Users
	s.Outcome, s.Basis = read(s.base), s.base.Basis
	if s.plan.Limits != nil {
		s.Except = s.plan.Limits.Except
	}
	if err == nil && sweep.Strained(s.base) && s.plan.Limits != nil {
		s.unlimited, err = s.withoutDrops(ctx, s.manifest, s.seed)
	}
	return s, err
}

// rehearse returns the report on the deciding seed, with the decision on all of the run's.
func (s *study) rehearse(ctx context.Context, m *population.Manifest, by rehearser) (report.Report, error) {
	rehearse := func(ctx context.Context, seed uint64) (report.Report, error) { return by(ctx, m, seed) }
	reports, decision, err := sweep.UntilDecided(ctx, s.seeds, rehearse)
	if err != nil {
		return report.Report{}, err
	}
	reports[0].Decision = decision
	return reports[0], nil
}

func (s *study) factors() [2]float64 { return [2]float64{1 / s.Factor, s.Factor} }

// A stage is one part of the progress bar, and how many of its pieces are under way at once.
type stage struct {
	number int
	doing  string
	atOnce int
}

// inFlight is how many rehearsals to ask for at once. The coordinators admit those for which they have room.
func (s *study) inFlight() int { return max(s.scratch.Threads/2, 8) }

// each calls do for 0 to n-1, and shows that as the progress of a stage.
func (s *study) each(ctx context.Context, at stage, n int, do func(context.Context, int) error) error {
	var done atomic.Int64
	return parallel.Limited(ctx, n, at.atOnce, func(ctx context.Context, i int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := do(ctx, i)
		s.scratch.Show((float64(at.number)+float64(done.Add(1))/float64(n))/stages, at.doing)
		return err
	})
}

// assumptions lists those of the population's promises, and of its groups.
// If those are too many, it keeps the ones of the groups that hurt the most users.
func (s *study) assumptions() (ofPromises, ofGroups []sweep.Assumption, err error) {
	file, err := s.manifest.YAML()
	if err != nil || len(file) == 0 {
		return nil, nil, err
	}
	all, err := sweep.Assumptions(file, s.plan.Start)
	if len(s.promisers) > 0 {
		ofPromises = append(ofPromises, compliance(len(s.promisers)))
	}
	for _, a := range all {
		if a.Group == "" {
			ofPromises = append(ofPromises, a)
		} else {
			ofGroups = append(ofGroups, a)
		}
	}
	harm := map[string]int64{}
	for _, phase := range s.base.Phases {
		for _, g := range phase.Groups {
			harm[g.Name] = max(harm[g.Name], g.UsersFailing)
		}
	}
	slices.SortStableFunc(ofGroups, func(a, b sweep.Assumption) int {
		return cmp.Compare(harm[b.Group], harm[a.Group])
	})
	s.Omitted = max(len(ofGroups)-mostAssumptions, 0)
	return ofPromises, ofGroups[:len(ofGroups)-s.Omitted], err
}

// rehearseWith rehearses the whole population with another value for one of its assumptions.
func (s *study) rehearseWith(
	ctx context.Context, a sweep.Assumption, value string, by rehearser,
) (report.Report, error) {
	if value == a.Value {
		return s.base, nil
	}
	m, err := s.with(s.manifest, a, value)
	var r report.Report
	if err == nil {
		r, err = s.rehearse(ctx, m, by)
	}
	if err != nil {
		return r, fmt.Errorf("with %s=%s: %w", a.Path, value, err)
	}
	return r, nil
}

func (s *study) with(m *population.Manifest, a sweep.Assumption, value string) (*population.Manifest, error) {
	if a.Path == compliancePath {
		return withCompliance(m, value, s.promisers)
	}
	file, err := m.YAML()
	if err != nil {
		return nil, err
	}
	file, err = sweep.Edit(file, sweep.Setting{Name: a.Path, Value: value})
	if err != nil {
		return nil, err
	}
	return m.WithYAML(file)
}

func read(r report.Report) Outcome {
	outcome := Outcome{Decision: r.Decision}
	for _, phase := range r.Phases {
		outcome.WorstUsers = max(outcome.WorstUsers, analysis.WorstUsers(phase))
	}
	return outcome
}

// margin is the sum of the phases'. The least is often that of a phase which the assumption does not touch.
func margin(r report.Report) (users float64) {
	for _, phase := range r.Phases {
		if phase.Limit != nil {
			users += float64(phase.Limit.Margin)
		}
	}
	return users
}
