package report

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/verdict"
)

// Reason says in one sentence why the phase has its decision: which rule
// was broken, when, by how many users and of which cause, or the margin of a go.
func (p Phase) Reason() string {
	l := p.Limit
	switch {
	case !p.Complete:
		return fmt.Sprintf("The report for %s is not complete.", p.Step)
	case l == nil:
		return "The plan has no limits."
	case p.EarlierRule():
		return fmt.Sprintf(
			"In %s, judged under the earlier rule at %s only, %s failing and %s unknown, where the limit allows %s.",
			p.Step, display.Time(l.At), usersAre(l.UsersFailing), display.Count(l.UsersUnknown),
			display.Count(l.UsersAllowed))
	case l.Rule == RuleExposed:
		return fmt.Sprintf("At the end of %s, %s, where users_exposed allows %s.",
			p.Step, p.Exposed, display.Count(l.Allowed()))
	case p.Decision == NoGo:
		return fmt.Sprintf("In %s, %s failing %s, mainly of %s, where %s.",
			p.Step, usersAre(l.UsersFailing), l.when(), l.Cause, l.allowance())
	case l.Margin < 0 && p.Denials == nil && (p.Unconfirmed == nil || l.UsersFailing <= l.Allowed()):
		return fmt.Sprintf("In %s, %s unknown (%s) and %s failing %s, where %s.",
			p.Step, usersAre(l.UsersUnknown), unknownBecause(l.Cause), display.Count(l.UsersFailing),
			l.when(), l.allowance())
	case len(p.CheckErrors) > 0:
		return fmt.Sprintf("In %s the plan breaks %s, as `rollcall check` shows.",
			p.Step, strings.Join(p.CheckErrors, " and "))
	case p.Unconfirmed != nil:
		return fmt.Sprintf("In %s the load is not confirmed: an earlier model estimated the overload of site %s.",
			p.Step, p.Unconfirmed.Site)
	case !p.PlayedUntil.IsZero():
		return fmt.Sprintf("The play of overload ended at %s, before %s did.", display.Time(p.PlayedUntil), p.Step)
	case p.Denials != nil:
		return fmt.Sprintf("In %s the key set breaks no limit, but denials that need TCP may not fit: up to %s a "+
			"second at site %s, whose capacity for TCP is %s.",
			p.Step, display.Count(p.Denials.PerSecond), p.Denials.Site, display.Count(p.Denials.Capacity))
	case p.MarginNeeded > 0:
		return fmt.Sprintf("In %s the records keep the limits, but the margin is too thin to rule out luck: too many "+
			"resolvers could use it up by the hour of a fetch. Widen it to %s, with a remedy or a higher limit.",
			p.Step, display.Plural(p.MarginNeeded, "user"))
	case p.InStep:
		return fmt.Sprintf("In %s the records keep the limits only by luck. They break one if the timers of %s and "+
			"other resolvers drift, as real ones do.", p.Step, p.LuckOf)
	case p.Stressed != nil && p.LuckOf != "" && p.Played != nil:
		return fmt.Sprintf("In %s the records keep the limits only by luck. They break one if %s fetches the key set "+
			"at another hour, or a full site drops more of its tries.", p.Step, p.LuckOf)
	case p.Stressed != nil && p.LuckOf != "":
		return fmt.Sprintf("In %s the records keep the limits only by luck. They break one if %s fetches the key set "+
			"at another hour.", p.Step, p.LuckOf)
	case p.Stressed != nil && p.Stressed.Margin < 0:
		l = p.Stressed
		return fmt.Sprintf("In %s the records keep the limits, but with other luck at a full site, or the most that "+
			"unknown resolvers could send, %s failing or unknown %s, where %s.",
			p.Step, usersAre(l.UsersFailing+l.UsersUnknown), l.when(), l.allowance())
	case p.Played != nil && p.Played.Unfinished:
		return fmt.Sprintf("In %s the records keep the limits, but the further lotteries that a go needs were not "+
			"played to the end, since another phase is no go.", p.Step)
	case p.Decision == Undecided && l.PeakAllowed == 0:
		return "The population has no users, so no share of them can decide."
	}
	return p.marginInWords()
}

func (p Phase) marginInWords() string {
	l := p.tightest()
	use := l.allowance() + ", and none of that is used"
	if users := l.UsersFailing + l.UsersUnknown; users > 0 {
		use = fmt.Sprintf("%s failing or unknown %s, where %s", usersAre(users), l.when(), l.allowance())
	}
	text := fmt.Sprintf("The margin in %s is %s: %s.", p.Step, display.Plural(l.Margin, "user"), use)
	if l == p.Stressed {
		text += " That is on the worst draw that was tried, and the records have more room."
	}
	return text
}

// tightest returns the limit that has the phase's margin. For a go, that is the one on the worst draw.
func (p Phase) tightest() *Limit {
	if p.Decision == Go && p.Stressed != nil {
		return p.Stressed
	}
	return p.Limit
}

func usersAre(n int64) string {
	if n == 1 {
		return "1 user is"
	}
	return display.Count(n) + " users are"
}

func unknownBecause(cause string) string {
	switch cause {
	case verdict.Offline.String():
		return "mainly offline"
	case verdict.Timing.String():
		return "timing decides it"
	case verdict.LoadNotPlayed.String():
		return "their load was not played"
	}
	return "the population leaves it open"
}

func (l Limit) when() string {
	switch l.Rule {
	case RuleSustained:
		if l.Margin < 0 {
			return fmt.Sprintf("in a breach of %s from %s, outside a grace",
				display.Duration(l.Seconds), display.Time(l.At))
		}
		return fmt.Sprintf("for %s from %s, outside a grace", display.Duration(l.Seconds), display.Time(l.At))
	case RuleLastMinute:
		return "in the phase's last minute, " + display.Time(l.At)
	default:
		return "in the minute from " + display.Time(l.At)
	}
}

func (l Limit) allowance() string {
	limit := "users_failing"
	if l.Rule == RulePeak {
		limit = "peak"
	}
	text := fmt.Sprintf("%s allows %s", limit, display.Count(l.Allowed()))
	if len(l.Except) > 0 {
		text += " (not counting " + strings.Join(l.Except, ", ") + ")"
	}
	return text
}

// Decisive returns the phase that stands for them all: see Together. There must be at least one.
func Decisive(phases []Phase) Phase {
	rulings := Report{Phases: phases}.Rulings()
	whole := Together(rulings)
	// Those of several seeds share their step.
	return phases[slices.IndexFunc(rulings, func(r Ruling) bool {
		return r.Step == whole.Step && r.Decision == whole.Decision && r.Reason == whole.Reason
	})]
}

// Decide sets the report's Decision, Reason and PlayedUntil from its phases, those that are forecast included.
func (r *Report) Decide() {
	r.notePlay()
	ruling := r.Ruling()
	r.Decision, r.Reason = ruling.Decision, ruling.Why()
	if r.Decision == Go && r.Promised {
		r.Reason += " " + restsOnPromises
	}
}

const restsOnPromises = "Any go here rests on promises: mends that nobody has seen carried out."

// Premises returns the sentences that say what a decision rests on.
func (b Basis) Premises() []string {
	if b.Promised {
		return append([]string{restsOnPromises}, b.Assumptions...)
	}
	return b.Assumptions
}

// PremisesBeside leaves out those that a report's Reason has already.
func (b Basis) PremisesBeside(reason string) []string {
	return slices.DeleteFunc(slices.Clone(b.Premises()), func(s string) bool { return strings.Contains(reason, s) })
}

// With returns the promises and assumptions of two runs together.
func (b Basis) With(other Basis) Basis {
	b.Promised, b.Guessed = b.Promised || other.Promised, b.Guessed || other.Guessed
	for _, assumption := range other.Assumptions {
		if !slices.Contains(b.Assumptions, assumption) {
			b.Assumptions = append(slices.Clip(b.Assumptions), assumption)
		}
	}
	return b
}

// Caveats returns the sentences that belong beside the decision, wherever that is shown.
func (r Report) Caveats() []string {
	caveats := slices.Clone(r.Scope)
	if r.Outlook != nil {
		caveats = append(caveats, r.Outlook.String())
	}
	if r.EarlierModel != "" {
		caveats = append(caveats, fmt.Sprintf("These reports were sealed by model %s, which is not this release's. "+
			"They open no gate until `rollcall amend %s --new-model` has judged the run anew.",
			r.EarlierModel, display.Argument(r.Run)))
	}
	if len(r.Overdue) > 0 {
		caveats = append(caveats, fmt.Sprintf("The step %s is overdue, and the forecast still has it on %s. "+
			"Record it, or amend the plan.", r.Overdue[0].Step, display.Time(r.Overdue[0].Planned)))
	}
	caveats = append(caveats, r.loadCaveats()...)
	if r.Promised {
		caveats = append(caveats, restsOnPromises)
	}
	caveats = append(caveats, Warnings(r.Watch, r.Signals)...)
	if len(r.Forecast) > 0 && r.LastObserved.After(r.Forecast[0].From) {
		caveats = append(caveats, fmt.Sprintf("Some evidence is dated %s, which is after the next step. "+
			"Until that date it is only a promise.", display.Time(r.LastObserved)))
	}
	return append(caveats, r.Assumptions...)
}
