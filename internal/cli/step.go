package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

func (a *app) stepCommand() *cobra.Command {
	var request service.StepRequest
	var noWait bool
	cmd := &cobra.Command{
		Use:   "step RUN STEP",
		Short: "Save the plan's next step, and wait for its report",
		Long: `Save the plan's next step, and wait for its report.

Repeating a saved step exactly saves nothing new and succeeds. Any other step is refused, and so is
revoke or destroy while the current phase's report is incomplete. It exits 3 if the step is refused,
and also if it is saved but its phase is not a go.

The record of a real rollover also needs --performed, which becomes the step's date, and --note.
An irreversible step there needs --reason unless the current phase and the forecast are all a go.
It also needs one if that go rests on promises, or if an amendment has turned a phase into a go.`,
		Example: `  rollcall step early switch
  rollcall step real publish --performed 2027-07-12T14:05:00Z --note "Ceremony 49"`,
		Args:              arguments("RUN", "STEP"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			request.Run, request.Step = args[0], args[1]
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				run, err := a.step(ctx, svc, request, noWait)
				if err != nil {
					return err
				}
				result, err := a.printReport(ctx, svc, run, "")
				if err != nil {
					return err
				}
				own := slices.DeleteFunc(result.Phases, func(p report.Phase) bool { return p.Step != request.Step })
				return checkDecisions("the step is saved, but the plan's limit is not met", own)
			})
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&noWait, "no-wait", false, "return once the step is saved")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.Var(parsed(&request.PerformedAt, input.ParseDate), "performed", "the `TIME` at which the step was really carried out")
	flags.StringVar(&request.Reason, "reason", "", "the `TEXT` that says why an irreversible step goes ahead without a go")
	flags.StringVar(&request.Seal, "seal", "", "refuse an irreversible step unless the reports still have this `SEAL` (default: as they are now)")
	return cmd
}

func (a *app) step(
	ctx context.Context, svc service.Service, request service.StepRequest, noWait bool,
) (run journal.Run, err error) {
	if request.Seal == "" && !request.PerformedAt.IsZero() {
		if run, err = svc.Run(ctx, request.Run); err != nil {
			return run, err
		}
		request.Seal = run.Seal
	}
	if noWait {
		run, err = svc.Step(ctx, request)
	} else {
		run, err = service.StepWhenReady(ctx, svc, request, service.Wait{Patience: patience(ctx)})
	}
	if err != nil {
		return run, err
	}
	a.notef("Step %s is saved.", request.Step)
	if noWait {
		return run, nil
	}
	return a.awaitSaved(ctx, svc, run, 0)
}
