package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/lab"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
)

// mostLabCases bounds --count. A case takes a second or two.
const mostLabCases = 10_000

type labFlags struct {
	populations, resolvers, software, scenarios []string
	run, programs, keys, keep                   string
	count                                       int
	seed                                        uint64
	options                                     lab.Options
}

func (a *app) labCommand() *cobra.Command {
	var f labFlags
	cmd := &cobra.Command{
		Use:   "lab [PLAN]",
		Short: "Run real resolvers through a rollover, beside the model",
		Long: `Serves a plan's root with throwaway keys, runs real resolvers against it on a stepped clock,
and prints what the model said beside what they did. The resolvers run in a network namespace
that has only loopback.

With no plan and no run, it generates hard scenarios of its own.`,
		Example: `  rollcall lab --software unbound,bind --count 50 --seed 7
  rollcall lab plan.yaml --population population.yaml
  rollcall lab --run first --resolver enterprise-17`,
		Args: arguments("[PLAN]"),
		RunE: func(cmd *cobra.Command, args []string) error { return a.runLab(cmd, args, &f) },
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.populations, "population", nil,
		"take resolvers from this `FILE` through PLAN; may be repeated")
	flags.StringVar(&f.run, "run", "", "take resolvers from this finished `RUN`")
	flags.StringArrayVar(&f.resolvers, "resolver", nil,
		"try the resolver with this `ID`; may be repeated (default: a varied sample)")
	flags.StringSliceVar(&f.software, "software", rig.Programs(), "generate scenarios for these `PROGRAMS`")
	flags.StringSliceVar(&f.scenarios, "scenario", nil, "generate only these `NAMES`, such as knot-17")
	flags.IntVar(&f.count, "count", 10, "scenarios for each program, or resolvers in the sample")
	flags.Uint64Var(&f.seed, "seed", 1, "seed of the scenarios, or of the population")
	flags.StringVar(&f.programs, "programs", "",
		"use the packages unpacked in `DIR`, not installed ones (default $ROLLCALL_LAB_PROGRAMS)")
	flags.IntVar(&f.options.Parallel, "parallel", 0, "resolvers to try at once (default: one for each core)")
	flags.StringVar(&f.keep, "keep", "", "save each resolver's log, and a scenario's files, in `DIR`")
	writesFolder(cmd, "keep")
	cmd.PersistentFlags().StringVar(&f.keys, "keys", "",
		"keep the throwaway keys in `DIR` (default: in your cache folder)")
	for _, generating := range []string{"software", "scenario"} {
		for _, choosing := range []string{"population", "run", "resolver"} {
			cmd.MarkFlagsMutuallyExclusive(generating, choosing)
		}
	}
	cmd.MarkFlagsMutuallyExclusive("run", "population")
	cmd.MarkFlagsMutuallyExclusive("run", "seed")
	cmd.AddCommand(a.labDeviceCommand(&f), lasting(a.labServeCommand(&f)), a.labStormCommand(&f))
	return cmd
}

func (f *labFlags) unpacked() string { return cmp.Or(f.programs, os.Getenv("ROLLCALL_LAB_PROGRAMS")) }

func (f *labFlags) keyring() (zone.Keyring, error) {
	if f.keys == "" {
		return zone.UserKeyring()
	}
	return zone.Keyring(f.keys), nil
}

func (a *app) runLab(cmd *cobra.Command, args []string, f *labFlags) error {
	cases, err := a.labCases(cmd, args, f)
	if err != nil {
		return err
	}
	keyring, err := f.keyring()
	if err != nil {
		return err
	}
	f.options.Parallel = cmp.Or(f.options.Parallel, runtime.GOMAXPROCS(0))
	a.allow(tidyGrace)
	bench, err := rig.New(cmd.Context(), f.unpacked(), keyring)
	if err != nil {
		return err
	}
	a.notef("Trying %s for real.", display.Plural(len(cases), "resolver"))
	var done atomic.Int64
	f.options.Done = func() {
		if n := int(done.Add(1)); n%max(len(cases)/10, 5) == 0 {
			a.notef("Tried %d of %d.", n, len(cases))
		}
	}
	var report *lab.Report
	run := func(keep string) (err error) {
		f.options.Keep = keep
		report, err = lab.Run(cmd.Context(), bench, cases, f.options)
		return err
	}
	if f.keep == "" {
		err = run("")
	} else {
		err = a.output.Folder(f.keep, run)
	}
	if err != nil {
		return err
	}
	generated := f.run == "" && len(args) == 0 && len(f.scenarios) == 0
	return a.print(report, func(s *screen) { drawLab(s, report, !generated) })
}

func (a *app) labCases(cmd *cobra.Command, args []string, f *labFlags) (cases []lab.Case, err error) {
	switch {
	case f.count < 1 || f.count > mostLabCases:
		return nil, fault.BadInputf("--count is %d", f.count).WithFix("use 1 to %d", mostLabCases)
	case (len(args) > 0) != (len(f.populations) > 0):
		return nil, fault.BadInputf("a plan and --population go together").
			WithFix("give both, or --run for a finished rehearsal, or neither for generated scenarios")
	case len(args) > 0:
		return f.casesOfPlan(args[0])
	case f.run != "":
		err = a.withService(cmd, func(ctx context.Context, svc service.Service) error {
			cases, err = f.casesOfRun(ctx, svc)
			return err
		})
		return cases, err
	case len(f.resolvers) > 0:
		return nil, fault.BadInputf("--resolver needs somewhere to look").
			WithFix("add --run, or a plan and --population")
	}
	return f.generatedCases(cmd.Context())
}

func (f *labFlags) casesOfPlan(path string) ([]lab.Case, error) {
	p, err := plan.Read(path)
	if err != nil {
		return nil, err
	}
	resolvers, err := population.Read(f.populations...)
	if err != nil {
		return nil, err
	}
	rehearsal, err := lab.NewRehearsal(p, resolvers, f.seed)
	if err != nil {
		return nil, err
	}
	return f.choose(rehearsal)
}

func (f *labFlags) casesOfRun(ctx context.Context, svc service.Service) ([]lab.Case, error) {
	state, err := svc.Run(ctx, f.run)
	if err != nil {
		return nil, err
	}
	run, err := records.Open(ctx, svc, state)
	if err != nil {
		return nil, err
	}
	rehearsal := &lab.Rehearsal{Timeline: run.Job.Timeline(), Roster: run.Job.Roster()}
	for number, step := range run.Steps() {
		if !run.Sealed(number) {
			return nil, fault.Refusedf("the report for %s is not complete yet", step).
				WithFix("wait for it, then ask again")
		}
		phases, err := run.Fetch(ctx, []int{number})
		if err != nil {
			return nil, err
		}
		rehearsal.Sealed = append(rehearsal.Sealed, phases[0].Records)
	}
	return f.choose(rehearsal)
}

func (f *labFlags) choose(rehearsal *lab.Rehearsal) ([]lab.Case, error) {
	if len(f.resolvers) == 0 {
		return rehearsal.Sample(f.count)
	}
	cases := make([]lab.Case, len(f.resolvers))
	for i, id := range f.resolvers {
		var err error
		cases[i], err = rehearsal.Case(id)
		if err != nil {
			return nil, err
		}
	}
	return cases, nil
}

func (f *labFlags) generatedCases(ctx context.Context) ([]lab.Case, error) {
	names := f.scenarios
	if len(names) == 0 {
		for _, software := range f.software {
			for number := range f.count {
				names = append(names, fmt.Sprintf("%s-%d", software, number+1))
			}
		}
	}
	cases, release := make([]lab.Case, len(names)), rig.FindRelease(f.unpacked())
	err := parallel.Each(ctx, len(names), func(i int) (err error) {
		software, digits, _ := strings.Cut(strings.ToLower(names[i]), "-")
		if !slices.Contains(rig.Programs(), software) {
			return input.Unknown("program", software, rig.Programs())
		}
		number, err := strconv.Atoi(digits)
		if err != nil {
			return fault.BadInputf("%s is not a scenario's name", input.Quote(names[i])).
				WithFix("write it like knot-17")
		}
		cases[i], err = lab.Generate(f.seed, release, software, number).Case()
		return err
	})
	return cases, err
}
