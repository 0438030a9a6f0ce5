package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const populationHelp = "groups (YAML) or an inventory (CSV, JSON Lines); repeat to combine each `FILE`"

func (a *app) rehearseCommand() *cobra.Command {
	var populationFiles []string
	var request service.RehearseRequest
	cmd := &cobra.Command{
		Use:   "rehearse PLAN --population FILE --seed N",
		Short: "Take a population through a plan, and report who fails",
		Long: `Take a population through a plan: save each step, wait for each report, and print them.

The same name and inputs resume a run, and other inputs under that name are refused.
It exits 3 only if the plan has limits and some phase, or with --actual its forecast, is not a go.`,
		Example: `  rollcall rehearse plan.yaml --population population.yaml --seed 1 --name first
  rollcall rehearse plan.yaml --population population.yaml --seed 1 --name early --through publish
  rollcall rehearse plan.yaml --population population.yaml --seed 1 --name real --actual
  rollcall rehearse plan.yaml --population population.yaml --seeds 1..5`,
		Args: arguments("PLAN"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.rehearse(cmd, args[0], populationFiles, request)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&populationFiles, "population", nil, populationHelp)
	flags.Var(parsed(&request.Seed, parseNatural[uint64]).or("1"), "seed", "the same `N` gives the same verdicts")
	// Several seeds keep a go from being luck; how often they change a decision was not measured. They are off because
	// each is a further rehearsal, after every amendment too. Turn them on for a real rollover, or a thin margin. See
	// journal/several-seeds.md.
	flags.Var(parsed(&request.Seeds, sweep.ParseSeeds), "seeds", "decide by the worst of these `SEEDS`, such as 1..5")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	flags.StringVar(&request.Run, "name", "", "name the `RUN` (default: after the plan)")
	flags.StringVar(&request.Through, "through", "", "stop after the phase of this `STEP`, or baseline")
	flags.BoolVar(&request.Actual, "actual", false, "start the record of a real rollover, which advances only by step")
	flags.IntVar(&request.Approvals, "approvals", 0,
		"with --actual, have `N` other operators approve each irreversible step")
	// This gives a verdict to those that are else load-not-played. It is off because months of overload can take hours,
	// and it cannot make a go. Turn it on to learn the whole harm of a plan that fails. See journal/play-budget.md.
	flags.BoolVar(&request.PlayAll, "play-all", false, "simulate every query to the plan's end, however slow")
	flags.StringVar(&request.Note, "note", "", "keep this `TEXT` in the journal")
	require(cmd, "population")
	return cmd
}

func (a *app) rehearse(
	cmd *cobra.Command, planFile string, populationFiles []string, request service.RehearseRequest,
) error {
	if err := cmp.Or(checkOptionalName(request.Run), journal.CheckNote(request.Note)); err != nil {
		return err
	}
	p, resolvers, err := readInputs(planFile, populationFiles)
	if err != nil {
		return err
	}
	if err := p.CheckPhase(request.Through); err != nil {
		return err
	}
	request.Plan, err = json.Marshal(p)
	if err != nil {
		return err
	}
	if rules, err := check.Plan(p); err == nil && !rules.OK {
		a.notef("The plan breaks %s. It is rehearsed all the same; for details, run: rollcall check %s",
			display.Plural(rules.Count(check.Error), "rule"), display.Argument(planFile))
	}
	return a.withNewService(cmd, func(ctx context.Context, svc service.Service) error {
		request.Population, err = service.Upload(ctx, svc, resolvers)
		if err != nil {
			return err
		}
		run, err := service.Resending(ctx, svc, resolvers, func() (journal.Run, error) {
			return register(ctx, svc, request, p.Name)
		})
		if err != nil {
			return err
		}
		return a.finishRehearsal(ctx, svc, run)
	})
}

// finishRehearsal waits for a run to reach its target, prints its report and holds it to the plan's limits.
func (a *app) finishRehearsal(ctx context.Context, svc service.Service, run journal.Run) error {
	run, result, err := a.awaitReport(ctx, svc, run)
	if err != nil {
		return err
	}
	return checkDecisions("the plan's limit is not met", run, slices.Concat(result.Phases, result.Forecast))
}

// readInputs reads a plan and a population and checks them against each other, so that bad input saves nothing.
func readInputs(planFile string, populationFiles []string) (*plan.Plan, *population.Population, error) {
	p, err := plan.Read(planFile)
	if err != nil {
		return nil, nil, err
	}
	resolvers, err := population.ReadFor(p, populationFiles...)
	return p, resolvers, err
}

func checkOptionalName(run string) error {
	if run == "" {
		return nil
	}
	return journal.CheckName(run)
}

// register starts or resumes a run. An operator who gave no name, moved a date and asked
// again finds the plan's name taken, and gets one that is derived from the inputs and the model.
func register(
	ctx context.Context, svc service.Service, request service.RehearseRequest, planName string,
) (journal.Run, error) {
	run, err := svc.Rehearse(ctx, request)
	if request.Run != "" || request.Actual || fault.KindOf(err) != fault.Refused {
		return run, err
	}
	text := fmt.Append(nil, jobs.Model, request.Seed, string(request.Plan), string(request.Population))
	for _, seed := range request.Seeds {
		text = fmt.Append(text, " ", seed)
	}
	if request.PlayAll {
		text = append(text, " play-all"...)
	}
	inputs := sha256.Sum256(text)
	request.Run = fmt.Sprintf("%s-%x", planName, inputs[:4])
	return svc.Rehearse(ctx, request)
}

// checkDecisions returns a refusal if any phase is not a go against the plan's limits, on any seed.
func checkDecisions(complaint string, run journal.Run, phases []report.Phase) error {
	var breaches []string
	for _, phase := range phases {
		decision := phase.Decision
		if i, ok := run.Find(phase.Step); ok && len(run.Seeds) > 0 {
			decision = decision.Worse(cmp.Or(run.DecisionOf(i), report.Undecided))
		}
		if phase.Limit != nil && decision != report.Go {
			breaches = append(breaches, fmt.Sprintf("%s is %s", phase.Step, decision))
		}
	}
	if len(breaches) == 0 {
		return nil
	}
	return fault.Refusedf("%s: %s", complaint, strings.Join(breaches, ", "))
}
