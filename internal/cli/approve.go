package cli

import (
	"context"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

func (a *app) approveCommand() *cobra.Command {
	var request service.ApproveRequest
	cmd := &cobra.Command{
		Use:   "approve RUN STEP --seal SEAL",
		Short: "Approve a colleague's irreversible step of a real rollover",
		Long: `Approve the next step of a record that began with "rehearse --actual --approvals N".

Read the report first, and name its seal. If the step needs a reason, give the very one that your
colleague will give. Your approval never counts for a step that you save yourself. It ends if the run
is amended, its seal changes or your certificate is revoked.`,
		Example: `  rollcall approve real revoke --seal 3f1c9a07be52d846 --note "Read with the ceremony's script"
  rollcall approve real revoke --take-back`,
		Args:              arguments("RUN", "STEP"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			request.Run, request.Step = args[0], args[1]
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				run, err := svc.Approve(ctx, request)
				if err != nil {
					return err
				}
				return a.printApprovals(run, request.Step)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&request.Seal, "seal", "", "the `SEAL` of the report that you have read")
	flags.StringVar(&request.Reason, "reason", "", "the `TEXT` that the step may give as its reason")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.BoolVar(&request.TakeBack, "take-back", false, "end your approval")
	cmd.MarkFlagsMutuallyExclusive("reason", "take-back")
	return cmd
}

func (a *app) printApprovals(run journal.Run, step string) error {
	result := struct {
		Run       string            `json:"run"`
		Step      string            `json:"step"`
		Seal      string            `json:"seal"`
		Needed    int               `json:"approvals_needed"`
		Approvals []report.Approval `json:"approvals"`
	}{run.Name, step, run.Approval, run.ApprovalsNeeded, append([]report.Approval{}, run.Approvals...)}
	return a.print(result, func(s *screen) { s.textf("Saved. %s", run.ApprovalsInWords()) })
}
