package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// drawSeeds shows how much each phase of a single variant depends on chance.
func drawSeeds(s *screen, outcome *sweep.Outcome) {
	s.line(strong("One plan on "+display.Plural(len(outcome.Runs), "seed")), ": medians, and the spread across seeds")
	if _, fixed := splitSettings([]*sweep.Outcome{outcome}); len(fixed) > 0 {
		s.textf("With %s.", strings.Join(fixed, ", "))
	}
	var rows [][]any
	for i, phase := range outcome.Runs[0].Phases {
		resolvers := outcome.Spread(phase.Step, func(p sweep.Phase) int64 { return p.Fails })
		users := outcome.Spread(phase.Step, func(p sweep.Phase) int64 { return p.UsersFailing })
		decisions := map[string]int64{}
		for _, run := range outcome.Runs {
			decisions[string(run.Phases[i].Decision)]++
		}
		decision := any(listCounts(decisions))
		if phase.Limit == nil {
			decision = faint("no limits")
		}
		rows = append(rows, []any{
			phase.Step, resolvers.Median, spreadCell(resolvers), users.Median, spreadCell(users), decision,
		})
	}
	s.line()
	s.table([]string{"step", ">fails", ">spread", ">users affected", ">spread", "decisions"}, rows)
	drawPremises(s, sweep.Premises(outcome))
}

// drawPremises says, under some decisions, what they rest on.
func drawPremises(s *screen, premises []string) {
	if len(premises) > 0 {
		s.line()
	}
	for _, premise := range premises {
		s.textf("%s", premise)
	}
}

func spreadCell(spread sweep.Spread) string {
	return display.Count(spread.Min) + ".." + display.Count(spread.Max)
}

func drawOutcomes(s *screen, outcomes []*sweep.Outcome, runner *sweep.Runner) {
	varied, fixed := splitSettings(outcomes)
	s.line(strong(display.Plural(len(outcomes), "variant")+" on "+display.Plural(len(runner.Seeds), "seed")),
		": figures of the ", cmp.Or(runner.Phase, "worst"), " phase")
	if len(fixed) > 0 {
		s.textf("Throughout: %s.", strings.Join(fixed, ", "))
	}
	var header []string
	for _, i := range varied {
		header = append(header, strings.TrimPrefix(outcomes[0].Settings[i].Name, "groups."))
	}
	title := ">users affected"
	if outcomes[0].UsersAllowed != nil {
		title = ">users at limit"
		s.textf("Users at limit are those failing or unknown when %s is nearest to a limit, or farthest over.",
			cmp.Or(runner.Phase, "the run"))
	}
	if outcomes[0].UsersAllowed != nil && runner.Phase != "" {
		s.textf("The decision is the whole run's. It names the first phase that has it, if that is another.")
	}
	header = append(header, ">failing at end", title)
	if len(runner.Seeds) > 1 {
		s.textf("Figures are medians, and the spread is that of the users across seeds.")
		header = append(header, ">spread")
	}
	stolen := !slices.ContainsFunc(outcomes, func(o *sweep.Outcome) bool { return o.UsersExposed == nil })
	if stolen {
		s.textf("Exposed users trust a stolen key at the end of %s, or may.", cmp.Or(runner.Phase, "the plan"))
		header = slices.Insert(header, len(varied), ">exposed")
	}
	if outcomes[0].UsersAllowed != nil {
		header = append(header, ">allowed", "decision")
	}
	var rows [][]any
	for _, o := range outcomes {
		var row []any
		for _, i := range varied {
			row = append(row, strings.TrimSuffix(o.Settings[i].Value, ":00Z"))
		}
		if stolen {
			row = append(row, o.UsersExposed.Median)
		}
		row = append(row, o.FailingAtEnd.Median, o.Users().Median)
		if len(runner.Seeds) > 1 {
			row = append(row, spreadCell(o.Users()))
		}
		if o.UsersAllowed != nil {
			row = append(row, *o.UsersAllowed, outcomeCell(o, runner.Phase))
		}
		rows = append(rows, row)
	}
	s.line()
	s.table(header, rows)
	drawPremises(s, sweep.Premises(outcomes...))
}

func (a *app) drawDraws(
	s *screen, premise string, draws sweep.Draws, outcomes []*sweep.Outcome, runner *sweep.Runner,
) {
	share := fmt.Sprintf("%d%% go", 100*draws.Go/draws.Count)
	s.line(strong(share), " on ", display.Plural(len(runner.Seeds), "seed"))
	s.textf("%s, %s.", premise, draws.Chances)
	s.textf("Users failing or unknown when %s is nearest to a limit, or farthest over: %s in the median draw, "+
		"and %s at the 95th percentile.",
		cmp.Or(runner.Phase, "a run"), display.Count(draws.MedianUsers), display.Count(draws.HighUsers))
	next := []suggestion{try("when you are done with its runs", "delete", runner.Name)}
	if o := draws.Mildest; o != nil {
		s.heading("The mildest draw that is not a go")
		var rows [][]any
		for _, setting := range o.Settings {
			rows = append(rows, []any{setting.Name, setting.Value})
		}
		s.table([]string{"guess", "value"}, rows)
		s.textf("  It is %s, with %s at the limit against %s allowed.", outcomeCell(o, "").text,
			display.Plural(o.UsersAtLimit.Max, "user"), display.Count(*o.UsersAllowed))
		next = slices.Insert(next, 0, try("that draw in full", "report", o.WorstRun()))
	}
	drawPremises(s, sweep.Premises(outcomes...))
	a.suggest(s, next...)
}

// splitSettings returns the positions of the settings that differ between outcomes, and the others in words.
func splitSettings(outcomes []*sweep.Outcome) (varied []int, fixed []string) {
	for i, setting := range outcomes[0].Settings {
		if slices.ContainsFunc(outcomes, func(o *sweep.Outcome) bool { return o.Settings[i] != setting }) {
			varied = append(varied, i)
		} else {
			fixed = append(fixed, setting.Name+"="+setting.Value)
		}
	}
	return varied, fixed
}

// outcomeCell gives the decision, on how many of the seeds if not all, and in which phase if not the one shown.
func outcomeCell(o *sweep.Outcome, shown string) tinted {
	if o.Decision == report.Go && o.Promised {
		return warning("go, on promises")
	}
	cell := decisionCell(o.Decision)
	if o.SeedsGo > 0 && o.Decision != report.Go {
		cell.text += fmt.Sprintf(" %d/%d", len(o.Runs)-o.SeedsGo, len(o.Runs))
	}
	if o.BlockedBy != "" && o.BlockedBy != shown {
		cell.text += " (" + o.BlockedBy + ")"
	}
	return cell
}

func afterSweep(outcomes []*sweep.Outcome) []suggestion {
	first, last := outcomes[0].Runs[0].Run, outcomes[len(outcomes)-1].Runs[0].Run
	if len(outcomes) == 1 {
		return []suggestion{try("the first seed in full", "report", last)}
	}
	next := []suggestion{try("the last variant in full", "report", last)}
	if first != last { // Variants of capacity share their screen.
		next = append(next, try("the first against the last", "diff", first, last))
	}
	return next
}

func drawScreened(s *screen, outcomes []*sweep.Outcome) {
	if slices.ContainsFunc(outcomes, func(o *sweep.Outcome) bool { return o.Screened }) {
		s.line(faint("  What is no go even if the root drops nothing may be shown without its overload."))
	}
}

func (a *app) drawSearch(s *screen, result searchResult, runner *sweep.Runner) {
	const mostRows = 24
	hidden := max(len(result.Tried)-mostRows, 0)
	drawOutcomes(s, result.Tried[hidden:], runner)
	if hidden > 0 {
		s.line(faint("  and " + display.Plural(hidden, "earlier date") + ", which --output lists"))
	}
	drawScreened(s, result.Tried)
	if result.Earliest == nil {
		a.drawNothingFound(s, result)
		return
	}
	s.heading(fmt.Sprintf("Earliest %s found: %s", result.Step, display.Time(*result.Earliest)))
	s.textf("  That is %s. Every phase is a go on %s.",
		describeShift(result.Earliest.Unix()-result.Planned.Unix()), display.Plural(len(result.Seeds), "seed"))
	switch {
	case result.Earliest.Equal(result.AllowedFrom):
		s.textf("  Any earlier date breaks the timing rule %s.", result.HeldBackBy)
	case result.HeldBackBy != "" && result.Earliest.Equal(result.From):
		s.textf("  The timing rule %s allows dates from %s. To try those in between, shorten --every.",
			result.HeldBackBy, display.Time(result.AllowedFrom))
	}
	if result.Untried > 0 {
		s.textf("  The search passed over %s. To try those too, add --exhaustive.",
			display.Plural(result.Untried, "earlier date"))
	}
	if len(result.FailsLater) > 0 {
		s.textf("  Later is not always safer: %s is not a go. If the date slips, rehearse again.",
			display.Time(result.FailsLater[0]))
	}
	s.textf("  The plan is in %s, and its run is %s.", result.PlanFile, result.Run)
	next := []suggestion{try("its timing rules", "check", result.PlanFile), try("its report", "report", result.Run)}
	if result.Original != "" {
		next = append(next, try("who changes verdict", "diff", result.Original, result.Run))
	}
	a.suggest(s, next...)
}

func (a *app) drawNothingFound(s *screen, result searchResult) {
	s.heading("No date found for " + result.Step)
	s.textf("  From %s to %s the search tried %s, and passed over %s.",
		display.Time(result.From), display.Time(result.Until),
		display.Plural(len(result.Tried), "date"), display.Count(result.Untried))
	if result.LostIn != "" {
		s.textf("  No date can help, since %s is over its limits whenever %s comes.", result.LostIn, result.Step)
	}
	closest := slices.MinFunc(result.Tried, func(a, b *sweep.Outcome) int {
		return cmp.Compare(a.UsersAtLimit.Max, b.UsersAtLimit.Max)
	})
	s.textf("  The closest is %s, with %s at the limit against %s allowed.", closest.Settings[0].Value,
		display.Plural(closest.UsersAtLimit.Max, "user"), display.Count(*closest.UsersAllowed))
	run := closest.Runs[0].Run
	a.suggest(s, try("what stands in the way", "report", run, "--phase", closest.BlockedBy),
		try("whom to chase", "owners", run, "--lasting"))
}

func describeShift(seconds int64) string {
	switch {
	case seconds > 0:
		return display.Duration(seconds) + " later than planned"
	case seconds < 0:
		return display.Duration(-seconds) + " earlier than planned"
	}
	return "the planned date"
}
