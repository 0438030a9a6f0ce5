package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

func (a *app) reportCommand() *cobra.Command {
	var phase, html string
	var brief bool
	cmd := &cobra.Command{
		Use:   "report RUN",
		Short: "Show who fails in each phase, and why",
		Long: `Show a run's decision, why, and how many fail in each phase. --phase shows one phase in full.
On a cluster it also works while the run is being computed. Of several seeds, it shows the one that
decides, but --json has the phases of the first.`,
		Example: `  rollcall report first
  rollcall report first --phase switch
  rollcall report first --html first.html`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if brief && !cmd.Flags().Changed("html") {
				return fault.BadInputf("--brief needs --html FILE")
			}
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				run, err := a.currentRun(ctx, svc, args[0])
				if err != nil {
					return err
				}
				if cmd.Flags().Changed("html") {
					if err := a.writeRecord(ctx, svc, run.Name, html, brief); err != nil {
						return err
					}
				}
				_, err = a.printReport(ctx, svc, run, phase)
				return err
			})
		},
	}
	cmd.Flags().StringVar(&phase, "phase", "", "show only the phase of this `STEP`, with every cause, group and site")
	cmd.Flags().StringVar(&html, "html", "",
		"also write the whole run, with charts and hashes, to this self-contained `FILE`")
	cmd.Flags().BoolVar(&brief, "brief", false,
		"with --html, write one page: the decision, a chart, the options and the assumptions")
	writesFiles(cmd, "html")
	return cmd
}

// printReport prints a run's report, or one phase of it.
func (a *app) printReport(
	ctx context.Context, svc service.Service, run journal.Run, step string,
) (report.Report, error) {
	result, err := service.ReportOf(ctx, svc, run)
	if err != nil {
		return result, err
	}
	return result, a.showReport(ctx, svc, run, result, step)
}

func (a *app) showReport(
	ctx context.Context, svc service.Service, run journal.Run, whole report.Report, step string,
) error {
	run, whole, err := a.asShown(ctx, svc, run, whole, step)
	if err != nil {
		return err
	}
	result := whole
	if step != "" {
		other := func(p report.Phase) bool { return p.Step != step }
		result.Phases = slices.DeleteFunc(slices.Clone(whole.Phases), other)
		result.Forecast = slices.DeleteFunc(slices.Clone(whole.Forecast), other)
	}
	if len(result.Phases)+len(result.Forecast) == 0 {
		return input.Unknown("phase", step, report.Report{Phases: slices.Concat(whole.Phases, whole.Forecast)}.Steps())
	}
	return a.print(result, func(s *screen) {
		a.drawReport(run, reportView{screen: s, Report: result, whole: whole, detailed: step != ""})
	})
}

// asShown gives a report the figures of its worst seed, unless it is to be JSON, which has those of the first.
func (a *app) asShown(
	ctx context.Context, svc service.Service, run journal.Run, whole report.Report, step string,
) (journal.Run, report.Report, error) {
	run, err := service.Shown(ctx, svc, run)
	if err == nil && !a.json {
		_, whole, err = records.ChooseFigures(ctx, svc, run, whole, records.WorstSeed, step)
	}
	return run, whole, err
}

func (a *app) drawReport(run journal.Run, v reportView) {
	v.unfinished, v.behind = run.Saved+1 < len(run.Phases), min(run.Behind(), len(v.whole.Phases)-1)
	v.draw()
	s, result := v.screen, v.Report
	if approvals := run.ApprovalsInWords(); approvals != "" {
		v.line()
		v.textf("%s", approvals)
	}
	if next := run.Saved + 1; !v.detailed && next < len(run.Phases) && len(result.Objections) > 0 {
		s.line()
		s.textf("The next step, %s, is irreversible. It needs --reason, because %s.",
			run.Phases[next].Step, result.Objections)
	}
	if result.Stopped != "" {
		s.heading("Stopped")
		s.textf("  %s", result.Stopped)
	}
	a.suggest(s, afterReport(run, v)...)
}

func afterReport(run journal.Run, v reportView) []suggestion {
	var next []suggestion
	result, ruling := v.Report, v.whole.Ruling()
	needsRemedy := ruling.Decision != report.Go && !ruling.Open
	if v.detailed {
		result.Phases = slices.Concat(result.Phases, result.Forecast)
		ruling = v.rulingOn(result.Phases[0])
	}
	if run.Complete() && needsRemedy && result.Phases[0].Limit != nil && !onlyThePastFails(run) {
		next = append(next, try("what would make it a go", "remedy", run.Name, "--output", "options"))
	}
	worst, failing := result.Worst()
	last := result.Phases[len(result.Phases)-1]
	atRisk := last.AtRisk > 0 || last.Exposed != nil && last.Exposed.Resolvers > 0
	if failing || atRisk {
		owners := try("whom to chase", "owners", run.Name)
		if atRisk || slices.ContainsFunc(result.Phases, func(p report.Phase) bool { return p.FailingAtEnd > 0 }) {
			owners.words = append(owners.words, "--lasting")
		}
		next = append(next, keepingSeed(run, result.Seed, []suggestion{owners})...)
	}
	if !failing || !v.detailed && worst.Decision != v.worstDecision() {
		worst.Step = ruling.Step
	}
	if !v.detailed {
		next = append(next, try("causes, groups and load", "report", run.Name, "--phase", worst.Step))
	} else if failing && !ruling.Forecast {
		export := try("as CSV", "verdicts", run.Name, "--phase", worst.Step, "--verdict", "fails")
		next = append(next, keepingSeed(run, result.Seed, []suggestion{export})...)
	}
	if result.Seal != "" && len(run.Approvals) < run.ApprovalsNeeded {
		approve := try("for a colleague", "approve", run.Name, run.Phases[run.Saved+1].Step, "--seal", result.Seal)
		if len(result.Objections) > 0 {
			approve.words = append(approve.words, "--reason", "TEXT")
		}
		next = append(next, approve)
	}
	return append(next, nextStep(run, result))
}

// onlyThePastFails reports whether a real rollover or its trial is a go from its current phase on, and needs no remedy.
func onlyThePastFails(run journal.Run) bool { return run.Past() > 0 && run.IsGoFrom(run.Past()) }

func nextStep(run journal.Run, result report.Report) suggestion {
	if run.SeedOf != "" {
		return try("the decision on all seeds", "report", run.SeedOf)
	}
	if jobs.CheckModel(run.Inputs) != nil {
		return try("judge it anew", "amend", run.Name, "--new-model")
	}
	if run.Saved+1 == len(run.Phases) || run.Target > run.Saved {
		return try("what was saved, and by whom", "journal", run.Name)
	}
	step := try("take the next step", "step", run.Name, run.Phases[run.Saved+1].Step)
	if run.Actual {
		if result.Seal != "" {
			step.words = append(step.words, "--seal", result.Seal)
		}
		step.purpose, step.words = "once it is done", append(step.words, "--performed", "TIME", "--note", "TEXT")
		if len(result.Objections) > 0 {
			step.words = append(step.words, "--reason", "TEXT")
		}
	}
	return step
}
