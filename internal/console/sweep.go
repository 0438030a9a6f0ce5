package console

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A sweepView is the runs of one sweep. A sweep keeps nothing else, so all is worked out from those.
type sweepView struct {
	Name string
	// Of names the run that was swept, if it was one, and Scope says how the sweep falls short of that.
	Of    string
	Scope []string
	// Asked counts the variants that should be there.
	Asked    int
	Search   search
	Variants []*variant
	// Step is the first whose date differs between them, if any does.
	Step  string
	Basis report.Basis

	origin journal.Origin
	seeds  []uint64
}

// A variant is the runs that differ only in their seeds.
type variant struct {
	Runs []journal.Run
	// Variant has no Settings if the runs do not say what they stand for, as those of a search or an earlier release.
	journal.Variant
	// Date is that of the sweep's Step.
	Date time.Time
	// Outcome has the figures that the command shows. It is nil until every seed has them.
	Outcome *sweep.Outcome
	// Partial is set if overload could add to those, as it was not played to the end.
	Partial bool

	plan *plan.Plan
	// attended is set while this console is at work on the sweep. Otherwise perhaps nobody is.
	attended bool
	// aside is added to a go that is not one of the swept run as it stands.
	aside string
}

// figuresOf leaves out the phases that a trial has behind it. It has none unless all the others are complete.
func (p *pages) figuresOf(ctx context.Context, run journal.Run) (sweep.Rehearsal, error) {
	if !run.Complete() {
		return sweep.Rehearsal{}, nil
	}
	return p.figures.Get(run.Head, func() (sweep.Rehearsal, error) {
		whole, err := p.svc.Report(ctx, run.Name)
		whole.Phases = whole.Phases[min(run.Behind(), len(whole.Phases)):]
		if err != nil || slices.ContainsFunc(whole.Phases, func(p report.Phase) bool { return !p.Complete }) {
			return sweep.Rehearsal{}, err
		}
		return sweep.MainFigures(whole), nil
	})
}

func (p *pages) runsOfSweep(ctx context.Context, name string) ([]journal.Run, error) {
	runs, err := p.svc.Runs(ctx)
	return runsOf(runs, name), err
}

func runsOf(runs []journal.Run, sweep string) []journal.Run {
	isOutside := func(run journal.Run) bool { return !slices.Contains(run.Sweeps, sweep) }
	return slices.DeleteFunc(slices.Clone(runs), isOutside)
}

func (p *pages) sweep(ctx context.Context, w http.ResponseWriter, query request) error {
	s := &sweepView{Name: query.Get("name"), Search: p.searches.state(query.Get("name"))}
	runs, err := p.runsOfSweep(ctx, s.Name)
	if err != nil {
		return err
	}
	if len(runs) == 0 && !s.Search.Running {
		err := p.orDeleted(ctx, s.Name, fault.NotFoundf("there is no sweep %q", s.Name))
		if _, deleted := errors.AsType[*deletedError](err); deleted || s.Search.Error == nil {
			return err
		}
	}
	s.group(runs)
	if err := s.compareWithOrigin(ctx, p.svc); err != nil {
		return err
	}
	const inFlight = 8
	err = parallel.Limited(ctx, len(s.Variants), inFlight, func(ctx context.Context, i int) error {
		return p.describe(ctx, s.Variants[i])
	})
	if err != nil {
		return err
	}
	s.sortByDate()
	return p.show(w, http.StatusOK, page{Name: "sweep", Title: s.Name, Refresh: true, Body: s})
}

func (s *sweepView) group(runs []journal.Run) {
	slices.SortStableFunc(runs, func(a, b journal.Run) int { return cmp.Compare(a.Seed, b.Seed) })
	byInputs := map[journal.Inputs]*variant{}
	for _, run := range runs {
		inputs := run.Inputs
		inputs.Seed = 0
		v := byInputs[inputs]
		if v == nil {
			v = &variant{attended: s.Search.Running}
			byInputs[inputs], s.Variants = v, append(s.Variants, v)
		}
		own := run.Variants[s.Name]
		if own.Seeds > v.Seeds {
			v.Variant = own
		}
		v.Runs = append(v.Runs, run)
		s.Asked, s.seeds = max(s.Asked, own.Variants), append(s.seeds, run.Seed)
		if own.Of != "" {
			s.origin = own.MadeFrom()
		}
		if run.Past() > 0 {
			s.Scope = run.PastLeftOut()
		}
		s.Basis = s.Basis.With(run.Basis)
	}
}

// compareWithOrigin says what has become of the run that was swept.
func (s *sweepView) compareWithOrigin(ctx context.Context, svc service.Service) error {
	now, err := service.Bearer(ctx, svc, s.origin)
	if err != nil {
		return err
	}
	if len(s.Variants) > 0 && len(s.Variants[0].Runs) < s.Variants[0].Seeds {
		s.seeds = append(s.seeds, now.AllSeeds()...) // Those may yet come, and until then no variant is a go.
	}
	scope, err := service.Scope(ctx, svc, s.origin, s.seeds)
	s.Of, s.Scope = s.origin.Label(now), append(scope, s.Scope...)
	for _, v := range s.Variants {
		if s.Of != s.origin.Run {
			v.aside = ", for the run as it was"
		} else if s.Of != "" && len(now.SeedsBeyond(s.seeds)) > 0 {
			v.aside = ", but not tried on all of the run's seeds"
		}
	}
	return err
}

// describe reads a variant's plan and figures.
func (p *pages) describe(ctx context.Context, v *variant) (err error) {
	v.Seeds = max(v.Seeds, len(v.Runs))
	outcome := new(sweep.Outcome)
	v.Partial = v.Screen
	for _, run := range v.Runs {
		own, err := p.figuresOf(ctx, run)
		if err != nil {
			return err
		}
		if len(own.Phases) > 0 {
			outcome.Runs = append(outcome.Runs, own)
			v.Partial = v.Partial || !own.Phases[len(own.Phases)-1].PlayedUntil.IsZero()
		}
	}
	if len(outcome.Runs) == v.Seeds {
		outcome.Summarise("")
		v.Outcome = outcome
	}
	v.plan, err = p.planOf(ctx, v.Runs[0])
	return err
}

func (s *sweepView) sortByDate() {
	if len(s.Variants) == 0 {
		return
	}
	for _, step := range s.Variants[0].plan.Steps {
		for _, v := range s.Variants {
			v.Date = v.plan.Time(step.At)
			if i := v.plan.StepIndex(step.ID); i >= 0 && v.plan.Steps[i].At != step.At {
				s.Step, v.Date = step.ID, v.plan.Time(v.plan.Steps[i].At)
			}
		}
		if s.Step != "" {
			break
		}
	}
	slices.SortFunc(s.Variants, func(a, b *variant) int {
		return cmp.Or(a.Date.Compare(b.Date), len(a.Settings)-len(b.Settings), cmp.Compare(a.Settings, b.Settings))
	})
}

// Limited reports whether any variant has limits, and so a decision.
func (s *sweepView) Limited() bool {
	return slices.ContainsFunc(s.Variants, func(v *variant) bool { return v.plan.Limits != nil })
}

// Stolen reports whether any variant has users who may trust a stolen key.
func (s *sweepView) Stolen() bool {
	exposed := func(v *variant) bool { return v.Outcome != nil && v.Outcome.UsersExposed != nil }
	return slices.ContainsFunc(s.Variants, exposed)
}

// Unfinished reports whether some run is missing or not through, and this console is not at work on that.
func (s *sweepView) Unfinished() bool {
	lacks := func(v *variant) bool {
		return len(v.Runs) < v.Seeds || slices.ContainsFunc(v.Runs, journal.Run.Pending)
	}
	return !s.Search.Running && (len(s.Variants) < s.Asked || slices.ContainsFunc(s.Variants, lacks))
}

// Worst returns the run whose decision is the variant's. One that is not through counts before any go.
func (v *variant) Worst() journal.Run {
	rank := func(run journal.Run) int {
		return slices.Index([]string{"good", "quiet", "warn", "busy", "bad"}, v.StandingOf(run).Class)
	}
	return slices.MaxFunc(v.Runs, func(a, b journal.Run) int { return rank(a) - rank(b) })
}

// Standing is no go while a seed is missing.
func (v *variant) Standing() standing {
	worst := v.StandingOf(v.Worst())
	if worst.Class == "good" && len(v.Runs) < v.Seeds {
		return standing{badge: badge{"quiet", "incomplete"}}
	}
	if worst.Class == "good" {
		worst.Where += v.aside
	}
	return worst
}

// StandingOf returns that of one of its runs. A screen is never a go.
func (v *variant) StandingOf(run journal.Run) standing {
	own := runStanding(run, v.plan)
	switch {
	case own.Class == "good" && v.Screen:
		return standing{badge: badge{"quiet", "passed the screen"}}
	case own.Class == "busy" && !v.attended:
		own.Text = "unfinished"
	}
	return own
}

// Goes counts the seeds on which it is a go.
func (v *variant) Goes() (n int) {
	for _, run := range v.Runs {
		if v.StandingOf(run).badge == decisionBadge(report.Go) {
			n++
		}
	}
	return n
}

var decisionLanes = []string{string(report.Go), string(report.Undecided), string(report.NoGo)}

// Chart has a lane for each decision, and a dot for each variant that has one and says what it stands for.
func (s *sweepView) Chart() *chart.Chart {
	first, last := s.Variants[0].Date, s.Variants[len(s.Variants)-1].Date
	margin := last.Sub(first) / 20
	c := chart.New("The decisions by date", lanePixels*len(decisionLanes),
		chart.Window{From: first.Add(-margin), To: last.Add(margin)}, chart.Lanes(decisionLanes), timeTicks)
	for _, v := range s.Variants {
		standing := v.Standing()
		if lane := slices.Index(decisionLanes, standing.Text); lane >= 0 && v.Settings != "" {
			about := tip(display.Time(v.Date), v.Settings, standing.Text+standing.Where)
			c.Dot(standing.Class, chart.Point{At: v.Date, Value: float64(lane), Tip: about})
		}
	}
	return c
}

// A listedSweep is one in the list of runs.
type listedSweep struct {
	Name, Of string
	Runs     int
	Latest   journal.Run
}

// sweepsAmong returns the one with the newest run first.
func sweepsAmong(runs []journal.Run) (sweeps []listedSweep) {
	byName := service.ByName(service.ShownAmong(runs))
	for _, run := range slices.Backward(runs) {
		for _, name := range run.Sweeps {
			i := slices.IndexFunc(sweeps, func(s listedSweep) bool { return s.Name == name })
			if i < 0 {
				of := run.Variants[name].MadeFrom()
				i = len(sweeps)
				sweeps = append(sweeps, listedSweep{Name: name, Of: of.Label(byName[of.Run]), Latest: run})
			}
			sweeps[i].Runs++
		}
	}
	return sweeps
}
