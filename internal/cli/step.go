package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

func (a *app) stepCommand() *cobra.Command {
	var request service.StepRequest
	var noWait, dryRun bool
	cmd := &cobra.Command{
		Use:   "step RUN STEP",
		Short: "Save the plan's next step, and wait for its report",
		Long: `Save the plan's next step, and wait for its report.

Repeating a saved step exactly saves nothing new and succeeds. Any other step is refused, and so is
revoke or destroy while the current phase's report is incomplete. It exits 3 if the step is refused,
and also if it is saved but its phase is not a go.

The record of a real rollover also needs --performed, which becomes the step's date, and --note.
An irreversible step there needs --reason unless the current phase and the forecast are all a go.
It also needs one if that go rests on promises or assumptions, if an amendment was not routine or
has turned a phase into a go, or while a saved lag or departure stands. The report lists each such
objection. Ask with --dry-run before the ceremony.
If the record began with --approvals, other operators must first run "rollcall approve".`,
		Example: `  rollcall step early switch
  rollcall step real publish --performed 2027-07-12T14:05:00Z --note "Ceremony 49"
  rollcall step real revoke --performed 2028-10-10T14:00:00Z --note "Ceremony 54" --dry-run
  rollcall step real publish --correct --performed 2027-07-12T15:05:00Z --reason "See the minutes"`,
		Args:              arguments("RUN", "STEP"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			request.Run, request.Step = args[0], args[1]
			if cmd.Flags().Changed("seal") && request.Approval == "" {
				return fault.BadInputf("--seal is empty").WithFix("give the seal of the report that you have read")
			}
			if dryRun {
				return a.withDryRun(cmd, func(ctx context.Context, svc service.Service) error {
					return a.tryStep(ctx, svc, request)
				})
			}
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				run, err := a.step(ctx, svc, request, noWait)
				if err != nil {
					return err
				}
				var result report.Report
				if noWait {
					result, err = a.printReport(ctx, svc, run, "")
				} else {
					run, result, err = a.awaitReport(ctx, svc, run)
				}
				if err != nil {
					return err
				}
				own := slices.DeleteFunc(result.Phases, func(p report.Phase) bool { return p.Step != request.Step })
				return checkDecisions("the step is saved, but the plan's limit is not met", run, own)
			})
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&noWait, "no-wait", false, "return once the step is saved")
	flags.BoolVar(&dryRun, "dry-run", false, "save nothing, say what would be saved, and exit as the step would")
	flags.BoolVar(&request.Correct, "correct", false, "give a saved step the date of --performed, by a later entry")
	cmd.MarkFlagsMutuallyExclusive("no-wait", "dry-run")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.Var(parsed(&request.PerformedAt, input.ParseDate), "performed",
		"the `TIME` at which a real rollover's step was carried out")
	flags.StringVar(&request.Reason, "reason", "",
		"the `TEXT` that says why an irreversible step goes ahead without a go, or why a date is corrected")
	flags.StringVar(&request.Approval, "seal", "",
		"refuse the step unless the reports still have this `SEAL` (default: as they are now)")
	return cmd
}

func (a *app) step(
	ctx context.Context, svc service.Service, request service.StepRequest, noWait bool,
) (run journal.Run, err error) {
	send := func(request service.StepRequest) (err error) {
		if noWait {
			run, err = svc.Step(ctx, request)
		} else {
			run, err = service.StepWhenReady(ctx, svc, request, service.Wait{Patience: patience(ctx)})
		}
		return err
	}
	if request.PerformedAt.IsZero() {
		err = send(request)
	} else if read, unread := svc.Run(ctx, request.Run); unread != nil {
		err = unread
	} else {
		// A reason must not come to answer an objection that is newer than the command.
		err = sendWithSeal(ctx, svc, read, request, request.Reason == "", send)
	}
	if err != nil {
		return run, err
	}
	var date string
	if !request.PerformedAt.IsZero() { // In words, a slip such as a swapped day and month stands out.
		date = request.PerformedAt.UTC().Format(" Its date is Monday 2 January 2006, 15:04 UTC.")
	}
	if request.Correct {
		a.notef("The correction is saved.%s", date)
	} else {
		a.notef("Step %s is saved.%s", request.Step, date)
	}
	return run, nil
}

// sendWithSeal sends the step as approved. With again set, it does so anew if it has lost a race for the seal.
func sendWithSeal(
	ctx context.Context, svc service.Service, run journal.Run, request service.StepRequest, again bool,
	send func(service.StepRequest) error,
) error {
	for {
		sealed, err := approved(run, request)
		if err != nil {
			return err
		}
		refusal := send(sealed)
		if !again || !run.Actual || request.Approval != "" || fault.KindOf(refusal) != fault.Refused {
			return refusal
		}
		now, err := svc.Run(ctx, run.Name)
		if err != nil || now.Head == run.Head || now.Approval != "" && now.Approval == run.Approval {
			return refusal
		}
		run = now
	}
}

// approved returns the request for a real rollover's next step with the present seal, unless it names one. An
// irreversible step must not rest on an earlier model, which a replica that is yet to be upgraded would allow.
func approved(run journal.Run, request service.StepRequest) (service.StepRequest, error) {
	phase, _ := run.Find(request.Step)
	if !run.Actual || phase != run.Saved+1 {
		return request, nil
	}
	request.SealUnread = request.Approval == "" && run.Approval != ""
	request.Approval = cmp.Or(request.Approval, run.Approval)
	if run.Phases[phase].Irreversible && jobs.IsEarlier(run.Inputs) {
		return request, jobs.CheckModel(run.Inputs)
	}
	return request, nil
}

func (a *app) tryStep(ctx context.Context, svc service.Service, request service.StepRequest) error {
	run, err := svc.Run(ctx, request.Run)
	if err == nil && !run.Actual && run.Pending() { // The step would wait at a closed gate too.
		run, err = a.await(ctx, svc, run, patience(ctx))
	}
	if err != nil && !errors.Is(err, service.ErrStalled) {
		return err
	}
	var trial service.Trial
	err = sendWithSeal(ctx, svc, run, request, true, func(request service.StepRequest) (err error) {
		trial, err = svc.TryStep(ctx, request)
		return err
	})
	if err != nil {
		return err
	}
	err = a.print(trial, func(s *screen) { drawTrial(s, trial, isAnswered(run, request)) })
	if err == nil && trial.Limited && trial.Decision != report.Go {
		return fault.Refusedf("the step would be saved, but the plan's limit is not met: %s is %s",
			trial.Step, trial.Decision)
	}
	return err
}

// drawEntries shows those that a dry run would have saved.
func drawEntries(s *screen, run string, entries []journal.Entry) {
	if len(entries) == 0 {
		s.textf("Run %s already has this, so nothing new would be saved.", run)
		return
	}
	s.textf("Nothing is saved. Without --dry-run, run %s would get these entries:", run)
	var rows [][]any
	for _, entry := range entries {
		rows = append(rows, []any{kindCell(entry.Kind), entry.Step, entry.Details(entry)})
	}
	s.table([]string{"kind", "step", "details"}, rows)
}

// isAnswered reports whether a request gives the reason for a run's next step.
func isAnswered(run journal.Run, request service.StepRequest) bool {
	phase, _ := run.Find(request.Step)
	return phase == run.Saved+1 && request.Reason != ""
}

func drawTrial(s *screen, trial service.Trial, answered bool) {
	drawEntries(s, trial.Run, trial.Entries)
	s.line()
	s.line(strong("Decision for "+trial.Step+": "), decisionCell(trial.Decision))
	s.textf("  %s", trial.Reason)
	for _, warning := range report.Warnings(trial.Watch, trial.Signals) {
		s.textf("  %s", warning)
	}
	if len(trial.Objections) > 0 {
		needs := "It needs --reason, because"
		if answered {
			needs = "Your reason would answer the objection that"
		}
		s.line()
		s.textf("The run's next step is irreversible. %s %s.", needs, trial.Objections)
	}
}
