// Package console shows runs in a browser: live from [Serve], or as the one file that [Record] writes.
//
// Both are drawn from the same templates in web/, with SVG laid out by package
// chart. A page holds everything it needs, and reads without its script, which
// adds only details under the pointer, live progress, and a draft's preview.
package console

import (
	"context"
	"slices"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A view is one run at one head of its journal. Templates call its methods for what they draw.
type view struct {
	Run journal.Run
	// Shown holds the records on the seed in view, and Report has its figures.
	Shown   records.Choice
	Report  report.Report
	History journal.History
	Plan    *plan.Plan
	Check   *check.Result
	// Steps has the baseline and every step of the plan, saved or not.
	Steps []step
	// Focus is the one phase in view, or nil for the whole plan.
	Focus *step
	// Origin names the run of which this one is a trial, if that is still there.
	Origin string

	timeline *keyset.Timeline
	// whole is the report with the figures of the first seed.
	whole report.Report
	// ChosenSeed is empty if the view follows the deciding seed.
	ChosenSeed string
	// seedFor is the step whose deciding seed that is, or empty for the run's.
	seedFor string
}

// steadily calls read again if the run moved on meanwhile, so that a page never
// shows the reports of one moment under the journal head of another.
func steadily[T any](
	ctx context.Context, svc service.Service, name, seed string, read func(*view) (T, error),
) (result T, err error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return result, err
	}
	for {
		v, readErr := load(ctx, svc, run, seed)
		if readErr == nil {
			result, readErr = read(v)
		}
		head := run.Head
		run, err = svc.Run(ctx, name)
		if err != nil {
			return result, err
		}
		if run.Head == head {
			return result, readErr
		}
	}
}

func load(ctx context.Context, svc service.Service, run journal.Run, seed string) (v *view, err error) {
	v = &view{ChosenSeed: seed}
	v.Run, err = service.Shown(ctx, svc, run)
	if err != nil {
		return nil, err
	}
	origin, err := service.Bearer(ctx, svc, v.Run.MadeFrom())
	if err != nil {
		return nil, err
	}
	if v.Run.MadeFrom().IsGone(origin) {
		v.Run.ParentDeleted = v.Run.Parent != ""
	} else {
		v.Origin = origin.Name
	}
	v.whole, err = svc.Report(ctx, run.Name)
	if err != nil {
		return nil, err
	}
	v.History, err = svc.Journal(ctx, run.Name)
	if err != nil {
		return nil, err
	}
	v.Plan, err = jobs.Plan(ctx, svc, run.Plan)
	if err != nil {
		return nil, err
	}
	return v, v.showSeedFor(ctx, svc, "")
}

// readPlan works out all that follows from the view's Plan.
func (v *view) readPlan() (err error) {
	v.timeline, err = keyset.Build(v.Plan)
	if err != nil {
		return err
	}
	v.Steps = v.steps()
	v.Check, err = check.Plan(v.Plan)
	return err
}

// focused returns the view of one phase, or of the whole plan if the name is empty.
func (v *view) focused(phase string) (*view, error) {
	if phase == "" {
		return v, nil
	}
	closer := *v
	closer.Focus = v.StepNamed(phase)
	if closer.Focus == nil {
		var steps []string
		for _, s := range v.Steps {
			steps = append(steps, s.Step)
		}
		return nil, input.Unknown("phase", phase, steps)
	}
	return &closer, nil
}

// window returns the time in view.
func (v *view) window() chart.Window {
	if v.Focus != nil {
		return v.Focus.window()
	}
	return v.period(0, v.Plan.End)
}

// period returns the time between two seconds of the plan, either of which may lie outside it.
func (v *view) period(from, to int64) chart.Window {
	return chart.Window{From: v.Plan.Time(max(from, 0)), To: v.Plan.Time(min(to, v.Plan.End))}
}

// Computed returns the phases in view whose reports are complete.
func (v *view) Computed() []step {
	return slices.DeleteFunc(slices.Clone(v.Steps), func(s step) bool {
		return !s.Complete || v.Focus != nil && s.Step != v.Focus.Step
	})
}

// Missing words the lack of a phase's report, and promises one only if it may yet come.
func (v *view) Missing() string {
	if v.Run.Stopped() != nil {
		return "no report"
	}
	return "no report yet"
}

// NoReport says why there is nothing to show of resolvers.
func (v *view) NoReport() string {
	if v.Run.Stopped() != nil {
		return "No report was complete when its computation ended."
	}
	return "No report is complete yet."
}

// ForecastFrom returns the first step in view whose figures are a forecast, or nil.
func (v *view) ForecastFrom() *step {
	for _, s := range v.Computed() {
		if s.Forecast {
			return &s
		}
	}
	return nil
}
