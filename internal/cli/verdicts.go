package cli

import (
	"cmp"
	"context"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

func (a *app) verdictsCommand() *cobra.Command {
	var filter export.Filter
	var out tableOutput
	var chosen string
	// By default the records are those behind the counts and digests of `report --json`.
	seed := func(ctx context.Context, svc service.Service, run journal.Run) (records.Choice, error) {
		return records.Choose(ctx, svc, run, cmp.Or(chosen, strconv.FormatUint(run.Seed, 10)), filter.Phase)
	}
	cmd := &cobra.Command{
		Use:   "verdicts RUN",
		Short: "Export one record for each resolver and phase",
		Long: `Export one record for each resolver and phase, as CSV unless you ask for another format.

In a phase whose report is incomplete, every resolver is unknown with the cause not-computed.`,
		Example: `  rollcall verdicts first --phase switch --verdict fails
  rollcall verdicts first --phase publish --at-risk --format jsonl
  rollcall verdicts first --output verdicts.parquet`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withRecords(cmd, args[0], seed, func(ctx context.Context, run *records.Run) error {
				selection, err := export.Select(run, filter)
				if err != nil {
					return err
				}
				until, err := selection.PlayedUntil(ctx)
				if err != nil {
					return err
				}
				if !until.IsZero() {
					a.notef("%s", report.PlayEnded(until))
				}
				err = a.writeTable(out, func(w io.Writer, format export.Format) error {
					return selection.Write(ctx, export.NewWriter[export.Verdict](w, format))
				})
				if err != nil || out.file == "" || !a.json {
					return err
				}
				return a.printJSON(map[string]string{"run": run.Name, "output": out.file})
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&filter.Phase, "phase", "", "only the phase of this `STEP`, or baseline")
	flags.StringVar(&filter.Group, "group", "", "only this `GROUP`")
	flags.StringVar(&filter.Owner, "owner", "", "only this `OWNER`")
	flags.StringVar(&filter.Verdict, "verdict", "", "only this `VERDICT`: validates, fails or unknown")
	flags.StringVar(&filter.Cause, "cause", "", "only this `CAUSE` of a verdict or of being at risk")
	flags.BoolVar(&filter.AtRisk, "at-risk", false, "only the resolvers at risk")
	seedFlag(cmd, &chosen, "the first")
	out.addFlags(cmd)
	offer(cmd, "verdict", export.VerdictNames())
	offer(cmd, "cause", export.CauseNames())
	return cmd
}
