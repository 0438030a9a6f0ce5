package cli

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

func (a *app) amendCommand() *cobra.Command {
	var files amendedFiles
	var request service.AmendRequest
	var noWait bool
	cmd := &cobra.Command{
		Use:   "amend RUN [PLAN]",
		Short: "Change a run's unsaved steps, or give it a newer population",
		Long: `Change a run's unsaved steps, the keys they introduce, its end and its limits; or give it a
newer or a larger population, against which the saved steps are replayed.

Reports that the change makes obsolete are computed again, and irreversible steps wait for them.
If it turns a phase into a go, every later report says so, and the next irreversible step of a real
rollover needs --reason. Only other dates for unsaved steps, and newer observations of the same
resolvers, are exempt. Reports also show any change that loosens the limits, or drops resolvers or
users. Dropping more than a tenth of either, at once or bit by bit, needs --reason.`,
		Example: `  rollcall amend early later.yaml
  rollcall amend real --population inventory.csv --note "August's inventory"
  rollcall amend real --add-population new-office.csv`,
		Args:              arguments("RUN", "[PLAN]"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 && len(files.population)+len(files.added) == 0 && !request.NewModel {
				return fault.BadInputf("there is nothing to amend").WithFix("name a PLAN, a --population, or both")
			}
			request.Run = args[0]
			if len(args) > 1 {
				files.plan = args[1]
			}
			return a.amend(cmd, request, files, noWait)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&files.population, "population", nil, "the whole new population: "+populationHelp)
	flags.StringArrayVar(&files.added, "add-population", nil, "keep the population, and add the resolvers of each such `FILE`")
	flags.StringVar(&request.Reason, "reason", "", "the `TEXT` that says why resolvers or users are dropped")
	cmd.MarkFlagsMutuallyExclusive("population", "add-population")
	flags.BoolVar(&request.NewModel, "new-model", false, "carry a run from another release over to this one's model")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	flags.BoolVar(&noWait, "no-wait", false, "return once the amendment is saved")
	return cmd
}

// amendedFiles names what an operator gives to amend.
type amendedFiles struct {
	plan              string
	population, added []string
}

func (a *app) amend(cmd *cobra.Command, request service.AmendRequest, files amendedFiles, noWait bool) error {
	p, document, err := readOptionalPlan(files.plan)
	if err != nil {
		return err
	}
	request.Plan = document
	var resolvers *population.Population
	if len(files.population) > 0 {
		if resolvers, err = a.readPopulation(cmd.Context(), files.population, nil); err != nil {
			return err
		}
	}
	return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
		if len(files.added) > 0 {
			if resolvers, request.Inputs, err = a.enlarged(ctx, svc, request.Run, files.added); err != nil {
				return err
			}
		}
		if resolvers != nil {
			if request.Population, err = a.uploadFor(ctx, svc, request.Run, p, resolvers); err != nil {
				return err
			}
		}
		run, err := service.Resending(ctx, svc, resolvers, func() (journal.Run, error) {
			return svc.Amend(ctx, request)
		})
		if err != nil {
			return err
		}
		a.notef("The amendment is saved.")
		return a.reportIfReady(ctx, svc, run, noWait)
	})
}

// enlarged returns a run's population combined with more files, and the inputs from which it took that.
func (a *app) enlarged(
	ctx context.Context, svc service.Service, name string, files []string,
) (*population.Population, *journal.Inputs, error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	inputs := run.Inputs
	inputs.Model = jobs.Model // A population reads the same under every model.
	job, err := jobs.Load(ctx, svc, inputs)
	if err != nil {
		return nil, nil, err
	}
	var sources []population.Source
	for _, file := range files {
		sources = append(sources, population.Source{Name: file})
	}
	combined, err := limited(ctx, a, "reading the population", func(ctx context.Context) (*population.Population, error) {
		return job.Roster().Extend(ctx, sources...)
	})
	return combined, &run.Inputs, err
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
func (a *app) uploadFor(
	ctx context.Context, svc service.Service, name string, p *plan.Plan, resolvers *population.Population,
) (service.Document, error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return nil, err
	}
	if p == nil {
		if p, err = jobs.Plan(ctx, svc, run.Plan); err != nil {
			return nil, err
		}
	}
	check := func(context.Context) (any, error) { return nil, resolvers.Check(p) }
	if _, err := limited(ctx, a, "checking the population", check); err != nil {
		return nil, err
	}
	return service.Upload(ctx, svc, resolvers)
}

// reportIfReady prints the report after a write that has succeeded whether or not the report arrives.
func (a *app) reportIfReady(ctx context.Context, svc service.Service, run journal.Run, noWait bool) (err error) {
	if !noWait {
		run, err = a.awaitSaved(ctx, svc, run, patience(ctx))
	}
	if errors.Is(err, service.ErrStalled) {
		a.notef("But %v.", err)
	} else if err != nil {
		return err
	}
	_, err = a.printReport(ctx, svc, run, "")
	return err
}
