package sensitivity

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
)

// NotePast sets From and Scope.
func (r *Result) NotePast(run journal.Run) {
	if run.Past() > 0 {
		r.From, r.Scope = run.Phases[run.Past()].Step, run.PastLeftOut()
	}
}

// Label is the assumption's name without what every name has.
func (e *Effect) Label() string { return strings.TrimPrefix(e.Name, "groups.") }

// Verdict says in a few words whether the effect matters.
func (e *Effect) Verdict() string {
	switch {
	case e.Turn != nil:
		return fmt.Sprintf("%s at %s, not at %s", e.Turn.Decision, e.Turn.Value, e.Turn.Holds)
	case e.HoldsUntil != "":
		return "no turn even at " + e.HoldsUntil
	case e.BeyondChance:
		return "no turn in this range"
	case e.Swing == 0:
		return "no effect"
	}
	return "within chance"
}

// OnChance says in a sentence or two what the other seeds showed.
func (r *Result) OnChance() string {
	worst := make([]int64, len(r.Seeds))
	var others int
	for i, seed := range r.Seeds {
		worst[i] = seed.WorstUsers
		if seed.Decision != r.Decision {
			others++
		}
	}
	text := fmt.Sprintf("On %s the worst minute has %s to %s, so chance can explain a change of up to %s.",
		display.Plural(len(r.Seeds), "seed"), display.Count(slices.Min(worst)),
		display.Plural(slices.Max(worst), "user"), display.Count(r.Chance))
	if len(r.Except) > 0 {
		text += " Like the limits, these figures leave out " + strings.Join(r.Except, ", ") + "."
	}
	if r.Screened > 0 {
		text += fmt.Sprintf(" In %s, the harm of overload was not played, but taken from the run.",
			display.Plural(r.Screened, "no-go"))
	}
	if r.Unplayed > 0 {
		text += fmt.Sprintf(" In %s, the play of overload ended early, so any effect after that is missing here.",
			display.Plural(r.Unplayed, "rehearsal"))
	}
	if others > 0 {
		text += fmt.Sprintf(" The decision itself rests on chance: it is another on %d of them.", others)
	}
	return text
}

// OnTheRest says what became of the assumptions that have no Effect. It is empty if there are none.
func (r *Result) OnTheRest() string {
	var sentences []string
	if len(r.Minor) > 0 {
		sentences = append(sentences,
			fmt.Sprintf("%s, tried on their own groups alone, moved no phase's worst minute by more than about %s.",
				display.Plural(len(r.Minor), "more assumption"), display.Plural(r.Minor[0].Users, "user")))
	}
	if r.Omitted > 0 {
		sentences = append(sentences,
			display.Count(r.Omitted)+" more were not tried on their own, so their effect is not known.")
	}
	if r.Stopped {
		sentences = append(sentences, "The study was stopped, so it may have missed a turn.")
	}
	if len(r.Effects) == 0 {
		sentences = append(sentences, "The population has no generated group with a share, a rate or a delay to vary.")
	}
	return strings.Join(sentences, " ")
}

// Span returns the lowest and the highest worst minute that a chart must hold, chance included.
func (r *Result) Span() (lowest, highest int64) {
	lowest, highest = max(r.WorstUsers-r.Chance, 0), r.WorstUsers+r.Chance
	for _, e := range r.Effects {
		lowest = min(lowest, e.Down.WorstUsers, e.Up.WorstUsers)
		highest = max(highest, e.Down.WorstUsers, e.Up.WorstUsers)
	}
	return lowest, highest
}
