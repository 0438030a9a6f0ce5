package cli

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/study/watch/conform"
	"halvard.example/rollcall/plan"
)

// against holds the flags with which check holds a file against the plan.
type against struct {
	file, at string
	tags     map[string]string
}

func (o *against) addTo(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&o.file, "against", "",
		"compare this zone, key set or signed key response `FILE` with the plan")
	cmd.Flags().StringVar(&o.at, "at", "",
		"the `TIME` at which it is to be served (default now, or each slot of a signed key response)")
	addKeyFlag(cmd, &o.tags)
	return cmd
}

// wanted reports whether any of the flags is given, if only as an empty one.
func (*against) wanted(cmd *cobra.Command) bool {
	return slices.ContainsFunc([]string{"against", "at", "key"}, cmd.Flags().Changed)
}

func (o *against) compare(p *plan.Plan) ([]*conform.Result, error) {
	if o.file == "" {
		return nil, fault.BadInputf("there is no file to hold against the plan").WithFix("give it with --against")
	}
	var at time.Time
	if o.at != "" {
		given, err := input.ParseTime(o.at)
		if err != nil {
			return nil, fault.BadInputf("--at: %w", err)
		}
		at = p.Time(given.After(p.Start))
	}
	sets, err := importer.ReadSignedSets(o.file)
	if err != nil {
		return nil, err
	}
	reference, err := conform.NewReference(importer.KeyNames{Plan: p, Tags: o.tags}, len(p.Steps))
	if err != nil {
		return nil, err
	}
	results := reference.File(sets, at, time.Now().UTC().Truncate(time.Second))
	for _, r := range results {
		if r.At.Before(p.Start) || r.At.After(p.Time(p.End)) {
			return nil, fault.Refusedf("the plan runs from %s to %s, and has no key set for %s",
				p.Date(0), p.Date(p.End), display.Time(r.At)).WithFix("give another time with --at")
		}
	}
	return results, nil
}

func (a *app) checkAgainst(p *plan.Plan, o *against) error {
	results, err := o.compare(p)
	if err != nil {
		return err
	}
	findings := []check.Finding{}
	for _, r := range results {
		for _, d := range r.Departures {
			findings = append(findings, check.Finding{
				Rule: d.Kind, Step: r.Step, Severity: check.Error, Message: d.Message, Source: o.file, At: r.At,
			})
		}
	}
	document := map[string]any{"ok": len(findings) == 0, "findings": findings, "key_sets": results}
	err = a.print(document, func(s *screen) { showAgainst(s, o.file, results, findings) })
	if err != nil || len(findings) == 0 {
		return err
	}
	return fault.Refusedf("the key set is not what the plan has").At(o.file, 0).WithFix("do not publish it")
}

func showAgainst(s *screen, file string, results []*conform.Result, findings []check.Finding) {
	outcome := good("is what the plan has")
	if len(findings) > 0 {
		outcome = bad("departs from the plan")
	}
	s.line(strong(file), " ", outcome)
	var rows [][]any
	var doubts []string
	for _, r := range results {
		rows = append(rows, append([]any{display.Time(r.At), r.Step}, keySetCells(r)...))
		doubts = append(doubts, r.Doubts...)
	}
	s.table(append([]string{"at", "phase"}, keySetHeadings...), rows)
	for _, finding := range findings {
		s.textf("On %s %s.", display.Time(finding.At), finding.Message)
	}
	slices.Sort(doubts)
	for _, doubt := range slices.Compact(doubts) {
		s.textf("%s", doubt)
	}
}
