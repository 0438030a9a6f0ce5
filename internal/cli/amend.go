package cli

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

func (a *app) amendCommand() *cobra.Command {
	var files amendedFiles
	var request service.AmendRequest
	var noWait, dryRun bool
	cmd := &cobra.Command{
		Use:   "amend RUN [PLAN]",
		Short: "Change a run's unsaved steps, or give it a newer population",
		Long: `Change a run's unsaved steps, the keys they introduce, its end and its limits; or give it a
newer or a larger population, against which the saved steps are replayed.

A PLAN or a --population replaces the whole of the run's. So edit the files that "rollcall journal RUN
--inputs DIR" writes, and ask with --dry-run before you save.

Reports that the change makes obsolete are computed again, and irreversible steps wait for them.
In a real rollover, the next irreversible step needs --reason unless the change is routine, such as
a dated import, a count of users or another date for an unsaved step. --dry-run says which it is.

If the change turns a phase into a go, every later report says so, and that step needs --reason even
after a routine one. Only other dates for unsaved steps, and newer observations of the same
resolvers, are exempt. Reports also show any change that loosens the limits, or drops resolvers or
users. Dropping more than a tenth of either, at once or bit by bit, needs --reason. So does
taking a revoke or destroy out of a real rollover's plan.`,
		Example: `  rollcall amend early later.yaml
  rollcall amend real now/plan.yaml --dry-run
  rollcall amend real --population inventory.csv --note "Without the closed offices"
  rollcall amend real --update august.csv
  rollcall amend real --retract wrong.csv --update right.csv --reason "The date was mistyped"
  rollcall amend real --add-population new-office.csv`,
		Args:              arguments("RUN", "[PLAN]"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 && len(files.population)+len(files.added) == 0 && !files.revises() && !request.NewModel {
				return fault.BadInputf("there is nothing to amend").
					WithFix("name a PLAN, a --population or an --update")
			}
			if len(files.retractions) > 0 && strings.TrimSpace(request.Reason) == "" {
				return fault.BadInputf("a retraction needs a reason").
					WithFix("say with --reason why the facts were wrong")
			}
			request.Run = args[0]
			if len(args) > 1 {
				files.plan = args[1]
			}
			return a.amend(cmd, request, files, noWait, dryRun)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&files.population, "population", nil,
		"the whole new population, in which those who remain keep their updates: "+populationHelp)
	flags.StringArrayVar(&files.added, "add-population", nil,
		"keep the population, and add the resolvers of each such `FILE`")
	flags.StringArrayVar(&files.updates, "update", nil,
		"an inventory `FILE` whose rows add facts about the same ids; new ids are added")
	flags.StringArrayVar(&files.retractions, "retract", nil,
		"take back the facts that the rows of this `FILE` gave, or its promises, before any --update")
	flags.StringVar(&request.Reason, "reason", "",
		"the `TEXT` that says why facts are retracted, or resolvers, users or an irreversible action are dropped")
	cmd.MarkFlagsMutuallyExclusive("population", "add-population", "update")
	cmd.MarkFlagsMutuallyExclusive("population", "add-population", "retract")
	flags.BoolVar(&request.NewModel, "new-model", false, "carry a run from another release over to this one's model")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.BoolVar(&noWait, "no-wait", false, "return once the amendment is saved")
	flags.BoolVar(&dryRun, "dry-run", false,
		"save nothing, and show the changed values, lost facts, changed decisions and the gate's objections")
	cmd.MarkFlagsMutuallyExclusive("no-wait", "dry-run")
	return cmd
}

// amendedFiles names what an operator gives to amend.
type amendedFiles struct {
	plan                                    string
	population, added, updates, retractions []string
}

func (f *amendedFiles) revises() bool { return len(f.updates)+len(f.retractions) > 0 }

func (a *app) amend(cmd *cobra.Command, request service.AmendRequest, files amendedFiles, noWait, dryRun bool) error {
	p, document, err := readOptionalPlan(files.plan)
	if err != nil {
		return err
	}
	request.Plan = document
	var resolvers *population.Population
	if len(files.population) > 0 {
		resolvers, err = population.ReadFor(nil, files.population...)
		if err != nil {
			return err
		}
	}
	with := a.withService
	if dryRun {
		with = a.withDryRun
	}
	return with(cmd, func(ctx context.Context, svc service.Service) error {
		var run journal.Run
		var revised revision
		tried := &previewer{Service: svc}
		if dryRun {
			svc = tried
		}
		if len(files.added) > 0 || files.revises() {
			run, revised, err = a.saveRevision(ctx, svc, request, p, files)
		} else {
			revised.base, err = svc.Run(ctx, request.Run)
			if err == nil {
				run, err = saveAmendment(ctx, svc, request, p, resolvers)
			}
		}
		if err != nil {
			return err
		}
		if dryRun {
			return a.print(tried.preview, func(s *screen) { a.drawPreview(s, tried.preview) })
		}
		if run.Head == revised.base.Head {
			a.notef("Run %s already has this, so nothing new is saved.", run.Name)
		} else {
			a.notef("The amendment is saved.")
		}
		run, err = a.awaitIfAdvancing(ctx, svc, run, noWait)
		if err != nil {
			return err
		}
		if files.revises() {
			return a.printUpdate(ctx, svc, run, revised.changes)
		}
		_, err = a.printReport(ctx, svc, run, "")
		return err
	})
}

// saveAmendment saves a request with its population, which is nil if that stays as it is.
func saveAmendment(
	ctx context.Context, svc service.Service, request service.AmendRequest,
	p *plan.Plan, resolvers *population.Population,
) (_ journal.Run, err error) {
	if resolvers != nil {
		request.Population, err = uploadFor(ctx, svc, request.Run, p, resolvers)
		if err != nil {
			return journal.Run{}, err
		}
	}
	run, err := service.Resending(ctx, svc, resolvers, func() (journal.Run, error) { return svc.Amend(ctx, request) })
	if err == nil && request.NewModel && jobs.IsEarlier(run.Inputs) {
		err = fault.Unavailablef("an older replica took the write, so the run still has model %s", run.Model).
			WithFix("upgrade the replicas that `rollcall status` names, and repeat the command")
	}
	return run, err
}

// readOptionalPlan reads a plan and the document that carries it. Both are nil if no file is named.
func readOptionalPlan(file string) (*plan.Plan, service.Document, error) {
	if file == "" {
		return nil, nil, nil
	}
	p, err := plan.Read(file)
	if err != nil {
		return nil, nil, err
	}
	document, err := json.Marshal(p)
	return p, document, err
}

// uploadFor uploads a population for a run, whose own plan applies if p is nil.
// It checks the population here, where a mistake can be named by file and line.
func uploadFor(
	ctx context.Context, svc service.Service, name string, p *plan.Plan, resolvers *population.Population,
) (service.Document, error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return nil, err
	}
	if p == nil {
		p, err = jobs.Plan(ctx, svc, run.Plan)
		if err != nil {
			return nil, err
		}
	}
	if err := resolvers.Check(p); err != nil {
		return nil, err
	}
	return service.Upload(ctx, svc, resolvers)
}
