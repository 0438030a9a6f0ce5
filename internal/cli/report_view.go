package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A reportView draws a whole run on one screen, or one phase in full.
type reportView struct {
	*screen
	// Report has the phases in view, and whole has them all.
	report.Report
	whole report.Report
	// detailed is set when the operator asked for one phase.
	detailed bool
	// unfinished is set if the plan has steps that are not saved.
	unfinished bool
	// behind counts the phases that are over in a real rollover's trial.
	behind int
}

func (v reportView) draw() {
	v.line(strong("Run "+v.Run), fmt.Sprintf(": %s serving %s, seed %d",
		display.Plural(v.Resolvers, "resolver"), display.Plural(v.Users, "user"), v.Seed))
	v.decision()
	if len(v.Phases) > 0 {
		v.line()
		v.counts(v.Phases)
	}
	v.forecast()
	if v.detailed { // The rest is the same for a phase that is forecast.
		v.Phases, v.Forecast = slices.Concat(v.Phases, v.Forecast), nil
	}
	v.headline()
	if !v.detailed {
		return
	}
	phase := v.Phases[0]
	v.limits(phase)
	v.failures(phase)
	v.risks(phase)
	v.details(phase)
	v.remedies(phase)
	v.responses(phase)
	v.load(phase)
}

// listCounts writes "lost-state 1,200, late-start 40".
func listCounts(counts map[string]int64) string {
	var parts []string
	for _, name := range report.Ranked(counts) {
		parts = append(parts, name+" "+display.Count(counts[name]))
	}
	return strings.Join(parts, ", ")
}

func (v reportView) headline() {
	v.line()
	if i := slices.IndexFunc(v.Phases, func(p report.Phase) bool { return !p.Complete }); i >= 0 {
		state := "still being computed"
		if v.Stopped != "" {
			state = "missing"
		}
		v.textf("Incomplete: the report is %s, from %s on.", state, v.Phases[i].Step)
		return
	}
	worst, failing := v.Worst()
	last := v.Phases[len(v.Phases)-1]
	switch {
	case failing && !v.detailed:
		lead := "The worst step is"
		if worst.Decision != v.worstDecision() {
			lead = "The known failures are worst in"
		}
		count, how := worst.NewlyFailing, "newly"
		if count == 0 {
			count, how = worst.Fails, "still"
		}
		v.textf("%s %s, with %s %s failing.", lead, worst.Step, display.Plural(count, "resolver"), how)
		v.textf("Failures in that phase reach %s (%s), and the main cause is %s.",
			display.Plural(worst.UsersFailing, "user"),
			display.Percent(worst.UsersFailing, v.Users), worst.CausesByUsers()[0])
	case !failing && len(v.Seeds) > 0:
		v.textf("On seed %d, no resolver is known to have failed.", v.Seed)
	case !failing && len(v.Forecast) > 0:
		v.textf("No resolver is known to fail so far.")
	case !failing:
		v.textf("No resolver is known to fail.")
	}
	if last.Unknown > 0 && !v.detailed {
		v.textf("Still unknown in %s: %s with %s (%s).", last.Step, display.Plural(last.Unknown, "resolver"),
			display.Plural(last.UsersUnknown, "user"), strings.Join(report.Ranked(last.UnknownCauses), ", "))
	}
	if last.AtRisk > 0 {
		v.textf("At risk when the plan next drops a signer: %s with %s.",
			display.Plural(last.AtRisk, "resolver"), display.Plural(last.UsersAtRisk, "user"))
	}
}

// worstDecision is that of the phases in view, on the seed in view.
func (v reportView) worstDecision() report.Decision {
	decision := report.Go
	for _, phase := range v.Phases {
		decision = decision.Worse(phase.Decision)
	}
	return decision
}

// alarming tints a count unless it is zero.
func alarming(n int64, tint func(string) tinted) any {
	if n == 0 {
		return n
	}
	return tint(display.Count(n))
}

func (v reportView) failures(p report.Phase) {
	var rows [][]any
	lead := []any{p.Step, p.NewlyFailing, p.AtLeast(p.FailingAtEnd)}
	for _, cause := range p.CausesByUsers() {
		rows = append(rows, append(lead, cause, p.Causes[cause], p.UsersByCause[cause],
			display.Duration(p.Durations[cause].Seconds/p.Causes[cause]), p.MainGroup(cause)))
		lead = []any{"", "", ""}
	}
	if len(rows) > 0 {
		v.heading("Who fails, and why")
		v.table([]string{
			"step", ">new", ">at its end", "cause", ">resolvers", ">users", ">mean time", "mostly in",
		}, rows)
	}
}

func (v reportView) risks(p report.Phase) {
	if p.AtRisk > 0 {
		v.heading("At risk: validating now, but without the next signing key")
		v.table([]string{"at the end of", ">resolvers", ">users", "why"},
			[][]any{{p.Step, p.AtRisk, p.UsersAtRisk, listCounts(p.Risks)}})
	}
}

func (v reportView) details(p report.Phase) {
	var rows [][]any
	for _, g := range p.Groups {
		rows = append(rows,
			[]any{g.Name, g.Validates, g.Fails, p.AtLeast(g.FailingAtEnd), g.Unknown, g.AtRisk, g.UsersFailing})
	}
	v.heading("Groups")
	v.table([]string{"group", ">validates", ">fails", ">at its end", ">unknown", ">at risk", ">users affected"}, rows)
	v.line()
	if p.Unknown > 0 {
		v.textf("  Unknown: %s, with %s.", listCounts(p.UnknownCauses), display.Plural(p.UsersUnknown, "user"))
	}
	if p.Complete {
		v.textf("  Anchors held at %s: %s.", display.Time(p.To), cmp.Or(listCounts(p.Trusting), "none"))
		v.textf("  Digest: %s", p.Digest)
	}
}

// remedies explains the causes that hurt users or leave resolvers at risk, the weightiest first.
func (v reportView) remedies(p report.Phase) {
	weight := map[string]int64{}
	for cause := range p.Causes {
		weight[cause] = p.UsersByCause[cause]
	}
	for cause, resolvers := range p.Risks {
		weight[cause] = max(weight[cause], resolvers)
	}
	drawRemedies(v.screen, report.Ranked(weight), p.Causes)
}

// drawRemedies also takes some measure of each cause's failures. A cause that has none is not certain.
func drawRemedies(s *screen, causes []string, failing map[string]int64) {
	var rows [][]any
	for _, name := range causes {
		cause := verdict.CauseNamed(name)
		meaning := cause.Meaning()
		if failing[name] == 0 {
			meaning = cause.Possibility()
		}
		rows = append(rows, []any{name, meaning + " " + cause.Remedy()})
	}
	if len(rows) > 0 {
		s.heading("What would help")
		s.table([]string{"cause", "meaning and remedy"}, rows)
	}
}
