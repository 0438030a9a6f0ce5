package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

func (a *app) cancelCommand() *cobra.Command {
	return a.runRequestCommand(a.cancel, &cobra.Command{
		Use:   "cancel RUN",
		Short: "Stop computing a run or a sweep",
		Long: `Stop computing a run or a sweep. What was saved stays, and rehearse, step or amend resumes it.

Ctrl-C only stops the waiting: a cluster goes on with the run when it has nothing better to do.`,
		Example: "  rollcall cancel first",
	})
}

func (a *app) deleteCommand() *cobra.Command {
	return a.runRequestCommand(a.delete, &cobra.Command{
		Use:   "delete RUN",
		Short: "Remove a rehearsal or a sweep, and free its disk space",
		Long: `Remove a rehearsal or a sweep, and free its disk space. The name "` + service.AllSweeps +
			`" stands for all sweeps.

Its back-outs go with it, and the branches that people named stay. So does a run that another sweep
has too. A note of who deleted it is kept, which "rollcall runs --deleted" shows. The record of a
real rollover is never deleted.`,
		Example: `  rollcall delete first --note "The population was out of date"`,
	})
}

func (a *app) runRequestCommand(
	do func(context.Context, service.Service, service.RunRequest) error, cmd *cobra.Command,
) *cobra.Command {
	var request service.RunRequest
	cmd.Args, cmd.ValidArgsFunction = arguments("RUN"), a.completeRuns(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		request.Run = args[0]
		return a.withService(cmd, func(ctx context.Context, svc service.Service) error { return do(ctx, svc, request) })
	}
	cmd.Flags().StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	return cmd
}

func (a *app) cancel(ctx context.Context, svc service.Service, request service.RunRequest) error {
	run, err := svc.Cancel(ctx, request)
	if err != nil {
		return err
	}
	return a.print(run, func(s *screen) { s.textf("%s", afterCancel(request.Run, run)) })
}

// afterCancel says what a cancel did to a run, or to a sweep of which that is the first.
func afterCancel(name string, run journal.Run) string {
	switch {
	case run.Name != name || !run.Complete():
		return fmt.Sprintf("Nothing of %s is being computed now. What was saved is kept.", name)
	case run.AwaitsSeeds():
		return fmt.Sprintf("The other seeds of %s are cancelled. Its own reports are kept.", name)
	}
	return fmt.Sprintf("Run %s has all its reports, so there is nothing to cancel.", name)
}

func (a *app) delete(ctx context.Context, svc service.Service, request service.RunRequest) error {
	deleted, err := svc.Delete(ctx, request)
	if err != nil {
		return err
	}
	deletions, err := svc.Deletions(ctx)
	if err != nil {
		return err
	}
	// Of two equal requests at once, both are answered with the deletion that came first.
	i := slices.IndexFunc(deletions, func(d journal.Deletion) bool { return d.Version == deleted.Version })
	if i < 0 {
		return fmt.Errorf("%s is deleted, but the journal has no note of it", request.Run)
	}
	own := deletions[i]
	return a.print(own, func(s *screen) { s.textf("Deleted %s: %s.", own.Name, display.Plural(len(own.Runs), "run")) })
}

func (a *app) listDeletions(ctx context.Context, svc service.Service) error {
	deletions, err := svc.Deletions(ctx)
	if err != nil {
		return err
	}
	return a.print(map[string]any{"deletions": deletions}, func(s *screen) {
		var rows [][]any
		for _, d := range deletions {
			rows = append(rows, []any{d.Name, len(d.Runs), display.Time(d.DeletedAt), d.Actor, d.Note})
		}
		if len(rows) == 0 {
			s.textf("Nothing has been deleted.")
			return
		}
		s.table([]string{"name", ">runs", "deleted", "by", "note"}, rows)
	})
}
