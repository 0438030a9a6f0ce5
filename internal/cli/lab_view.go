package cli

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/lab"
)

// drawLab shows each disagreement, or with showAll every case, and then the totals.
func drawLab(s *screen, report *lab.Report, showAll bool) {
	for _, result := range report.Results {
		if showAll || !result.Agrees {
			drawLabResult(s, result)
		}
	}
	s.heading("Model and real programs")
	var rows [][]any
	for _, t := range report.Software {
		share := good
		if t.Agree+t.Lucky < t.Cases {
			share = bad
		}
		rows = append(rows, []any{
			t.Name, t.Cases, t.Chains, t.RealFails, t.Agree,
			share(display.Percent(int64(t.Agree), int64(t.Cases))), t.SlowRecoveries, t.Lucky, t.Missed,
		})
	}
	s.table([]string{
		"program", ">tried", ">behind a cache", ">really fail", ">agree", ">share",
		">slow recovery", ">lucky", ">missed failure",
	}, rows)
	if slices.ContainsFunc(report.Results, func(r lab.Result) bool { return !r.Agrees }) {
		s.line()
		s.textf("To see what the root and the resolvers did, add --keep DIR.")
	}
}

func drawLabResult(s *screen, result lab.Result) {
	title := result.Name + ": " + result.Software
	if len(result.Caches) > 0 {
		title += ", behind " + strings.Join(result.Caches, " and ")
	}
	s.heading(title)
	if result.Error != "" {
		s.textf("  %s", result.Error)
		return
	}
	var rows [][]any
	for _, phase := range result.Phases {
		rows = append(rows, []any{
			phase.Step, labAgreement(phase.Difference), labOutcome(phase.Model), labOutcome(phase.Real),
		})
		if phase.Model.Cause != "" || phase.Real.Cause != "" {
			rows = append(rows, []any{"", "", labTiming(phase.Model), labTiming(phase.Real)})
		}
	}
	s.table([]string{"phase", "agree", "model", "real"}, rows)
	if result.Lucky {
		s.textf("  That hangs on luck, for which the model takes the worst or says unknown.")
	}
	for _, caveat := range result.Caveats {
		s.textf("  %s", caveat)
	}
}

func labAgreement(d lab.Difference) tinted {
	if d.Agrees() {
		return good("yes")
	}
	return bad("no: " + string(d))
}

func labOutcome(o lab.Outcome) string {
	if o.Cause == "" {
		return o.Verdict
	}
	if o.CauseAtEnd != "" && o.CauseAtEnd != o.Cause {
		return o.Verdict + " (" + o.Cause + ", then " + o.CauseAtEnd + ")"
	}
	return o.Verdict + " (" + o.Cause + ")"
}

func labTiming(o lab.Outcome) tinted {
	switch {
	case o.Cause == "":
		return faint("")
	case o.FailingAtEnd:
		return faint(display.Time(o.FirstFailure) + " to the end")
	}
	return faint(display.Time(o.FirstFailure) + " for " + display.Duration(o.SecondsFailing))
}
