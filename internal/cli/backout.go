package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/report"
)

func (a *app) backoutCommand() *cobra.Command {
	query := analysis.BackOutQuery{Examples: 3}
	cmd := &cobra.Command{
		Use:   "backout RUN",
		Short: "Show what a back-out would repair, and whom it would break",
		Long: `Show what a back-out from each safe point, or at any moment, would repair, and whom it would break.

It rehearses two plans in place of each irreversible step: one returns to the earlier signers,
and one does nothing. Then it compares how long each resolver fails, up to the plan's end.`,
		Example: `  rollcall backout first
  rollcall backout first --before revoke --after 48h
  rollcall backout first --at 2028-07-13T09:00:00Z`,
		Args:              arguments("RUN"),
		ValidArgsFunction: a.completeRuns(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
				run, err := a.openRecords(ctx, svc, args[0])
				if err != nil {
					return err
				}
				results, err := analysis.BackOuts(ctx, svc, run, query)
				if err != nil {
					return err
				}
				scope, err := service.Scope(ctx, svc, run.AsOrigin(), []uint64{run.Seed})
				if err != nil {
					return err
				}
				document := map[string]any{"run": run.Name, "back_outs": results}
				if scope != nil {
					document["scope"] = scope
				}
				premises := slices.Concat(scope, run.Premises())
				return a.print(document, func(s *screen) { a.drawBackOuts(s, results, premises) })
			})
		},
	}
	cmd.Flags().StringVar(&query.Before, "before", "", "back out only in place of this `STEP`, irreversible or not")
	cmd.Flags().Var(parsed(&query.At, func(text string) (*input.Time, error) {
		at, err := input.ParseTime(text)
		return &at, err
	}), "at", "back out only at this `TIME`, a date or a duration after the plan's start")
	cmd.MarkFlagsMutuallyExclusive("at", "before")
	cmd.Flags().Var(parsed(&query.After, parseLength), "after",
		"follow the back-out only for this `DURATION`, and not to the plan's end")
	return cmd
}

func (a *app) drawBackOuts(s *screen, results []analysis.BackOut, premises []string) {
	if len(results) == 0 {
		s.textf("The run has not come to a safe point. To try a back-out at another moment, name it with --at.")
	}
	var next []suggestion
	for _, b := range results {
		if b.Before == "" {
			s.heading("Backing out on " + display.Time(b.At))
		} else {
			s.heading("Backing out instead of " + b.Before + ", on " + display.Time(b.At))
		}
		if b.Impossible != "" {
			s.textf("  %s", b.Obstacle())
			continue
		}
		if len(b.Unsaved) > 0 {
			s.textf("  Taken as planned, although not saved: %s. If a step has slipped, move it with `rollcall amend`.",
				strings.Join(b.Unsaved, ", "))
		}
		if !b.PlayedUntil.IsZero() {
			s.textf("  %s Each count below is therefore only what is certain.", report.PlayEnded(b.PlayedUntil))
		}
		s.textf("  Signing with %s again, against doing nothing, up to %s:",
			strings.Join(b.Signers, " and "), display.Time(b.MeasuredAt))
		s.line("  ", good("repairs "), describeTally(b.Effect.Repaired))
		s.line("  ", bad("breaks  "), describeTally(b.Effect.Broken))
		s.textf("  Repaired means that it fails for less time, and broken for more. Still broken at the end: %s.",
			describeTally(b.AtEnd.Broken))
		s.textf("  The worst minute has %s failing, against %s without it. The back-out's phase is %s, against %s.",
			display.Plural(b.WorstUsers, "user"), display.Count(b.HoldWorstUsers),
			b.Effect.DecisionAfter, b.Effect.DecisionBefore)
		if len(b.Effect.Transitions) > 0 {
			s.line()
			drawTransitions(s, b.Effect)
			next = append(next,
				try("who", "diff", b.HoldRun, b.BackOutRun, "--phase", b.Effect.Step, "--by-time", "--format", "csv"))
		}
	}
	drawPremises(s, premises)
	a.suggest(s, next...)
}
