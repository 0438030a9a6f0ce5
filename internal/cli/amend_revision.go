package cli

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
)

// A revision is a run's population with more files, or with updates.
type revision struct {
	population *population.Population
	changes    []population.Change
	// repeats is set if the files only add mends that the population has already.
	repeats bool
	// base is the run that it was made from.
	base journal.Run
}

func revise(
	ctx context.Context, svc service.Service, run journal.Run, files amendedFiles, newModel bool,
) (r revision, _ error) {
	inputs := run.Inputs
	inputs.Model = jobs.Model // A population reads the same under every model.
	job, err := records.LoadJob(ctx, svc, inputs)
	if err != nil {
		return revision{}, err
	}
	roster := job.Roster()
	if newModel {
		roster, err = service.CarriedOver(ctx, svc, run, roster)
		if err != nil {
			return r, err
		}
	}
	if files.revises() {
		r.population, r.changes, err = service.Revised(ctx, svc, run, roster, population.Revision{
			Retract: sourcesOf(files.retractions), Update: sourcesOf(files.updates), Now: time.Now(),
		})
	} else {
		r.population, err = roster.Extend(ctx, sourcesOf(files.added)...)
		r.repeats = err == nil && roster.RepeatedBy(r.population.Manifest)
	}
	return r, err
}

// saveRevision starts again if another write changes the run's inputs first, or if an equal one is refused
// and takes this one with it. A refusal would be wrong then, since this may be the repeat of a command that was saved.
func (a *app) saveRevision(
	ctx context.Context, svc service.Service, request service.AmendRequest, p *plan.Plan, files amendedFiles,
) (journal.Run, revision, error) {
	base, err := svc.Run(ctx, request.Run)
	for err == nil {
		revised, reviseErr := revise(ctx, svc, base, files, request.NewModel)
		if fault.KindOf(reviseErr) == fault.BadInput && len(files.added) > 0 {
			request.Population, reviseErr = a.addedBefore(ctx, svc, base, files, reviseErr)
		} else if revised.repeats {
			revised.population = nil
			request.Population, reviseErr = svc.Blob(ctx, base.Population)
		}
		if reviseErr != nil {
			return journal.Run{}, revision{}, reviseErr
		}
		was := base
		request.Inputs = &was.Inputs
		saved, refusal := saveAmendment(ctx, svc, request, p, revised.population)
		if refusal == nil || fault.KindOf(refusal) != fault.Refused {
			revised.base = base
			return saved, revised, refusal
		}
		base, err = svc.Run(ctx, request.Run)
		raced := base.Inputs != was.Inputs || fault.CodeOf(refusal) == journal.ErrWithdrawn.Code
		if err == nil && (base.Created != was.Created || !raced) {
			err = refusal
		}
	}
	return journal.Run{}, revision{}, err
}

func sourcesOf(files []string) (sources []population.Source) {
	for _, file := range files {
		sources = append(sources, population.Source{Name: file})
	}
	return sources
}
