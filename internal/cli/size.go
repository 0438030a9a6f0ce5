package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

func (a *app) sizeCommand() *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:   "size RUN",
		Short: "Find the least capacity of each site that makes a run a go",
		Long: `Find the least capacity of each site that makes a run a go, and show how many users are harmed
with more or less. It first adds what is lacking, and then lowers the capacities that gained nothing.

The answer is a go on the run's own seeds, with every query simulated, and has no room to spare.
For an answer that holds on other seeds too, use remedy. It exits 3 if no capacity makes a go.
At --timeout or an interrupt it gives the least go so far.`,
		Example: `  rollcall size first
  rollcall size first --output sized.yaml`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE:              func(cmd *cobra.Command, args []string) error { return a.size(cmd, args[0], file) },
	}
	cmd.Flags().StringVarP(&file, "output", "o", "", "write the `PLAN` with those capacities")
	writesFiles(cmd, "output")
	return cmd
}

func (a *app) size(cmd *cobra.Command, name, file string) error {
	var write func([]byte) error
	if file != "" && !a.output.IsStream(file) {
		write = func(plan []byte) error {
			err := a.writeBytes(file, plan)
			a.output.Force = true // What is there now is this search's own.
			return err
		}
	}
	find := func(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (*remedy.Sizing, error) {
		return remedy.SizeAndTell(ctx, scratch, run, write)
	}
	show := func(result *remedy.Sizing) error { return a.showSizing(result, name, file) }
	return study(a, cmd, remedy.SizeStudy, name, find, show)
}

func (a *app) showSizing(result *remedy.Sizing, name, file string) error {
	found := result.Decision == report.Go
	if found && file != "" {
		if a.output.IsStream(file) { // It takes only the last.
			if err := a.writeBytes(file, []byte(result.Plan)); err != nil {
				return err
			}
		}
		a.notef("Wrote the plan to %s", file)
	}
	err := a.print(result, func(s *screen) {
		drawSizing(s, result)
		if result.Planned.Decision != report.Go {
			a.suggest(s, try("every way to a go", "remedy", name, "--output", "options"))
		}
	})
	if err == nil && !found && !result.Stopped {
		return fault.Refusedf("no capacity makes run %s a go", result.Run)
	}
	return err
}

func drawSizing(s *screen, result *remedy.Sizing) {
	s.line(strong("Run "+result.Run), ": ", decisionCell(result.Planned.Decision))
	s.textf("%s", result.Outcome())
	drawPremises(s, result.Premises())
	if result.Decision != report.Go {
		return
	}
	var rows [][]any
	for i, least := range result.Sites {
		planned, needed := result.Planned.Sites[i], result.Needed[i]
		rows = append(rows,
			[]any{least.Name, "UDP", capacityCell(planned.UDP), leastCell(least.UDP, planned.UDP), *needed.UDP},
			[]any{"", "TCP", capacityCell(planned.TCP), leastCell(least.TCP, planned.TCP), *needed.TCP})
	}
	unused := func(row []any) bool { return row[1] == "TCP" && row[len(row)-1] == int64(0) }
	s.heading("Capacity, in queries a second")
	s.table([]string{"site", "", ">planned", ">least for a go", ">to drop nothing"}, slices.DeleteFunc(rows, unused))
	drawHarm(s, result.Curve)
}

func leastCell(least, planned *int64) any {
	if least != nil && planned != nil && *least > *planned {
		return bad(display.Count(*least))
	}
	return capacityCell(least)
}

func drawHarm(s *screen, curve []remedy.Harm) {
	var rows [][]any
	for _, h := range curve {
		atLeast := ""
		if !h.PlayedUntil.IsZero() {
			atLeast = "at least "
		}
		total := h.Total()
		rows = append(rows, []any{
			capacityCell(total.UDP), capacityCell(total.TCP), atLeast + display.Count(h.UsersOverloaded),
			atLeast + display.Count(h.WorstUsers), decisionCell(h.Decision),
		})
	}
	s.heading("Users harmed, against the capacity of all sites")
	s.table([]string{">UDP", ">TCP", ">failed by overload", ">failing in the worst minute", "decision"}, rows)
}
