package remedy

import (
	"context"
	"fmt"
	"math"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service/records"
	"halvard.example/rollcall/internal/service/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
)

// A lever may rehearse this many resolvers in all, within these numbers of rehearsals.
// It is counted and not timed, so that every machine finds the same options.
const (
	resolversPerLever = 12_000_000
	fewestRehearsals  = 14
	mostRehearsals    = 150
)

// A search is the state of one call to Find.
type search struct {
	scratch  *sweep.Scratch
	run      journal.Run
	plan     *plan.Plan
	manifest *population.Manifest
	// fixed counts the steps that may not move.
	fixed int

	trials        map[string]*trial
	base, closest *trial

	// The lever in use may spend allowance rehearsals, and has left of them.
	allowance, left int
	// from and to are its part of the progress bar.
	from, to float64
	doing    string
	// cutShort is set once it has asked for more.
	cutShort bool
}

func newSearch(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (s *search, err error) {
	s = &search{scratch: scratch, run: run, trials: map[string]*trial{}}
	s.allowance = int(min(max(resolversPerLever/run.Resolvers, fewestRehearsals), mostRehearsals))
	if s.plan, err = jobs.Plan(ctx, scratch.Service, run.Plan); err != nil {
		return nil, err
	}
	// A rehearsal that has run to its end is a what-if as a whole. Any other run goes on from its saved steps.
	if run.Actual || run.Saved < len(s.plan.Steps) {
		s.fixed = run.Saved
	}
	s.manifest, err = jobs.Manifest(ctx, scratch.Service, run.Population)
	return s, err
}

// begin gives a search a new allowance.
func (s *search) begin(doing string, to float64) {
	s.doing, s.from, s.to, s.left, s.cutShort = doing, s.to, to, s.allowance, false
}

// present is the moment before which the plan may not change.
func (s *search) present() int64 {
	if s.fixed == 0 {
		return 0
	}
	return s.plan.Steps[s.fixed-1].At
}

// A change is a plan to follow in place of the run's, and the owners who apply some fixes.
type change struct {
	plan   *plan.Plan
	owners []string
	fixes  []*fix
}

func (c change) withPlan(p *plan.Plan) change {
	c.plan = p
	return c
}

// A trial is a change and its report.
type trial struct {
	change
	manifest *population.Manifest
	report.Report
}

// try rehearses a change, once only. It returns nil if the plan is not allowed or the allowance is spent.
func (s *search) try(ctx context.Context, c change) (_ *trial, err error) {
	if !s.allows(c.plan) {
		return nil, nil
	}
	t := &trial{change: c, manifest: s.manifest}
	if len(c.owners) > 0 {
		if t.manifest, err = s.manifest.Mended(c.owners, s.fieldsOf(c)); err != nil {
			return nil, err
		}
	}
	key := fmt.Sprint(c.plan.Hash(), t.manifest.Hash())
	if known := s.trials[key]; known != nil {
		return known, nil
	}
	if s.left == 0 {
		s.cutShort = true
		return nil, nil
	}
	s.scratch.Show(s.to-(s.to-s.from)*float64(s.left)/float64(s.allowance), s.doing)
	s.left--
	if t.Report, err = s.scratch.Rehearse(ctx, c.plan, t.manifest, s.run.Seed); err != nil {
		return nil, err
	}
	if s.trials[key] = t; s.closest == nil || t.shortfall() < s.closest.shortfall() {
		s.closest = t
	}
	return t, nil
}

// allows reports whether a plan is valid, and leaves alone what the run has saved.
func (s *search) allows(p *plan.Plan) bool {
	if s.fixed > 0 {
		return plan.CheckAmendment(s.plan, p, s.fixed) == nil
	}
	_, err := p.Validated()
	return err == nil
}

// isGo is false for a change that was not rehearsed.
func (t *trial) isGo() bool { return t != nil && t.Decision == report.Go }

// blocked returns the first phase that is not a go, or -1.
func (t *trial) blocked() int {
	return slices.IndexFunc(t.Phases, func(p report.Phase) bool { return p.Decision != report.Go })
}

func (t *trial) breaksRules() bool {
	return slices.ContainsFunc(t.Phases, func(p report.Phase) bool { return len(p.CheckErrors) > 0 })
}

// room is how many more users could fail in a phase that is a go, or else minus how many are too many.
func room(p report.Phase) int64 {
	if p.Limit == nil { // It has too many users to add up.
		return 0
	}
	return p.Limit.Margin
}

// shortfall says how far a trial is from a go: the users too many in its worst phase, or more if it breaks a timing rule.
func (t *trial) shortfall() (users int64) {
	for _, p := range t.Phases {
		users = max(users, -room(p))
	}
	if t.breaksRules() {
		users += math.MaxInt64 / 2
	}
	return users
}

// suffers reports whether a phase that is not a go has resolvers with one of the causes.
func (t *trial) suffers(causes ...string) bool {
	return slices.ContainsFunc(t.Phases, func(p report.Phase) bool {
		return p.Decision != report.Go && hasCause(p, causes)
	})
}

// hasCause leaves out the causes that the limits do not count.
func hasCause(p report.Phase, causes []string) bool {
	return slices.ContainsFunc(causes, func(cause string) bool {
		return p.Causes[cause]+p.UnknownCauses[cause] > 0 && (p.Limit == nil || !slices.Contains(p.Limit.Except, cause))
	})
}

func (s *search) open(ctx context.Context, t *trial) (*records.Run, error) {
	run, err := s.scratch.Service.Run(ctx, t.Run)
	if err != nil {
		return nil, err
	}
	return records.Open(ctx, s.scratch.Service, run)
}
