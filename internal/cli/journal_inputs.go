package cli

import (
	"context"
	"os"
	"path/filepath"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
)

// writeInputs writes a run's latest plan and population as files that rehearse takes, unless dir is empty.
func (a *app) writeInputs(
	ctx context.Context, dir string, history journal.History, load func(journal.Inputs) (*engine.Job, error),
) error {
	if dir == "" {
		return nil
	}
	inputs := history.Entries[len(history.Entries)-1].Inputs
	inputs.Model = jobs.Model // Nothing is computed, so any model will do.
	job, err := load(inputs)
	if err != nil {
		return err
	}
	planText, err := job.Plan().YAML()
	if err != nil {
		return err
	}
	files, err := job.Roster().Files(ctx)
	if err != nil {
		return err
	}
	files = append(files, population.Source{Name: "plan.yaml", Data: planText})
	err = a.output.Folder(dir, func(draft string) error {
		for _, file := range files {
			if err := os.WriteFile(filepath.Join(draft, file.Name), file.Data, 0o600); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		a.notef("Wrote the plan and the population to %s. The run's seed is %d.", dir, inputs.Seed)
	}
	return err
}
