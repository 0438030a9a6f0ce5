package cli

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
)

// addedBefore tells the repeat of an addition from one whose ids or names are taken. If one of the run's
// changes of population added just these files, it returns the population as it stands, and otherwise the mistake.
func (a *app) addedBefore(
	ctx context.Context, svc service.Service, run journal.Run, files amendedFiles, mistake error,
) (service.Document, error) {
	history, err := svc.Journal(ctx, run.Name)
	if err != nil {
		return nil, err
	}
	same := func(a, b journal.Entry) bool { return a.Population == b.Population }
	changes := slices.CompactFunc(history.Entries, same)
	for i := len(changes) - 1; i > 0; i-- {
		earlier := run
		earlier.Population = changes[i-1].Population
		// Each takes as long to try as the addition itself, and most only bring evidence.
		grew, byRows, err := populationGrew(ctx, svc, earlier.Population, changes[i].Population)
		if err != nil {
			return nil, err
		}
		if !grew {
			continue
		}
		revised, err := revise(ctx, svc, earlier, files, false)
		if fault.KindOf(err) == fault.BadInput {
			continue
		}
		if err != nil {
			return nil, err
		}
		earlier.Population = changes[i].Population
		if same, err := isSaved(ctx, svc, revised.population, earlier.Inputs); !same {
			return nil, cmp.Or(err, mistake)
		}
		mayRetract := func(e journal.Entry) bool { return e.Reason != "" }
		if byRows && slices.ContainsFunc(changes[i+1:], mayRetract) && !a.stillStand(ctx, svc, run, files.added) {
			return nil, mistake
		}
		return svc.Blob(ctx, run.Population)
	}
	return nil, mistake
}

// isSaved reports whether a population is that of some inputs, which an earlier release may have stored otherwise.
func isSaved(ctx context.Context, svc service.Service, p *population.Population, inputs journal.Inputs) (bool, error) {
	saved, err := jobs.Manifest(ctx, svc, inputs.Population)
	if err != nil || saved.IsLike(p.Manifest) {
		return err == nil, err
	}
	inputs.Model = jobs.Model
	job, err := records.LoadJob(ctx, svc, inputs)
	if err != nil || !job.Roster().IsOutdated() {
		return false, err
	}
	return job.Roster().HasFilesOf(ctx, p)
}

// stillStand reports whether some inventories would change no resolver as an update.
func (a *app) stillStand(ctx context.Context, svc service.Service, run journal.Run, files []string) bool {
	revised, err := revise(ctx, svc, run, amendedFiles{updates: files}, false)
	alters := func(c population.Change) bool { return c.Added || len(c.Fields) > 0 }
	return err == nil && !slices.ContainsFunc(revised.changes, alters)
}

// populationGrew also reports whether it gained rows, which are all that a retraction can take back.
func populationGrew(ctx context.Context, svc service.Service, from, to string) (grew, byRows bool, err error) {
	before, err := jobs.Manifest(ctx, svc, from)
	if err != nil {
		return false, false, err
	}
	after, err := jobs.Manifest(ctx, svc, to)
	if err != nil {
		return false, false, err
	}
	return after.Items() > before.Items(), listedIn(after.Groups) > listedIn(before.Groups), nil
}

func listedIn(groups []population.Group) (rows int) {
	for _, g := range groups {
		rows += g.Rows
	}
	return rows
}
