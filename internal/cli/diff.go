package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// transitionsShown is how many kinds of change the terminal shows for each phase.
const transitionsShown = 4

func (a *app) diffCommand() *cobra.Command {
	query := analysis.DiffQuery{Examples: 3}
	var out tableOutput
	var seed string
	cmd := &cobra.Command{
		Use:   "diff RUN RUN",
		Short: "Show who changed verdict between two runs",
		Long: `Show who changed verdict from the first run to the second, and who was added or retired.

Resolvers are paired by id, and phases by step. Use the same seed in both runs: every resolver
then keeps its restarts and outages, and each change is the effect of the inputs.`,
		Example: `  rollcall diff first later
  rollcall diff first later --phase switch --output changes.csv`,
		Args:              arguments("RUN", "RUN"),
		ValidArgsFunction: a.completeRuns(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				before, after, err := a.openPair(ctx, svc, args, seed)
				if err != nil {
					return err
				}
				return a.diff(ctx, before, after, query, out)
			})
		},
	}
	cmd.Flags().StringVar(&query.Phase, "phase", "", "compare only the phase of this `STEP`")
	cmd.Flags().BoolVar(&query.AtEnd, "at-end", false,
		"compare who is failing at each phase's end, and ignore interruptions")
	cmd.Flags().BoolVar(&query.ByTime, "by-time", false,
		"also count those that fail in both runs, for more or less time")
	seedFlag(cmd, &seed, "the worst that both have")
	out.addFlags(cmd)
	return cmd
}

func (a *app) openPair(
	ctx context.Context, svc service.Service, names []string, seed string,
) (before, after *records.Run, err error) {
	first, err := a.currentRun(ctx, svc, names[0])
	if err != nil {
		return nil, nil, err
	}
	second, err := a.currentRun(ctx, svc, names[1])
	if err != nil {
		return nil, nil, err
	}
	before, after, err = records.OpenPair(ctx, svc, first, second, seed)
	if err != nil {
		return nil, nil, err
	}
	return before, after, cmp.Or(a.noteSeed(ctx, svc, first, before.Seed), a.noteSeed(ctx, svc, second, after.Seed))
}

func (a *app) diff(ctx context.Context, before, after *records.Run, query analysis.DiffQuery, out tableOutput) error {
	if _, err := after.SelectWithForecast(query.Phase); err != nil {
		return err
	}
	var diff *analysis.Diff
	list := func(w io.Writer, format export.Format) (err error) {
		query.List = export.NewWriter[analysis.Change](w, format)
		diff, err = analysis.Compare(ctx, before, after, query)
		if err != nil {
			return err
		}
		return query.List.Close()
	}
	var err error
	switch {
	case out.wanted():
		err = a.writeTable(out, list)
	case a.json:
		return a.streamJSON("changes", list, &diff)
	default:
		diff, err = analysis.Compare(ctx, before, after, query)
	}
	if err != nil {
		return err
	}
	if out.replacesView() {
		if uncompared := diff.Uncompared(); len(uncompared) > 0 {
			a.notef("The changes are not fully known for %s.", strings.Join(uncompared, ", "))
		}
		return nil
	}
	return a.print(diff, func(s *screen) {
		drawDiff(s, diff, before.Seed != after.Seed)
		if slices.ContainsFunc(diff.Phases, becomesGo) {
			drawPremises(s, after.Premises())
		}
		next, withSeeds := afterDiff(diff, query), before.Whole
		if len(after.Whole.Seeds) > 0 {
			withSeeds = after.Whole
		}
		if before.Seed == after.Seed {
			next = keepingSeed(withSeeds, after.Seed, next)
		}
		a.suggest(s, next...)
	})
}

func becomesGo(p *analysis.PhaseDiff) bool {
	return p.DecisionAfter == report.Go && p.DecisionBefore != report.Go
}

// streamJSON prints one object: first a list that may not fit in memory, and then the fields of rest.
func (a *app) streamJSON(name string, list func(io.Writer, export.Format) error, rest any) error {
	return a.writeTable(tableOutput{}, func(w io.Writer, format export.Format) error {
		w = &prefixWriter{w, fmt.Appendf(nil, "{%q: ", name)}
		if err := list(w, format); err != nil {
			return err
		}
		fields, err := json.MarshalIndent(rest, "", "  ")
		if err == nil {
			_, err = fmt.Fprintf(w, ",%s\n", fields[1:])
		}
		return err
	})
}

func describeTally(t analysis.Tally) string {
	return display.Plural(t.Resolvers, "resolver") + " with " + display.Plural(t.Users, "user")
}

func drawDiff(s *screen, diff *analysis.Diff, otherSeed bool) {
	s.line(strong(fmt.Sprintf("From %s to %s", diff.Before, diff.After)))
	if diff.Added.Resolvers+diff.Retired.Resolvers > 0 {
		s.textf("Added: %s. Retired: %s.", describeTally(diff.Added), describeTally(diff.Retired))
	}
	if otherSeed {
		s.textf("The seeds differ, so some changes are chance.")
	}
	if len(diff.Skipped) > 0 {
		s.textf("Not complete in both runs, and so not compared: %s.", strings.Join(diff.Skipped, ", "))
	}
	if len(diff.Unplayed) > 0 {
		s.textf("Not played to the end in both runs, and so not fully compared: %s.", strings.Join(diff.Unplayed, ", "))
	}
	var rows [][]any
	changes := 0
	for _, p := range diff.Phases {
		step := p.Step
		if p.Forecast {
			step += " (forecast)"
		}
		if p.OnOtherSeeds {
			s.textf("The decisions on %s, %s and %s, differ only by seeds that the runs do not share.",
				step, p.DecisionBefore, p.DecisionAfter)
		} else if p.DecisionBefore != p.DecisionAfter {
			s.line("The decision on "+step+" changes from ", decisionCell(p.DecisionBefore),
				" to ", decisionCell(p.DecisionAfter), ".")
		}
		changes += len(p.Transitions)
		rows = append(rows, []any{step, alarming(p.Repaired.Resolvers, good), p.Repaired.Users,
			alarming(p.Broken.Resolvers, bad), p.Broken.Users, p.Changed.Resolvers})
	}
	if changes == 0 && len(diff.Uncompared()) > 0 {
		s.textf("No change of verdict was found, but it is not known for %s.", strings.Join(diff.Uncompared(), ", "))
		return
	}
	if changes == 0 {
		s.textf("Nobody changed verdict in %s compared.", display.Plural(len(diff.Phases), "phase"))
		return
	}
	s.line()
	s.table([]string{"phase", ">repaired", ">their users", ">broken", ">their users", ">to or from unknown"}, rows)
	s.heading("What changed")
	drawTransitions(s, diff.Phases...)
}

func drawTransitions(s *screen, phases ...*analysis.PhaseDiff) {
	standing := func(verdict, cause string) string {
		if cause == "" {
			return verdict
		}
		return verdict + ": " + cause
	}
	var rows [][]any
	for _, p := range phases {
		step := p.Step
		for _, t := range display.First(p.Transitions, transitionsShown) {
			rows = append(rows, []any{
				step, standing(t.Before, t.BeforeCause), standing(t.After, t.AfterCause), t.Resolvers, t.Users,
			})
			step = ""
		}
		if rest := len(p.Transitions) - transitionsShown; rest > 0 {
			rows = append(rows, []any{"", faint("and " + display.Plural(rest, "smaller change")), "", "", ""})
		}
	}
	s.table([]string{"phase", "before", "after", ">resolvers", ">users"}, rows)
}

func afterDiff(diff *analysis.Diff, query analysis.DiffQuery) []suggestion {
	var largest *analysis.Change
	for _, phase := range diff.Phases {
		if len(phase.Examples) > 0 && (largest == nil || phase.Examples[0].Users > largest.Users) {
			largest = &phase.Examples[0]
		}
	}
	var next []suggestion
	if largest != nil {
		next = append(next, try("the largest change, before", "explain", diff.Before, largest.ID),
			try("and after", "explain", diff.After, largest.ID))
	}
	if largest != nil && !query.AtEnd {
		next = append(next, try("without brief interruptions", "diff", diff.Before, diff.After, "--at-end"))
	}
	if query.List == nil && (largest != nil || diff.Added.Resolvers+diff.Retired.Resolvers > 0) {
		list := try("every resolver", "diff", diff.Before, diff.After, "--output", "changes.csv")
		if query.AtEnd {
			list.words = append(list.words, "--at-end")
		}
		if query.ByTime {
			list.words = append(list.words, "--by-time")
		}
		next = append(next, list)
	}
	return next
}
