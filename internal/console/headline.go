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
type headline struct {
	ID, Class, Title, Reason, Remedy string

	decision report.Decision
}

// Headlines lead every view of a run: the decision of its saved steps, and that of a real rollover's forecast.
// The worse comes first. There are none until the saved steps' reports are complete.
func (v *view) Headlines() []*headline {
	switch {
	case v.Run.FirstUnsealed() <= v.Run.Saved || v.Run.Alarm != "":
		return nil
	case v.Plan.Limits == nil:
		return []*headline{v.withoutLimits()}
	case len(v.Report.Seeds) > 0:
		return v.seedHeadlines()
	}
	present := headlineOf("decision", report.Decisive(v.Report.Phases))
	if present.decision == report.Go && v.Run.Saved < len(v.Plan.Steps) {
		present.Title += " so far"
	}
	if len(v.Report.Forecast) == 0 || !v.Run.Complete() {
		return []*headline{present}
	}
	outlook := headlineOf("forecast", report.Decisive(v.Report.Forecast))
	outlook.Title = "Forecast: " + outlook.Title
	if present.decision.Worse(outlook.decision) != present.decision {
		return []*headline{outlook, present}
	}
	return []*headline{present, outlook}
}

// seedHeadlines give the worst decision on any seed, which includes the forecast, and then the forecast alone.
func (v *view) seedHeadlines() []*headline {
	whole := headlineOf("decision", report.Phase{Step: v.Report.WorstSeed().Step, Decision: v.Report.Decision})
	whole.Reason = v.Report.SeedsReason()
	if len(v.Report.Forecast) == 0 {
		return []*headline{whole}
	}
	worst, reason := v.Report.SeedsForecast()
	return []*headline{whole, {
		ID: "forecast", Class: decisionBadge(worst).Class, Title: "Forecast: " + string(worst), Reason: reason,
	}}
}

func headlineOf(id string, deciding report.Phase) *headline {
	h := &headline{
		ID: id, Class: decisionBadge(deciding.Decision).Class, Title: "Go", Reason: deciding.Reason(),
		decision: deciding.Decision,
	}
	if deciding.Decision == report.Go {
		return h
	}
	h.Title = map[report.Decision]string{
		report.NoGo: "No-go at ", report.Undecided: "Undecided at ",
	}[deciding.Decision] + deciding.Step
	if l := deciding.Limit; l != nil && l.Margin < 0 {
		cause := verdict.CauseNamed(l.Cause)
		h.Remedy = cause.Meaning() + " " + cause.Remedy()
	}
	return h
}

// withoutLimits is never green, since nothing was decided.
func (v *view) withoutLimits() *headline {
	h := &headline{
		ID: "decision", Class: "quiet", Title: "No limits set",
		Reason: "No resolver is known to fail.", Remedy: "For a go or no-go, give the plan limits.",
	}
	worst := slices.MaxFunc(v.Steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.UsersFailing, b.UsersFailing), cmp.Compare(a.Fails, b.Fails))
	})
	if worst.Fails > 0 {
		h.Class = "warn"
		h.Reason = fmt.Sprintf("In %s, resolvers with %s (%s) fail at some time. The most time is lost to %s.",
			worst.Name(), display.Plural(worst.UsersFailing, "user"), display.Percent(worst.UsersFailing, v.Run.Users),
			report.Ranked(worst.userMinutes())[0])
	}
	return h
}

// Obstacle says why a real rollover's next step needs a reason. It is empty if that needs none.
func (v *view) Obstacle() string {
	next := v.Run.Saved + 1
	if next == len(v.Steps) || !v.Steps[next].Irreversible || !v.Run.Complete() || v.Run.NeedsReason() == "" {
		return ""
	}
	return fmt.Sprintf("The next step, %s, is irreversible. It needs a `--reason`, because %s.",
		v.Steps[next].Step, v.Run.NeedsReason())
}
