package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/whatif"
	"halvard.example/rollcall/plan"
)

var errFields = fault.BadInputf("nothing was started, since a field is not right")

// A whatIfView is the form that changes a run's plan.
type whatIfView struct {
	*whatif.Draft
	Run  journal.Run
	Name *whatif.Field
	// Preview has the draft's timeline and findings, unless a field has an error.
	Preview *view
	Refusal error
}

// runAndPlan reads those that a form names.
func (p *pages) runAndPlan(ctx context.Context, form url.Values) (journal.Run, *plan.Plan, error) {
	run, err := p.svc.Run(ctx, form.Get("run"))
	if err == nil {
		run, err = service.Shown(ctx, p.svc, run)
	}
	if err != nil {
		return run, nil, err
	}
	planned, err := p.planOf(ctx, run)
	return run, planned, err
}

// asShown is runAndPlan for a form that may act only on the run as it showed it.
func (p *pages) asShown(ctx context.Context, form url.Values) (journal.Run, *plan.Plan, error) {
	run, planned, err := p.runAndPlan(ctx, form)
	if err == nil && isStale(form, stateOf(run)) {
		err = errStale
	}
	return run, planned, err
}

func (p *pages) planOf(ctx context.Context, run journal.Run) (*plan.Plan, error) {
	return p.plans.Get(run.Plan, func() (*plan.Plan, error) { return jobs.Plan(ctx, p.svc, run.Plan) })
}

func (p *pages) whatIf(ctx context.Context, v *view, form request) (page, error) {
	form = form.about(v.Run)
	draft, err := whatif.New(v.Run, v.Plan, form.Values, form.Has("along"))
	if err != nil {
		return page{}, err
	}
	w := whatIfView{Draft: draft, Run: v.Run, Name: &whatif.Field{Key: "name", Label: "Name of the new run"}}
	w.Name.Value = form.Get("name")
	if !form.Has("name") {
		w.Name.Value, err = p.unusedName(ctx, fmt.Sprintf("%.40s-if", v.Run.Name))
	}
	w.Name.Was = strings.TrimSpace(w.Name.Value)
	w.Name.Error = form.refusal
	if draft.Plan == nil || errors.Is(form.refusal, errStale) || fault.KindOf(form.refusal) == fault.Unavailable {
		w.Refusal, w.Name.Error = form.refusal, nil
	}
	if draft.Plan != nil && err == nil {
		w.Preview, err = v.preview(draft.Plan)
	}
	return page{Name: "what-if", Still: true, Body: w}, err
}

// preview returns the view of a plan that has the run's steps, and no reports.
func (v *view) preview(p *plan.Plan) (*view, error) {
	ahead := &view{Run: v.Run, Shown: v.Shown, Plan: p}
	err := ahead.readPlan()
	for i := range ahead.Steps {
		ahead.Steps[i].Saved = v.Run.Actual && i <= v.Run.Saved
	}
	return ahead, err
}

// A dateField also has the date that the draft comes to.
type dateField struct {
	*whatif.Field
	Date string
}

// DateFields returns the draft's Dates.
func (w whatIfView) DateFields() []dateField {
	fields := make([]dateField, len(w.Dates))
	for i, f := range w.Dates {
		fields[i].Field = f
		if w.Plan != nil && i < len(w.Plan.Steps) {
			fields[i].Date = w.Plan.Date(w.Plan.Steps[i].At)
		} else if w.Plan != nil {
			fields[i].Date = w.Plan.Date(w.Plan.End)
		}
	}
	return fields
}

func (p *pages) soundDraft(ctx context.Context, form url.Values) (*whatif.Draft, error) {
	run, planned, err := p.asShown(ctx, form)
	if err != nil {
		return nil, err
	}
	draft, err := whatif.New(run, planned, form, form.Has("along"))
	if err == nil && draft.Plan == nil {
		err = errFields
	}
	return draft, err
}

func (p *pages) rehearseDraft(ctx context.Context, form url.Values) (string, error) {
	draft, err := p.soundDraft(ctx, form)
	if err != nil {
		return "", err
	}
	return p.start(ctx, draft.Trial(strings.TrimSpace(form.Get("name"))))
}

// start leads to the trial's page, which links to its comparison with the run.
func (p *pages) start(ctx context.Context, trial whatif.Trial) (string, error) {
	_, err := trial.Start(ctx, p.svc)
	return link("run", "run", trial.Name), err
}

// planFile sends a run's plan with the changes that the query has. If one is not right, it shows the form instead.
func (p *pages) planFile(ctx context.Context, w http.ResponseWriter, query request) error {
	draft, err := p.soundDraft(ctx, query.Values)
	if err != nil {
		return p.aboutRun(p.whatIf)(ctx, w, query)
	}
	text, err := draft.Plan.YAML()
	if err == nil {
		download(w, cmp.Or(query.Get("name"), query.Get("run"))+".yaml", "application/yaml", text)
	}
	return err
}
