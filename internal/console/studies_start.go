package console

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sensitivity"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/internal/study/whatif"
	"halvard.example/rollcall/plan"
)

// studyKinds has each search about a run, by the name of its page and of its kept result.
var studyKinds = map[string]func(context.Context, *sweep.Scratch, journal.Run) (any, error){
	remedy.Study: func(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (any, error) {
		return remedy.Find(ctx, scratch, run, remedy.Query{Now: time.Now()})
	},
	remedy.SizeStudy: func(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (any, error) {
		return remedy.Size(ctx, scratch, run)
	},
	sensitivity.Study: func(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (any, error) {
		return sensitivity.Find(ctx, scratch, run, sensitivity.Query{Factor: 2, Seeds: 5})
	},
}

// studyKey names a search about a run as it stands.
func studyKey(kind string, run journal.Run) string {
	return journal.Hash(fmt.Appendln(nil, kind, run.Created, run.Position()))
}

// A studyView is what has been found, and the search that may be running.
type studyView struct {
	studies
	Run     journal.Run
	Search  search
	Refusal error
	// Limitless is set for a plan that has no limits, and so no go to search for.
	Limitless bool
}

func (p *pages) study(kind string) builder {
	return func(ctx context.Context, v *view, form request) (page, error) {
		s := studyView{Search: p.searches.state(studyKey(kind, v.Run)), Refusal: form.refusal}
		s.Limitless = v.Plan.Limits == nil
		var err error
		s.Run, s.studies, err = p.studiesOf(ctx, v.Run.Name) // A search may have ended since the view was read.
		s.draw(v)
		return page{Name: kind, Refresh: s.Search.Running, Still: s.Refusal != nil, Body: s}, err
	}
}

// studiesOf returns those that a run keeps, and those that only this console has.
func (p *pages) studiesOf(ctx context.Context, name string) (journal.Run, studies, error) {
	run, _, err := p.runAndPlan(ctx, url.Values{"run": {name}})
	if err != nil {
		return run, studies{}, err
	}
	found, err := keptStudies(ctx, p.svc, run)
	for kind := range studyKinds {
		switch result := p.searches.state(studyKey(kind, run)).result.(type) {
		case *remedy.Result:
			if result != nil && (!result.Stopped || found.Remedies == nil) {
				found.Remedies = result.ToKeep().(*remedy.Kept)
			}
		case *remedy.Sizing:
			if result != nil && (!result.Stopped || found.Sizing == nil) {
				found.Sizing = result
			}
		case *sensitivity.Result:
			found.effects = result
		}
	}
	return run, found, err
}

// actOnStudy starts the search, unless the form asks for something else.
func (p *pages) actOnStudy(kind string) write {
	return func(ctx context.Context, form url.Values) (string, error) {
		switch {
		case form.Has("stop"):
			return p.stopSearch(ctx, form)
		case form.Has("option"):
			return p.takeOption(ctx, kind, form)
		}
		run, _, err := p.runAndPlan(ctx, form)
		if err == nil {
			p.searches.start(studyKey(kind, run), p.studier(kind, run))
		}
		return link(kind, "run", run.Name), err
	}
}

func (p *pages) studier(kind string, run journal.Run) finder {
	return func(ctx context.Context, svc service.Service, show func(float64, string)) (any, error) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			p.awaitChange(ctx, run) // No page shows the search after that, or could stop it.
			stop()
		}()
		scratch := sweep.NewScratch(kind)
		scratch.Service, scratch.Progress = svc, show
		defer scratch.Tidy(ctx)
		result, err := studyKinds[kind](ctx, scratch, run)
		if err != nil && kind == sensitivity.Study {
			return nil, err
		}
		if err != nil || !isWritable(run) { // One that was stopped shows what it has, but the run does not keep that.
			return result, err
		}
		if service.KeepResult(ctx, p.svc, run, kind, result) == nil { // A planner may not, in another's run.
			result = nil
		}
		return result, nil
	}
}

func (p *pages) takeOption(ctx context.Context, kind string, form url.Values) (string, error) {
	run, found, err := p.studiesOf(ctx, form.Get("run"))
	trial, option := whatif.Trial{Of: run}, form.Get("option")
	var shown any
	switch {
	case err != nil:
	case kind == remedy.SizeStudy && found.Sizing != nil && found.Sizing.Plan != "":
		trial.Note, shown = run.Name+" with the least capacity", found.Sizing
		trial.Plan, err = plan.Parse(remedy.PlanFile, []byte(found.Sizing.Plan))
	case kind == remedy.Study && found.Remedies != nil && found.Remedies.Inputs[option] != nil:
		trial.Note, shown = run.Name+" with the remedies' option "+option, found.Remedies.Inputs[option]
		trial.Plan, trial.Population = found.Remedies.Inputs[option].Plan, found.Remedies.Inputs[option].Population
	default:
		err = fault.Refusedf("run %s as it stands has no such option", run.Name)
	}
	if err == nil && isStale(form, digest(shown)) {
		err = errStale
	}
	if err == nil {
		trial.Name, err = trial.OwnName(ctx, p.svc, fmt.Sprintf("%.36s-%s-%s", run.Name, kind, option))
	}
	if err != nil {
		return "", err
	}
	return p.start(ctx, trial)
}

// awaitChange returns once the run has been deleted or amended, or the context has ended.
func (p *pages) awaitChange(ctx context.Context, run journal.Run) {
	for state := stateOf(run); ctx.Err() == nil && stateOf(run) == state; {
		progress, err := p.svc.Watch(ctx, run.Name, run.Version)
		switch {
		case err == nil:
			run = progress.Run
		case fault.KindOf(err) == fault.NotFound:
			return
		}
		parallel.Sleep(ctx, 200*time.Millisecond)
	}
}
