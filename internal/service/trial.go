package service

import (
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// A Trial is what a step would come to.
type Trial struct {
	Run  string `json:"run"`
	Step string `json:"step"`
	// Entries would be saved at once. They have no hashes, which depend on when that is. A repeat has no entries.
	Entries []journal.Entry `json:"entries"`
	// Decision would be that of the step's own phase, the worst on any seed, and Reason says why.
	Decision report.Decision `json:"decision"`
	Reason   string          `json:"reason"`
	// Limited is set if the plan has limits.
	Limited bool `json:"limited"`
	// Forecast names the branch that had to be rehearsed to tell, if any.
	Forecast string `json:"forecast,omitempty"`
	// Signals, Watch and Objections are those of the run's report.
	Signals    *report.Signals   `json:"signals,omitempty"`
	Watch      report.Watch      `json:"watch,omitempty"`
	Objections report.Objections `json:"objections,omitempty"`
}

// TryStep implements Service. It takes the way of a step up to the ledger, which decides on a copy of the run.
func (l *Local) TryStep(ctx context.Context, request StepRequest) (trial Trial, err error) {
	request.PerformedAt, request.RequestID = request.PerformedAt.Truncate(time.Second).UTC(), ""
	err = l.dryRun(ctx, request.Delivery, request.Run, func(ctx context.Context, run journal.Run) (err error) {
		trial, err = l.tryStep(ctx, run, request)
		return err
	})
	return trial, err
}

func (l *Local) tryStep(ctx context.Context, run journal.Run, request StepRequest) (Trial, error) {
	trial := Trial{Run: request.Run, Step: request.Step}
	var changed *draft
	try := func(ctx context.Context, d *draft, command journal.Command) (journal.Run, error) {
		changed = d
		after, entries, err := l.store.Try(ctx, command)
		trial.Entries = append([]journal.Entry{}, entries...)
		return after, err
	}
	if _, err := l.step(ctx, run, request, try); err != nil {
		return trial, err
	}
	for i := range trial.Entries {
		trial.Entries[i].Hash = ""
	}
	phase, _ := run.Find(request.Step)
	if err := l.foreseeVeto(ctx, run, phase); err != nil {
		return trial, err
	}
	shown, err := l.Report(ctx, request.Run)
	trial.Signals, trial.Watch = shown.Signals, shown.Watch
	trial.Objections = shown.Objections
	if err == nil && (changed != nil || slices.Contains(run.ReportsFor(phase), nil)) {
		run, err = l.forecastTrial(ctx, run, changed, phase)
		trial.Forecast = run.Name
	}
	if err != nil {
		return trial, err
	}
	return trial, l.judgeTrial(ctx, &trial, run, phase)
}

// forecastTrial computes the reports that a step would wait for. The draft is nil if it changes no input.
func (l *Local) forecastTrial(ctx context.Context, run journal.Run, d *draft, phase int) (journal.Run, error) {
	if d == nil {
		saved, err := l.savedDraft(ctx, run.Inputs)
		if err != nil {
			return run, err
		}
		d = &saved
	}
	outline, err := l.outline(ctx, d.forRun(run), run.Seed)
	if err != nil {
		return run, err
	}
	return l.forecast(ctx, run, *d, outline, phase)
}

func (l *Local) judgeTrial(ctx context.Context, trial *Trial, run journal.Run, phase int) error {
	var reports []report.Phase
	for _, sealed := range run.ReportsFor(phase) {
		shown, err := l.SealedReport(ctx, sealed.Report)
		if err != nil {
			return err
		}
		reports = append(reports, shown)
	}
	decisive := report.Decisive(reports)
	trial.Decision, trial.Reason = decisive.Decision, decisive.Reason()
	trial.Limited = decisive.Limit != nil
	return nil
}
