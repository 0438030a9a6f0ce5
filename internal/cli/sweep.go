package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
)

type sweepOptions struct {
	planFile        string
	populationFiles []string
	request         sweep.Request
	runner          sweep.Runner
	out             tableOutput
	draws           int

	goal        sweep.Goal
	name, write string
}

func (a *app) sweepCommand() *cobra.Command {
	var o sweepOptions
	cmd := &cobra.Command{
		Use:   "sweep PLAN --population FILE",
		Short: "Rehearse many variants and seeds of a plan, or find its earliest schedule",
		Long: `Rehearse every combination of the values that --at and --vary list, with every seed, and show
the spread across seeds. With --earliest, search for the earliest date of one step at which every
phase is a go on every seed, and write that plan. With --draws, draw all ranges together that
many times, and say how often the plan is a go.

VALUES are separated by commas, and each may be a range LOW..HIGH/STRIDE. A date with a sign, such
as +30d, is a shift from the planned one. Repeat an interrupted sweep, and it goes on from there.`,
		Example: `  rollcall sweep plan.yaml --population population.yaml --seeds 1..5
  rollcall sweep plan.yaml --population population.yaml --at switch=+0d..+90d/30d --move-later
  rollcall sweep plan.yaml --population population.yaml --vary zone.dnskey_ttl=24h,48h
  rollcall sweep plan.yaml --population population.yaml --vary zone.dnskey_ttl=12h..48h --draws 20
  rollcall sweep plan.yaml --population population.yaml --earliest switch --name best`,
		Args: arguments("PLAN"),
		RunE: func(cmd *cobra.Command, args []string) error {
			o.planFile = args[0]
			if o.goal.Step != "" {
				if cmd.Flags().Changed("draws") {
					return fault.BadInputf("a search has no draws").WithFix("leave out --draws or --earliest")
				}
				o.request.MoveLater = o.request.MoveLater || !cmd.Flags().Changed("move-later")
				return a.search(cmd, &o)
			}
			for _, flag := range []string{"from", "until", "every", "exhaustive", "write", "name"} {
				if cmd.Flags().Changed(flag) {
					return fault.BadInputf("--%s is only for a search", flag).WithFix("add --earliest STEP")
				}
			}
			return a.sweep(cmd, &o)
		},
	}
	o.addFlags(cmd)
	return cmd
}

func (o *sweepOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringArrayVar(&o.populationFiles, "population", nil, populationHelp)
	flags.Var(parsed(&o.runner.Seeds, sweep.ParseSeeds).or("1"), "seeds", "the `SEEDS`, such as 1..5 or 1,7,42")
	flags.AddFlag(&pflag.Flag{Name: "seed", Value: flags.Lookup("seeds").Value, Hidden: true}) // as rehearse spells it
	flags.Var(repeated(&o.request.Dates, sweep.ParseAxis), "at", "try these dates for a step: `STEP=VALUES`")
	flags.Var(repeated(&o.request.Fields, sweep.ParseAxis), "vary", "try these values for a field: `PATH=VALUES`")
	flags.Var(parsed(&o.draws, parseNatural[int]), "draws", "draw all ranges together `N` times, in place of a grid")
	flags.BoolVar(&o.request.MoveLater, "move-later", false,
		"move the later steps and the end along (the default in a search)")
	flags.StringVar(&o.runner.Phase, "phase", "", "show the figures of this `STEP` (default: the worst phase)")
	flags.Var(parsed(&o.runner.InFlight, parseNatural[int]), "parallel",
		"compute at most `N` rehearsals at once (default: as many as the workers have room for)")
	flags.BoolVar(&o.request.Screen, "screen", false, "play a variant's overload only while it could be a go")
	o.out.addFlags(cmd)
	flags.StringVar(&o.goal.Step, "earliest", "", "search for the earliest date of this `STEP`")
	flags.StringVar(&o.goal.From, "from", "", "search from this `TIME` (default: as early as the RFCs allow)")
	flags.StringVar(&o.goal.Until, "until", "", "search up to this `TIME` (default: +730d)")
	flags.Var(parsed(&o.goal.Stride, parseLength).or("1d"), "every", "search dates this `DURATION` apart")
	flags.BoolVar(&o.goal.Exhaustive, "exhaustive", false, "try every date in order, instead of narrowing down")
	flags.StringVar(&o.write, "write", "", "write the plan that is found to this `FILE`")
	flags.StringVar(&o.name, "name", "", "keep its rehearsal as this `RUN`")
	writesFiles(cmd, "write")
	require(cmd, "population")
}

// withRunner connects the options' runner, and shows its progress while use runs.
func (a *app) withRunner(cmd *cobra.Command, o *sweepOptions, use func(context.Context) error) error {
	return a.withNewService(cmd, func(ctx context.Context, svc service.Service) error {
		bar := a.startBar("rehearsing")
		defer bar.stop()
		o.runner.Service = svc
		o.runner.Progress = func(done, asked int) {
			bar.set(float64(done)/float64(asked), fmt.Sprintf("%d of %d rehearsals", done, asked))
		}
		return use(ctx)
	})
}

func (a *app) sweep(cmd *cobra.Command, o *sweepOptions) error {
	base, err := sweep.ReadBase(o.planFile, o.populationFiles)
	if err != nil {
		return err
	}
	if cmd.Flags().Changed("draws") {
		o.request.Draws = &o.draws
	}
	variants, err := o.runner.Prepare(base, o.request)
	if err != nil {
		return err
	}
	var table *sweep.Table
	err = a.withRunner(cmd, o, func(ctx context.Context) (err error) {
		table, err = o.runner.Tabulate(ctx, o.request, variants)
		return err
	})
	if err != nil {
		return err
	}
	outcomes := table.Outcomes
	return a.printSweep(o, outcomes, table, func(s *screen) {
		switch {
		case table.Draws != nil:
			a.drawDraws(s, variants[0].Premise(), *table.Draws, outcomes, &o.runner)
			return
		case len(outcomes) == 1:
			drawSeeds(s, outcomes[0])
		default:
			drawOutcomes(s, outcomes, &o.runner)
		}
		drawScreened(s, outcomes)
		a.suggest(s, append(afterSweep(outcomes), try("when you are done with its runs", "delete", o.runner.Name))...)
	})
}

func (a *app) printSweep(o *sweepOptions, outcomes []*sweep.Outcome, document any, view func(*screen)) error {
	if o.out.replacesView() {
		for _, premise := range sweep.Premises(outcomes...) {
			a.notef("%s", premise)
		}
	}
	return printWithRows(a, o.out, func() []sweep.Row { return sweep.Rows(outcomes) }, document, view)
}

// A searchResult is what a search found, and where the plan was written.
type searchResult struct {
	*sweep.Found
	Sweep    string   `json:"sweep"`
	Seeds    []uint64 `json:"seeds"`
	PlanFile string   `json:"plan_file,omitempty"`
	// Original is a run of the plan as it was given, if the operator has made one.
	Original string `json:"original_run,omitempty"`
}

func (a *app) search(cmd *cobra.Command, o *sweepOptions) error {
	if err := checkOptionalName(o.name); err != nil {
		return err
	}
	base, err := sweep.ReadBase(o.planFile, o.populationFiles)
	if err != nil {
		return err
	}
	search, err := base.NewSearch(o.goal, o.request.Grid)
	if err != nil {
		return err
	}
	if err := search.Plan().CheckPhase(o.runner.Phase); err != nil {
		return err
	}
	o.runner.Name = base.SweepName()
	result := searchResult{Sweep: o.runner.Name, Seeds: o.runner.Seeds}
	err = a.withRunner(cmd, o, func(ctx context.Context) (err error) {
		result.Found, err = search.Run(ctx, &o.runner)
		if err != nil || result.Earliest == nil {
			return err
		}
		return a.keepFound(ctx, o, base, &result)
	})
	if err != nil {
		return err
	}
	if err := a.printSweep(o, result.Tried, result,
		func(s *screen) { a.drawSearch(s, result, &o.runner) }); err != nil {
		return err
	}
	if result.Earliest == nil {
		return fault.Refusedf("none of the dates that were tried for %s stays within the plan's limits", o.goal.Step)
	}
	return nil
}

// keepFound writes the plan that a search found, names its run, and looks for a run to compare it with.
func (a *app) keepFound(ctx context.Context, o *sweepOptions, base *sweep.Base, result *searchResult) error {
	text := result.Variant.File
	result.PlanFile = cmp.Or(o.write, unusedName(o.planFile, *result.Earliest, text))
	if o.write != "" || !exists(result.PlanFile) {
		if err := a.writeBytes(result.PlanFile, text); err != nil {
			return err
		}
	}
	if o.name != "" {
		result.Run = o.name
		if err := o.runner.Keep(ctx, result.Variant, o.name); err != nil {
			return err
		}
	}
	var err error
	result.Original, err = originalRun(ctx, o.runner.Service, result.Run, base.Hash)
	return err
}

// originalRun names the operator's latest run that differs from found only in having the given plan, if there is one.
func originalRun(ctx context.Context, svc service.Service, found, planHash string) (string, error) {
	like, err := svc.Run(ctx, found)
	if err != nil {
		return "", err
	}
	like.Plan = planHash
	runs, err := svc.Runs(ctx)
	for _, run := range slices.Backward(runs) {
		if run.Inputs == like.Inputs && !run.Background && run.Name != found {
			return run.Name, nil
		}
	}
	return "", err
}

// unusedName names a file in the working folder that is new, or that already holds text.
func unusedName(planFile string, date time.Time, text []byte) string {
	stem := strings.TrimSuffix(filepath.Base(planFile), filepath.Ext(planFile)) + "-" + date.Format(time.DateOnly)
	name := stem + ".yaml"
	for n := 2; ; n++ {
		if old, err := os.ReadFile(name); err != nil || bytes.Equal(old, text) {
			return name
		}
		name = fmt.Sprintf("%s-%d.yaml", stem, n)
	}
}
