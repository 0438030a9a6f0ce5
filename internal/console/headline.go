package console

import (
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A headline is a decision, and why.
type headline struct {
	ID, Class, Title, Reason, Remedy string
	// Step and Cause are those of a no-go.
	Step, Cause string
	// Seed is the one that made the decision.
	Seed uint64
}

// Headlines lead every view of a run: the decision of its saved steps, and that of a real rollover's forecast.
// The worse comes first. There are none until the saved steps' reports are complete.
func (v *view) Headlines() []*headline {
	switch {
	case v.Shown.FirstUnsealed() <= v.Shown.Saved || v.Run.Alarm != "":
		return nil
	case v.Plan.Limits == nil:
		return []*headline{v.withoutLimits()}
	case v.Run.Behind() > 0:
		return v.trialHeadlines()
	}
	present := headlineOf("decision", v.Report.RulingSoFar())
	if present.Title == "Go" && v.Run.Saved < len(v.Plan.Steps) {
		present.Title += " so far"
	}
	if present.Class == "good" && v.Run.ScreenOf() != "" {
		present.Class, present.Title = "quiet", "Passed the screen"
	}
	if len(v.Report.Forecast) == 0 {
		return []*headline{present}
	}
	outlook := headlineOf("forecast", v.Report.RulingAhead())
	outlook.Title = "Forecast: " + outlook.Title
	if len(v.Report.Seeds) > 1 {
		outlook.Reason += " With the saved steps, the whole run is " + v.Report.Ruling().Tally() + "."
	}
	if whole := v.Report.Ruling(); whole.Forecast && whole.Decision != report.Go {
		return []*headline{outlook, present}
	}
	return []*headline{present, outlook}
}

// trialHeadlines judge a real rollover's trial by what can still be changed, and then tell of a past that was no go.
func (v *view) trialHeadlines() []*headline {
	rulings, behind := v.Report.Rulings(), v.Run.Behind()
	ahead := headlineOf("decision", v.ruling())
	ahead.Title = "From " + rulings[behind].Step + " on: " + ahead.Title
	over := report.Together(rulings[:behind])
	if over.Decision == report.Go {
		return []*headline{ahead}
	}
	past := headlineOf("past", over)
	past.Class, past.Title = "quiet", "In the past: "+past.Title
	return []*headline{ahead, past}
}

func headlineOf(id string, ruling report.Ruling) *headline {
	h := &headline{ID: id, Class: decisionBadge(ruling.Decision).Class, Reason: ruling.Why(), Seed: ruling.Seed}
	h.Title = map[report.Decision]string{
		report.Go: "Go", report.NoGo: "No-go", report.Undecided: "Undecided",
	}[ruling.Decision]
	if ruling.Decision == report.Go || ruling.Open {
		return h
	}
	h.Title += " at " + ruling.Step
	if ruling.Decision == report.NoGo {
		h.Step, h.Cause = ruling.Step, ruling.Cause
	}
	if ruling.Cause != "" {
		cause := verdict.CauseNamed(ruling.Cause)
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
	worst, failing := worstOf(v.Steps)
	if failing {
		h.Class = "warn"
		h.Reason = fmt.Sprintf("In %s, only resolvers without users fail. The main cause is %s.",
			worst.Name(), report.Ranked(worst.Causes)[0])
	}
	if worst.UsersFailing > 0 {
		h.Reason = fmt.Sprintf("In %s, resolvers with %s (%s) fail at some time. The most time is lost to %s.",
			worst.Name(), display.Plural(worst.UsersFailing, "user"),
			display.Percent(worst.UsersFailing, v.Shown.Users), report.Ranked(worst.userMinutes())[0])
	}
	return h
}

// Caveats are the report's, but for a certain no-go, which has a banner on every page.
func (v *view) Caveats() []string {
	rest := v.Report
	rest.Outlook = nil
	return rest.Caveats()
}

// Obstacle says why a real rollover's next step needs a reason, and whose approvals. It is empty if it needs neither.
func (v *view) Obstacle() string {
	next := v.Run.Saved + 1
	if v.Run.SeedOf != "" { // Only its run takes steps.
		return ""
	}
	approvals := v.Run.ApprovalsInWords()
	if next == len(v.Steps) || len(v.Report.Objections) == 0 {
		return approvals
	}
	return strings.TrimSpace(fmt.Sprintf("The next step, %s, is irreversible. It needs a `--reason`, because %s. %s",
		v.Steps[next].Step, v.Report.Objections, approvals))
}
