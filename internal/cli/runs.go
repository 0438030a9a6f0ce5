package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

func (a *app) runsCommand() *cobra.Command {
	var all, deleted bool
	cmd := &cobra.Command{
		Use:     "runs",
		Short:   "List the runs",
		Example: "  rollcall runs",
		Args:    arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				if deleted {
					return a.listDeletions(ctx, svc)
				}
				runs, err := svc.Runs(ctx)
				if err != nil {
					return err
				}
				shown := slices.DeleteFunc(append([]journal.Run{}, runs...), func(r journal.Run) bool {
					return !r.Listed() && !all
				})
				return a.print(map[string]any{"runs": shown}, func(s *screen) {
					drawRuns(s, service.ShownAmong(shown), len(runs)-len(shown))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "include the runs that sweeps, back-outs and forecasts made")
	cmd.Flags().BoolVar(&deleted, "deleted", false, "list instead what was deleted, and by whom")
	return cmd
}

func drawRuns(s *screen, runs []journal.Run, hidden int) {
	var rows [][]any
	for _, run := range runs {
		saved := fmt.Sprintf("%d of %d", run.Saved, len(run.Phases)-1)
		if len(run.Overdue) > 0 {
			saved += ", " + run.Overdue[0].Step + " overdue"
		}
		rows = append(rows, []any{
			run.Name, run.CreatedAt.UTC().Format(time.DateOnly), run.Resolvers,
			fmt.Sprint(run.Seed), saved, runState(run), run.Kind(),
		})
	}
	if len(rows) > 0 {
		s.table([]string{"=run", "created", ">resolvers", ">seed", "steps saved", "decision", "=kind"}, rows)
	} else if hidden == 0 {
		s.textf(`There are no runs yet. Start one with "rollcall rehearse".`)
	}
	if hidden > 0 {
		s.line(faint("Other commands made " + display.Plural(hidden, "run") + ", which --all lists."))
	}
}

// runState is the worst decision of the phases so far, and of any forecast, with the step that has it.
func runState(run journal.Run) tinted {
	if run.Alarm != "" {
		return bad("alarm")
	}
	if run.Halted != "" {
		return warning(run.Halting())
	}
	if !run.Complete() || run.AwaitsSeeds() {
		return faint("incomplete")
	}
	cell := decisionCell(run.Ruling().Decision)
	cell.text += run.DecidedAt()
	switch {
	case run.Model != jobs.Model:
		return faint(cell.text + " (model " + run.Model + ")")
	case run.Ruling().Decision == report.Go && run.Reservation() != "":
		return warning(cell.text + ", " + run.Reservation())
	case run.Ruling().Decision == report.Go && run.Promised:
		return warning(cell.text + ", on promises")
	}
	return cell
}
