package console

import (
	"cmp"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A headline is a decision, and why.
type headline struct{ Class, Title, Reason, Remedy string }

// Headline leads every view of a run. It is nil until the saved steps' reports are complete.
func (v *view) Headline() *headline {
	switch {
	case v.Run.FirstUnsealed() <= v.Run.Saved || v.Run.Alarm != "":
		return nil
	case v.Plan.Limits == nil:
		return v.withoutLimits()
	}
	deciding := report.Decisive(v.Report.Phases)
	h := headlineOf(deciding)
	if deciding.Decision == report.Go && v.Run.Saved < len(v.Plan.Steps) {
		h.Title += " so far"
	}
	return h
}

// Outlook is the headline of the steps that a real rollover has yet to take, or nil.
func (v *view) Outlook() *headline {
	if len(v.Report.Forecast) == 0 || !v.Run.Complete() || v.Plan.Limits == nil {
		return nil
	}
	h := headlineOf(report.Decisive(v.Report.Forecast))
	h.Title = "Forecast: " + h.Title
	return h
}

func headlineOf(deciding report.Phase) *headline {
	h := &headline{Class: decisionBadge(deciding.Decision).Class, Title: "Go", Reason: deciding.Reason()}
	if deciding.Decision == report.Go {
		return h
	}
	h.Title = map[report.Decision]string{report.NoGo: "No-go at ", report.Undecided: "Undecided at "}[deciding.Decision] + deciding.Step
	if l := deciding.Limit; l != nil && l.Margin < 0 {
		cause := verdict.CauseNamed(l.Cause)
		h.Remedy = cause.Meaning() + " " + cause.Remedy()
	}
	return h
}

// withoutLimits is never green, since nothing was decided.
func (v *view) withoutLimits() *headline {
	h := &headline{Class: "quiet", Title: "No limits set", Reason: "No resolver is known to fail.", Remedy: "For a go or no-go, give the plan limits."}
	worst := slices.MaxFunc(v.Report.Phases, func(a, b report.Phase) int {
		return cmp.Or(cmp.Compare(a.UsersFailing, b.UsersFailing), cmp.Compare(a.Fails, b.Fails))
	})
	if worst.Fails > 0 {
		h.Class, h.Reason = "warn", fmt.Sprintf("In %s, resolvers with %s (%s) fail at some time, mainly of %s.", worst.Step,
			display.Plural(worst.UsersFailing, "user"), display.Percent(worst.UsersFailing, v.Run.Users), worst.CausesByUsers()[0])
	}
	return h
}

// EarlierRule reports whether any phase was sealed when limits were looked at in one second only.
func (v *view) EarlierRule() bool {
	return slices.ContainsFunc(v.Report.Phases, report.Phase.EarlierRule)
}
