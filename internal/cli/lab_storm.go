package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/lab/storm"
	"halvard.example/rollcall/internal/service"
)

func (a *app) labStormCommand(f *labFlags) *cobra.Command {
	var options storm.Options
	cmd := &cobra.Command{
		Use:   "storm [PLAN]",
		Short: "Replay a rehearsal's busiest seconds against a real server",
		Long: `Starts NSD on 127.0.0.1 with the key set of a rehearsal's worst storm, and measures its UDP and
TCP capacity. It rehearses again with that capacity at the stormy site, replays the busiest
seconds as real queries, and prints the model's prediction beside what happened.`,
		Example: `  rollcall lab storm plan.yaml --population population.yaml
  rollcall lab storm --run first --phase revoke --site islands --processes 4`,
		Args: arguments("[PLAN]"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := f.prepareStorm(args, &options); err != nil {
				return err
			}
			if len(args) > 0 {
				inputs, err := stormOfPlan(f, args[0])
				if err != nil {
					return err
				}
				return a.runStorm(cmd.Context(), inputs, options)
			}
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				inputs, err := stormOfRun(ctx, svc, f.run)
				if err != nil {
					return err
				}
				return a.runStorm(ctx, inputs, options)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.populations, "population", nil, "rehearse this `FILE` through PLAN; may be repeated")
	flags.Uint64Var(&f.seed, "seed", 1, "seed of the population")
	flags.StringVar(&f.run, "run", "", "take the plan, population and seed of this `RUN`")
	flags.StringVar(&options.Phase, "phase", "", "take the storm in the phase of this `STEP` (default: the worst)")
	flags.StringVar(&options.Site, "site", "", "take the storm at this `SITE` (default: the worst)")
	flags.IntVar(&options.Seconds, "seconds", 15, "replay at most this many seconds")
	flags.IntVar(&options.Processes, "processes", 1, "let NSD answer with this many processes")
	flags.StringVar(&f.programs, "programs", "",
		"use the NSD unpacked in `DIR`, not an installed one (default $ROLLCALL_LAB_PROGRAMS)")
	cmd.MarkFlagsMutuallyExclusive("run", "population")
	cmd.MarkFlagsMutuallyExclusive("run", "seed")
	return cmd
}

// prepareStorm checks the flags, and finds the program and the keys before any time is spent.
func (f *labFlags) prepareStorm(args []string, options *storm.Options) (err error) {
	switch {
	case (len(args) > 0) != (len(f.populations) > 0) || len(args) == 0 && f.run == "":
		return fault.BadInputf("the storm needs a rehearsal").WithFix("give a plan and --population, or --run")
	case options.Seconds < 1 || options.Seconds > storm.MaxSeconds:
		return fault.BadInputf("--seconds is %d", options.Seconds).WithFix("use 1 to %d", storm.MaxSeconds)
	case options.Processes < 1 || options.Processes > storm.MaxProcesses:
		return fault.BadInputf("--processes is %d", options.Processes).WithFix("use 1 to %d", storm.MaxProcesses)
	}
	options.Program, err = storm.FindProgram(f.unpacked())
	if err != nil {
		return err
	}
	options.Keyring, err = f.keyring()
	return err
}

func stormOfPlan(f *labFlags, path string) (storm.Inputs, error) {
	p, resolvers, err := readInputs(path, f.populations)
	if err != nil {
		return storm.Inputs{}, err
	}
	return storm.Inputs{Plan: p, Manifest: resolvers.Manifest, Chunks: resolvers.Chunks, Seed: f.seed}, nil
}

func stormOfRun(ctx context.Context, svc service.Service, name string) (inputs storm.Inputs, err error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return inputs, err
	}
	inputs.Chunks, inputs.Seed = jobs.Chunks(ctx, svc), run.Seed
	inputs.Plan, err = jobs.Plan(ctx, svc, run.Plan)
	if err != nil {
		return inputs, err
	}
	inputs.Manifest, err = jobs.Manifest(ctx, svc, run.Population)
	return inputs, err
}

func (a *app) runStorm(ctx context.Context, inputs storm.Inputs, options storm.Options) error {
	a.notef("Measuring NSD on 127.0.0.1, then replaying up to %s.", display.Plural(options.Seconds, "second"))
	a.allow(tidyGrace)
	result, err := storm.Run(ctx, inputs, options)
	if err != nil {
		return err
	}
	return a.print(result, func(s *screen) {
		s.line(strong("The storm at "+result.Site+" in "+result.Phase),
			": from ", display.Time(result.From), ", with a key set of ", result.ResponseBytes, " bytes")
		drawCapacity(s, result)
		drawPredictions(s, result)
		drawReplay(s, result)
	})
}

func drawCapacity(s *screen, r *storm.Result) {
	s.heading(fmt.Sprintf("Capacity of NSD on this machine, with --processes %d", r.Processes))
	row := func(transport string, c storm.Capacity) []any {
		limit := good("the server")
		if c.GeneratorLimited {
			limit = warning("the load generator, so the server can do more")
		}
		return []any{transport, c.PerSecond, wholePercent(c.ServerBusy), limit}
	}
	s.table([]string{
		"over", ">answers a second", ">server busy", "the limit was",
	}, [][]any{row("UDP", r.UDP), row("TCP", r.TCP)})
}

func drawPredictions(s *screen, r *storm.Result) {
	s.heading("The model's prediction for the whole phase")
	row := func(label string, p storm.Prediction) []any {
		return []any{
			label, capacityCell(p.UDPPerSecond), capacityCell(p.TCPPerSecond),
			alarming(p.Dropped, bad), alarming(p.Overloaded, bad),
		}
	}
	s.table([]string{"capacity", ">UDP", ">TCP", ">dropped here", ">failing by overload, at all sites"},
		[][]any{row("as planned", r.AsPlanned), row("as measured", r.AsMeasured)})
}

func drawReplay(s *screen, r *storm.Result) {
	s.heading("The replay: attempts, the answers that the model predicts, and what really happened")
	row := func(label any, second storm.Second) []any {
		udp, tcp := second.UDP, second.TCP
		return []any{label, udp.Attempts, udp.Predicted, udp.Sent, udp.Answered,
			tcp.Attempts, tcp.Predicted, tcp.Sent, tcp.Answered,
			wholePercent(second.ServerBusy)}
	}
	var rows [][]any
	for i, second := range r.Seconds {
		rows = append(rows, row(i+1, second))
	}
	total := r.Total()
	s.table([]string{
		">second", ">UDP", ">model", ">sent", ">answered", ">TCP", ">model", ">sent", ">answered", ">busy",
	},
		append(rows, row("all", total)))
	s.line()
	s.textf("  %s UDP answers were truncated, and sent their client to TCP.", display.Count(total.Truncated))
	if r.GeneratorLimited {
		s.textf("  The load generator was a limit, so the replay was not the whole storm. "+
			"It left %s unsent. Try an idle machine with more cores, or a smaller --site.",
			display.Plural(total.UDP.Unsent+total.TCP.Unsent, "attempt"))
	}
}

func wholePercent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
