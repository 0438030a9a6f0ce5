package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A sweepView is the runs of one sweep. A sweep keeps nothing else, so all is worked out from those.
type sweepView struct {
	Name     string
	Order    sweep.Order
	Search   search
	Variants []*variant
	// Step is the first whose date differs between them, if any does.
	Step  string
	Basis report.Basis
}

// A variant is the runs that differ only in their seeds.
type variant struct {
	Runs     []journal.Run
	Settings string
	// Date is that of the sweep's Step.
	Date time.Time
	Harm harm
	// Seeds counts those that were asked for.
	Seeds int

	plan *plan.Plan
}

// A harm is the users failing in the worst minute. It is Partial if a report is missing, or the play ended early.
type harm struct {
	Users   int64
	Partial bool
}

func (h harm) with(other harm) harm {
	return harm{max(h.Users, other.Users), h.Partial || other.Partial}
}

func (p *pages) harmOf(ctx context.Context, run journal.Run, past int) (harm, error) {
	if run.Pending() {
		return harm{Partial: true}, nil
	}
	return p.harms.Get(fmt.Sprint(run.Head, " ", past), func() (h harm, _ error) {
		whole, err := p.svc.Report(ctx, run.Name)
		for _, phase := range whole.Phases[min(past, len(whole.Phases)):] {
			h = h.with(harm{Partial: !phase.Complete || !phase.PlayedUntil.IsZero()})
			for _, point := range phase.Curve {
				h = h.with(harm{Users: point.Users})
			}
		}
		return h, err
	})
}

func (p *pages) runsOfSweep(ctx context.Context, name string) ([]journal.Run, error) {
	runs, err := p.svc.Runs(ctx)
	isOutside := func(run journal.Run) bool { return !slices.Contains(run.Sweeps, name) }
	return slices.DeleteFunc(slices.Clone(runs), isOutside), err
}

func (p *pages) sweep(ctx context.Context, w http.ResponseWriter, query request) error {
	s := &sweepView{Name: query.Get("name"), Search: p.searches.state(query.Get("name"))}
	s.Order = sweep.OrderOf(s.Name)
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
	const inFlight = 8
	err = parallel.Limited(ctx, len(s.Variants), inFlight, func(ctx context.Context, i int) error {
		return p.describe(ctx, s.Variants[i], s.Order.Past)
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
		if byInputs[inputs] == nil {
			byInputs[inputs] = &variant{Seeds: s.Order.Seeds}
			s.Variants = append(s.Variants, byInputs[inputs])
		}
		byInputs[inputs].Runs = append(byInputs[inputs].Runs, withoutPast(run, s.Order.Past))
		s.Basis = s.Basis.With(run.Basis)
	}
}

// describe reads a variant's plan, harm and settings.
func (p *pages) describe(ctx context.Context, v *variant, past int) (err error) {
	v.Seeds = max(v.Seeds, len(v.Runs))
	for _, run := range v.Runs {
		own, err := p.harmOf(ctx, run, past)
		if err != nil {
			return err
		}
		v.Harm = v.Harm.with(own)
	}
	v.Harm = v.Harm.with(harm{Partial: len(v.Runs) < v.Seeds})
	first := v.Runs[0]
	v.plan, err = p.planOf(ctx, first)
	if err != nil {
		return err
	}
	v.Settings, err = p.settingsOf(ctx, first)
	return err
}

// settingsOf returns what a sweep has noted in the first entry of one of its runs.
func (p *pages) settingsOf(ctx context.Context, run journal.Run) (string, error) {
	return p.notes.Get(run.Created, func() (string, error) {
		history, err := p.svc.Journal(ctx, run.Name)
		if err != nil {
			return "", err
		}
		return cmp.Or(history.Entries[0].Note, "as planned"), nil
	})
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

// Worst returns the run whose decision is the variant's. One that is not through counts before any go.
func (v *variant) Worst() journal.Run {
	rank := func(run journal.Run) int {
		return slices.Index([]string{"good", "quiet", "warn", "busy", "bad"}, v.StandingOf(run).Class)
	}
	return slices.MaxFunc(v.Runs, func(a, b journal.Run) int { return rank(a) - rank(b) })
}

// Standing is no go while a seed is missing.
func (v *variant) Standing() badge {
	standing := v.StandingOf(v.Worst())
	if standing.Class == "good" && len(v.Runs) < v.Seeds {
		return badge{"quiet", "incomplete"}
	}
	return standing
}

// StandingOf returns that of one of its runs.
func (v *variant) StandingOf(run journal.Run) badge { return runStanding(run, v.plan) }

// Goes counts the seeds on which it is a go.
func (v *variant) Goes() (n int) {
	for _, run := range v.Runs {
		if v.StandingOf(run) == decisionBadge(report.Go) {
			n++
		}
	}
	return n
}

// Chart has a lane for each decision, and a dot for each variant that has one.
func (s *sweepView) Chart() *chart.Chart {
	lanes := []string{string(report.Go), string(report.Undecided), string(report.NoGo)}
	first, last := s.Variants[0].Date, s.Variants[len(s.Variants)-1].Date
	margin := last.Sub(first) / 20
	c := chart.New("The decisions by date", lanePixels*len(lanes),
		chart.Window{From: first.Add(-margin), To: last.Add(margin)}, chart.Lanes(lanes), timeTicks)
	for _, v := range s.Variants {
		ruling, standing := v.Worst().Ruling(), v.Standing()
		if lane := slices.Index(lanes, string(ruling.Decision)); !ruling.Open && standing == v.StandingOf(v.Worst()) {
			about := tip(display.Time(v.Date), v.Settings, standing.Text+v.Worst().DecidedAt())
			c.Dot(standing.Class, chart.Point{At: v.Date, Value: float64(lane), Tip: about})
		}
	}
	return c
}

// A listedSweep is one in the list of runs.
type listedSweep struct {
	Name   string
	Runs   int
	Latest journal.Run
	// Settings are those of the Latest.
	Settings string
}

// sweepsAmong returns the one with the newest run first.
func sweepsAmong(runs []journal.Run) (sweeps []listedSweep) {
	for _, run := range slices.Backward(runs) {
		for _, name := range run.Sweeps {
			i := slices.IndexFunc(sweeps, func(s listedSweep) bool { return s.Name == name })
			if i < 0 {
				i, sweeps = len(sweeps), append(sweeps, listedSweep{Name: name, Latest: run})
			}
			sweeps[i].Runs++
		}
	}
	return sweeps
}
