package cli

import (
	"context"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/service"
)

func (a *app) branchCommand() *cobra.Command {
	var request service.BranchRequest
	var planFile string
	var noWait bool
	cmd := &cobra.Command{
		Use:   "branch RUN --at STEP [--plan PLAN] --name NEW",
		Short: "Start a new run that shares the history before a step",
		Long: `Start a new run that shares the history before a step. The first run is left as it is.

The branch stops before that step, ready for "rollcall step". With --rehearse it goes on to the
plan's end. Without --plan it keeps the run's plan, which makes it a forecast.`,
		Example: `  rollcall branch first --at switch --plan later.yaml --name later --rehearse
  rollcall branch real --at switch --name forecast --rehearse`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			_, request.Plan, err = readOptionalPlan(planFile)
			if err != nil {
				return err
			}
			request.Run = args[0]
			request.Rehearse = request.Rehearse || request.Through != ""
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				return a.branch(ctx, svc, request, noWait)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&request.At, "at", "", "the first `STEP` that is not shared")
	flags.StringVar(&planFile, "plan", "", "the branch's `PLAN` (default: the run's own)")
	flags.StringVar(&request.Name, "name", "", "name the `NEW` run")
	flags.BoolVar(&request.Rehearse, "rehearse", false, "go on to the plan's end")
	flags.StringVar(&request.Through, "through", "", "go on, and stop after the phase of this `STEP`")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.BoolVar(&noWait, "no-wait", false, "return once the branch is saved")
	require(cmd, "at", "name")
	return cmd
}

func (a *app) branch(ctx context.Context, svc service.Service, request service.BranchRequest, noWait bool) error {
	run, err := svc.Branch(ctx, request)
	if err != nil {
		return err
	}
	a.notef("Branch %s is saved.", run.Name)
	if request.Rehearse && !noWait {
		return a.finishRehearsal(ctx, svc, run)
	}
	run, err = a.awaitIfAdvancing(ctx, svc, run, noWait)
	if err != nil {
		return err
	}
	_, err = a.printReport(ctx, svc, run, "")
	return err
}
