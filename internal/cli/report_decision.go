package cli

import (
	"fmt"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// decision leads the view: the word that people act on, why, and whatever made it easier to get.
func (v reportView) decision() {
	v.line()
	v.rulings()
	if v.behind > 0 && !v.detailed {
		v.ruling("From "+v.whole.Phases[v.behind].Step+" on", v.whole.RulingFrom(v.behind))
	}
	for _, caveat := range v.whole.Caveats() {
		v.textf("  %s", caveat)
	}
	for _, amendment := range v.Amendments {
		v.line(warning("Amended"), " by ", amendment.Actor, " on ", display.Time(amendment.At), ": ",
			amendment.Summary())
	}
}

func (v reportView) rulings() {
	title := "Decision"
	if v.unfinished && (len(v.Seeds) == 0 || len(v.Forecast) == 0) {
		title += " so far"
	}
	switch {
	case v.detailed && len(v.Phases) == 0:
		v.ruling("Forecast for "+v.Forecast[0].Step, v.rulingOn(v.Forecast[0]))
	case v.detailed:
		v.ruling("Decision for "+v.Phases[0].Step, v.rulingOn(v.Phases[0]))
	case len(v.Forecast) == 0:
		v.ruling(title, v.whole.Ruling())
	case len(v.Seeds) == 0:
		v.ruling(title, v.whole.RulingSoFar())
		v.ruling("Forecast", v.whole.RulingAhead())
	default:
		v.ruling(title, v.whole.Ruling())
		v.seedsAhead(v.whole.RulingAhead())
	}
}

func (v reportView) seedsAhead(ahead report.Ruling) {
	v.line(strong("Forecast: "), decisionCell(ahead.Decision))
	text := "The steps to come are " + ahead.Tally() + "."
	if ahead.Decision != report.Go && ahead.Seed != v.Seed {
		text += fmt.Sprintf(" Run %s shows why not on seed %d.", v.RunOf(ahead.Seed), ahead.Seed)
	}
	v.textf("  %s", text)
}

func (v reportView) ruling(title string, ruling report.Ruling) {
	v.line(strong(title+": "), decisionCell(ruling.Decision))
	v.textf("  %s", ruling.Why())
	if !ruling.Open && ruling.Margin == nil {
		v.line(faint("  Add some, such as  limits: {users_failing: 0.5%, after: 72h}"))
	}
}

func (v reportView) rulingOn(p report.Phase) report.Ruling { return v.whole.RulingFor(p.Step, 0) }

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
	case l.Margin < 0 && p.Denials == nil:
	case len(p.CheckErrors) > 0:
		row = []any{p.Step, strings.Join(p.CheckErrors, ", "), "", "", "", ""}
	case p.MarginNeeded > 0:
		row[1] = string(l.Rule) + " (too thin)"
	case p.Denials != nil:
		row = []any{p.Step, "denials over TCP", "", "", "", ""}
	case p.Stressed != nil && p.Stressed.Margin < 0:
		worse, draw := p.Stressed, " (lottery)"
		if p.LuckOf != "" {
			draw = " (other hour)"
		}
		row = []any{p.Step, string(worse.Rule) + draw, display.Time(worse.At),
			worse.UsersFailing, worse.UsersUnknown, worse.Allowed()}
	}
	v.heading("Users against the plan's limits")
	harmed := ">failing at once"
	if l.Rule == report.RuleExposed {
		harmed = ">exposed"
	}
	v.table([]string{"step", "rule", "from", harmed, ">unknown", ">allowed", "decision"},
		[][]any{append(row, v.onAllSeeds(p))})
	if l.WorstUsers > 0 {
		except := ""
		if len(l.Except) > 0 {
			except = " (not counting " + strings.Join(l.Except, ", ") + ")"
		}
		v.textf("  The worst minute is from %s, with %s failing%s.",
			display.Time(l.WorstAt), display.Plural(l.WorstUsers, "user"), except)
	}
}

func (v reportView) counts(phases []report.Phase) {
	var rows [][]any
	for _, p := range phases {
		rows = append(rows, []any{p.Step, p.From.Format(time.DateOnly), p.Validates, alarming(p.Fails, bad), p.Unknown,
			alarming(p.AtRisk, warning), p.UsersFailing, v.onAllSeeds(p)})
	}
	v.table([]string{
		"step", "from", ">validates", ">fails", ">unknown", ">at risk", ">users affected", "decision",
	}, rows)
	for _, p := range phases {
		if p.Exposed != nil {
			v.textf("  After %s, %s.", p.Step, p.Exposed)
		}
	}
}

// onAllSeeds is phaseDecision, unless another seed decides the phase.
func (v reportView) onAllSeeds(phase report.Phase) tinted {
	if !phase.Complete || phase.Limit == nil {
		return phaseDecision(phase)
	}
	ruling := v.rulingOn(phase)
	cell := decisionCell(ruling.Decision)
	cell.text = ruling.BriefBeside(v.SeedPosition())
	return cell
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
