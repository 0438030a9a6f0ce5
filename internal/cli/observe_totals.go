package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/report"
)

// onlyTotals checks the arguments of a command that has --totals.
func onlyTotals(cmd *cobra.Command, args []string) error {
	if len(args) > 1 || slices.ContainsFunc([]string{"site", "save", "note", "html"}, cmd.Flags().Changed) {
		return errors.New("--totals saves nothing, and goes with no log, capture, --save, --note or --html")
	}
	return arguments("RUN")(cmd, args)
}

func (a *app) observeTotals(cmd *cobra.Command, name, path string, tags map[string]string, all bool) error {
	text, err := input.ReadFile(path, observe.MostTotalsBytes)
	if err != nil {
		return err
	}
	return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
		run, err := a.currentRun(ctx, svc, name)
		if err != nil {
			return err
		}
		opened, err := a.openReported(ctx, svc, run)
		if err != nil {
			return err
		}
		result, err := observe.Published{File: path, Text: text, Tags: tags}.Compare(ctx, opened, nil)
		if err != nil {
			return err
		}
		if !result.PlayedUntil.IsZero() {
			a.notef("%s", report.PlayEnded(result.PlayedUntil))
		}
		return a.print(result, func(s *screen) { drawTotals(s, result, all) })
	})
}

func drawTotals(s *screen, result *observe.Totals, all bool) {
	const mostOfUnit = 15
	s.line(strong("Run "+result.Run), ": ", display.Plural(len(result.Totals), "published total"))
	if result.RowsOutside > 0 {
		s.textf("Left out %s outside the time that the run has computed.", display.Plural(result.RowsOutside, "row"))
	}
	byUnit := map[string][][]any{}
	for _, t := range result.Totals {
		forecast, points := "none", ""
		if t.Forecast != nil {
			forecast, points = finePercent(t.Low), fmt.Sprintf("%+.2f", t.Points)
		}
		if t.Forecast != nil && forecast != finePercent(t.High) {
			forecast += " to " + finePercent(t.High)
		}
		if t.Forecast != nil && math.Abs(t.Points) < 0.005 {
			points = "0"
		}
		row := []any{display.Time(t.Date), t.Key, finePercent(t.Measured), forecast, points}
		byUnit[t.Unit] = append(byUnit[t.Unit], row)
	}
	for _, unit := range []string{observe.UnitSources, observe.UnitUsers} {
		rows := byUnit[unit]
		if len(rows) == 0 {
			continue
		}
		if !all {
			rows = spread(rows, mostOfUnit)
		}
		s.heading("The share of " + unit + " with each key")
		s.table([]string{"day", "key", ">measured", ">forecast", ">points off"}, rows)
		drawRest(s, len(byUnit[unit])-len(rows), "more row")
	}
	s.line()
	s.textf("%s", result.Caveat)
}

// finePercent keeps two decimals, since a limit on users is a fraction of a point. It never rounds most to all.
func finePercent(share float64) string {
	if 0.9999 < share && share < 1 {
		return ">99.99%"
	}
	return fmt.Sprintf("%.2f%%", 100*share)
}
