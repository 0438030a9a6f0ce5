package cli

import (
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// decision leads the view: the word that people act on, why, and whatever made it easier to get.
func (v reportView) decision() {
	v.line()
	title := "Decision"
	if v.detailed {
		title += " for " + v.Phases[0].Step
	} else if v.unfinished && (len(v.Seeds) == 0 || len(v.Forecast) == 0) {
		title += " so far"
	}
	if len(v.Seeds) > 0 && !v.detailed {
		v.seeds(title)
	} else {
		v.ruling(title, report.Decisive(v.Phases))
		if len(v.Forecast) > 0 {
			v.ruling("Forecast", report.Decisive(v.Forecast))
		}
	}
	for _, caveat := range v.Caveats() {
		v.textf("  %s", caveat)
	}
	for _, amendment := range v.Amendments {
		v.line(warning("Amended"), " by ", amendment.Actor, " on ", display.Time(amendment.At))
		v.textf("  It %s.", strings.Join(amendment.Changes, "; "))
		if amendment.Reason != "" {
			v.textf("  Reason: %s", amendment.Reason)
		}
	}
	v.line()
}

// seeds gives the worst decision on any seed, which includes the forecast, and then the forecast alone.
func (v reportView) seeds(title string) {
	v.line(strong(title+": "), decisionCell(v.Decision))
	v.textf("  %s", v.SeedsReason())
	if len(v.Forecast) > 0 {
		worst, reason := v.SeedsForecast()
		v.line(strong("Forecast: "), decisionCell(worst))
		v.textf("  %s", reason)
	}
}

func (v reportView) ruling(title string, decisive report.Phase) {
	v.line(strong(title+": "), decisionCell(decisive.Decision))
	v.textf("  %s", decisive.Reason())
	if decisive.Complete && decisive.Limit == nil {
		v.line(faint("  Add some, such as  limits: {users_failing: 0.5%, after: 72h}"))
	}
}

// forecast shows the phases that the record of a real rollover has yet to begin.
func (v reportView) forecast() {
	if len(v.Forecast) > 0 {
		v.heading("Forecast, if the remaining steps are taken as planned")
		v.counts(v.Forecast)
	}
}

// limits shows, in users, what decided a phase.
func (v reportView) limits(p report.Phase) {
	l := p.Limit
	if l == nil {
		return
	}
	row := []any{p.Step, string(l.Rule), display.Time(l.At), l.UsersFailing, l.UsersUnknown, l.Allowed()}
	switch {
	case l.Margin < 0:
	case len(p.CheckErrors) > 0:
		row = []any{p.Step, strings.Join(p.CheckErrors, ", "), "", "", "", ""}
	case p.Unconfirmed != nil:
		row = []any{p.Step, "load not confirmed", display.Time(p.Unconfirmed.At), "", "", ""}
	}
	v.heading("Users against the plan's limits")
	v.table([]string{"step", "rule", "from", ">failing at once", ">unknown", ">allowed", "decision"},
		[][]any{append(row, decisionCell(p.Decision))})
	if l.WorstUsers > 0 {
		v.textf("  The worst minute is from %s, with %s failing.",
			display.Time(l.WorstAt), display.Plural(l.WorstUsers, "user"))
	}
}

func (v reportView) counts(phases []report.Phase) {
	var rows [][]any
	for _, p := range phases {
		rows = append(rows, []any{p.Step, p.From.Format(time.DateOnly), p.Validates, alarming(p.Fails, bad), p.Unknown,
			alarming(p.AtRisk, warning), p.UsersFailing, phaseDecision(p)})
	}
	v.table([]string{
		"step", "from", ">validates", ">fails", ">unknown", ">at risk", ">users affected", "decision",
	}, rows)
}

func phaseDecision(phase report.Phase) tinted {
	switch {
	case !phase.Complete:
		return faint("incomplete")
	case phase.Limit == nil:
		return faint("no limits")
	}
	return decisionCell(phase.Decision)
}

func decisionCell(decision report.Decision) tinted {
	switch decision {
	case report.Go:
		return good(string(decision))
	case report.NoGo:
		return bad(string(decision))
	}
	return warning(string(decision))
}
