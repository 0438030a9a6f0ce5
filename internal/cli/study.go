package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
)

// tidyingUp bounds the time that an interrupted search takes to delete its runs.
const tidyingUp = 700 * time.Millisecond

// study runs a search about a run behind a progress bar, and keeps its result for the console.
// However the search ends, its own runs are deleted.
func study[Result any](
	a *app, cmd *cobra.Command, kind, name string,
	find func(context.Context, *sweep.Scratch, journal.Run) (Result, error),
) (result Result, err error) {
	scratch, tidy := sweep.NewScratch(kind), false
	err = a.withService(cmd, func(ctx context.Context, svc service.Service) error {
		run, err := svc.Run(ctx, name)
		if err == nil {
			run, err = service.Shown(ctx, svc, run)
		}
		if err != nil {
			return err
		}
		bar := a.startBar("rehearsing")
		defer bar.stop()
		scratch.Service, scratch.Progress = svc, bar.set
		result, err = find(ctx, scratch, run)
		if err != nil {
			return err
		}
		if err := service.KeepResult(ctx, svc, run, kind, result); err != nil {
			a.notef("The console and the record will not show this result: %v", err)
		}
		tidy = scratch.Discard(ctx) == nil
		return nil
	})
	if tidy || scratch.Rehearsals() == 0 {
		return result, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), tidyingUp)
	defer cancel()
	discard := func(ctx context.Context, svc service.Service) error {
		scratch.Service = svc
		return scratch.Discard(ctx)
	}
	if a.connect(ctx, discard) != nil {
		a.notef("The search's own runs may be left. To remove them, run: rollcall delete %s", scratch.Name)
	}
	return result, err
}
