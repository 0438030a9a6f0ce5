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

// How much the overview of a whole run shows. The view of one phase shows everything.
const (
	causesInOverview   = 3
	remediesInOverview = 5
	groupsInOverview   = 4
	burstsInOverview   = 3
)

// A reportView draws some of a report's phases.
type reportView struct {
	*screen
	report.Report
	// detailed is set when the operator asked for one phase.
	detailed bool
	// unfinished is set if the plan has steps that are not saved.
	unfinished bool
}

func (v reportView) draw() {
	v.line(strong("Run "+v.Run), fmt.Sprintf(": %s serving %s, seed %d",
		display.Plural(v.Resolvers, "resolver"), display.Plural(v.Users, "user"), v.Seed))
	v.decision()
	v.counts(v.Phases)
	v.headline()
	v.forecast()
	v.limits()
	v.unconfirmed()
	v.failures()
	v.risks()
	if v.detailed {
		v.details(v.Phases[0])
	}
	v.remedies()
	v.responses()
	for _, phase := range v.phasesWithLoad() {
		v.load(phase)
	}
}

// top returns as many of the items as the view has room for.
func top[T any](v reportView, items []T, inOverview int) []T {
	if v.detailed {
		return items
	}
	return display.First(items, inOverview)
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
		v.textf("Incomplete: the report is still being computed, from %s on.", v.Phases[i].Step)
		return
	}
	worst, failing := v.Worst()
	last := v.Phases[len(v.Phases)-1]
	switch {
	case failing && !v.detailed:
		v.textf("The worst step is %s, with %s newly failing.", worst.Step, display.Plural(worst.NewlyFailing, "resolver"))
		v.textf("Failures in that phase reach %s (%s), and the main cause is %s.", display.Plural(worst.UsersFailing, "user"),
			display.Percent(worst.UsersFailing, v.Users), worst.CausesByUsers()[0])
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

// alarming tints a count unless it is zero.
func alarming(n int64, tint func(string) tinted) any {
	if n == 0 {
		return n
	}
	return tint(display.Count(n))
}

func (v reportView) failures() {
	var rows [][]any
	for _, p := range v.Phases {
		lead := []any{p.Step, p.NewlyFailing, p.FailingAtEnd}
		causes := p.CausesByUsers()
		shown := causes
		if len(causes) > causesInOverview+1 {
			shown = top(v, causes, causesInOverview)
		}
		for _, cause := range shown {
			rows = append(rows, append(lead, cause, p.Causes[cause], p.UsersByCause[cause],
				display.Duration(p.Durations[cause].Seconds/p.Causes[cause]), p.MainGroup(cause)))
			lead = []any{"", "", ""}
		}
		if rest := causes[len(shown):]; len(rest) > 0 {
			var resolvers, users int64
			for _, cause := range rest {
				resolvers, users = resolvers+p.Causes[cause], users+p.UsersByCause[cause]
			}
			rows = append(rows, append(lead, faint(display.Plural(len(rest), "other cause")), resolvers, users, "", ""))
		}
	}
	if len(rows) > 0 {
		v.heading("Who fails, and why")
		v.table([]string{"step", ">new", ">at its end", "cause", ">resolvers", ">users", ">mean time", "mostly in"}, rows)
	}
}

func (v reportView) risks() {
	var rows [][]any
	for _, p := range v.Phases {
		if p.AtRisk > 0 {
			rows = append(rows, []any{p.Step, p.AtRisk, p.UsersAtRisk, listCounts(p.Risks)})
		}
	}
	if len(rows) > 0 {
		v.heading("At risk: validating now, but without the next signing key")
		v.table([]string{"at the end of", ">resolvers", ">users", "why"}, rows)
	}
}

func (v reportView) details(p report.Phase) {
	var rows [][]any
	for _, g := range p.Groups {
		rows = append(rows, []any{g.Name, g.Validates, g.Fails, g.FailingAtEnd, g.Unknown, g.AtRisk, g.UsersFailing})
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

// remedies explains the causes that leave resolvers at risk or hurt the most users in any phase.
func (v reportView) remedies() {
	weight := map[string]int64{}
	for _, p := range v.Phases {
		for cause := range p.Causes {
			weight[cause] = max(weight[cause], p.UsersByCause[cause])
		}
		for cause, resolvers := range p.Risks {
			weight[cause] = max(weight[cause], resolvers)
		}
	}
	drawRemedies(v.screen, top(v, report.Ranked(weight), remediesInOverview))
}

func drawRemedies(s *screen, causes []string) {
	var rows [][]any
	for _, name := range causes {
		cause := verdict.CauseNamed(name)
		rows = append(rows, []any{name, cause.Meaning() + " " + cause.Remedy()})
	}
	if len(rows) > 0 {
		s.heading("What would help")
		s.table([]string{"cause", "meaning and remedy"}, rows)
	}
}
