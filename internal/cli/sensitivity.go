package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/sensitivity"
	"halvard.example/rollcall/internal/study/sweep"
)

const (
	effectsShown = 12
	// tornadoColumns is the width of the terminal's chart.
	tornadoColumns = 21
)

func (a *app) sensitivityCommand() *cobra.Command {
	var query sensitivity.Query
	cmd := &cobra.Command{
		Use:   "sensitivity RUN",
		Short: "Find which assumptions a run's decision rests on",
		Long: `Make each share, rate and delay of the generated groups smaller and larger, and rank them by what
that does to the users failing in the worst minute. It looks for the value at which the decision
changes, and tries other seeds to tell an effect from chance. If owners have promised fixes, it also
varies how many owners comply, and for how many of their resolvers.

A share is scaled by its odds, so 3% becomes 1.52% and 5.83%. A range is scaled by its width.
At --timeout or an interrupt it shows the assumptions that it has tried.`,
		Example: `  rollcall sensitivity first
  rollcall sensitivity first --factor 1.25 --seeds 10`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			find := func(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (*sensitivity.Result, error) {
				return sensitivity.Find(ctx, scratch, run, query)
			}
			return study(a, cmd, sensitivity.Study, args[0], find, func(result *sensitivity.Result) error {
				return a.print(result, func(s *screen) {
					drawSensitivity(s, result)
					a.suggest(s, try("with the chart", "report", result.Run, "--html", "record.html"))
				})
			})
		},
	}
	cmd.Flags().Var(parsed(&query.Factor, parseFactor).or("2"), "factor",
		"divide and multiply each value by this `NUMBER`")
	cmd.Flags().Var(parsed(&query.Seeds, parseSeedCount).or("5"), "seeds", "try `N` seeds, the run's own included")
	return cmd
}

func parseFactor(text string) (float64, error) {
	if factor, err := strconv.ParseFloat(text, 64); err == nil && factor > 1 && factor <= 100 {
		return factor, nil
	}
	return 0, errors.New("use a number above 1, up to 100")
}

func parseSeedCount(text string) (int, error) {
	if n, err := parseNatural[int](text); err == nil && n >= 2 && n <= 100 {
		return n, nil
	}
	return 0, errors.New("use a number from 2 to 100")
}

func drawSensitivity(s *screen, result *sensitivity.Result) {
	title := "Run " + result.Run
	if result.From != "" {
		title += ", from " + result.From + " on"
	}
	s.line(strong(title), ": ", decisionCell(result.Decision),
		fmt.Sprintf(", with %s (%s) failing in its worst minute",
			display.Plural(result.WorstUsers, "user"), display.Percent(result.WorstUsers, result.Users)))
	s.textf("%s", result.OnChance())
	drawPremises(s, slices.Concat(result.Scope, result.Premises()))
	for _, e := range display.First(result.Effects, effectsShown) {
		verdict := faint(e.Verdict())
		if e.Turn != nil {
			verdict = warning(e.Verdict())
		}
		s.line()
		s.line(strong(e.Label()), " = ", e.Value, ": ", verdict)
		for _, p := range []sensitivity.Point{e.Down, e.Up} {
			s.line(fmt.Sprintf("  %s %13s at %s",
				tornadoBar(result, p.WorstUsers), display.Count(p.WorstUsers), p.Value))
		}
	}
	if rest := len(result.Effects) - effectsShown; rest > 0 || result.OnTheRest() != "" {
		s.line()
		if rest > 0 {
			s.textf("--json lists %s with smaller effects.", display.Plural(rest, "more assumption"))
		}
		if text := result.OnTheRest(); text != "" {
			s.textf("%s", text)
		}
	}
}

// tornadoBar reaches from the run's own worst minute, in the middle, to another.
func tornadoBar(result *sensitivity.Result, users int64) string {
	lowest, highest := result.Span()
	reach := float64(max(highest-result.WorstUsers, result.WorstUsers-lowest, 1))
	length := func(change int64) int { return int(tornadoColumns*float64(max(change, 0))/reach + 0.5) }
	return fmt.Sprintf("%*s|%-*s", tornadoColumns, strings.Repeat("█", length(result.WorstUsers-users)),
		tornadoColumns, strings.Repeat("█", length(users-result.WorstUsers)))
}
