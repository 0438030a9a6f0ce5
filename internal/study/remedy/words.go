package remedy

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

var leverNames = map[Lever]string{
	Owners: "fixes by owners", Later: "a later schedule", Capacity: "more capacity", Response: "a smaller response",
	Spread:  "spread restarts",
	Mixture: "a mixture",
	Wait:    "a checkpoint",
}

// Outcome says what the search came to.
func (r *Result) Outcome() string {
	var text string
	switch {
	case r.Decision == report.Go && len(r.Warnings) > 0:
		text = "As forecast it needs no remedy."
	case r.Decision == report.Go:
		text = "It needs no remedy."
	case r.Stopped:
		text = fmt.Sprintf("The search was stopped after %s, and had found %s.",
			display.Plural(r.Rehearsals, "rehearsal"), display.Plural(len(r.Options), "option"))
	case len(r.Options) == 0:
		text = fmt.Sprintf("Nothing that was tried in %s makes it a go.", display.Plural(r.Rehearsals, "rehearsal"))
	default:
		text = fmt.Sprintf("%s found %s.",
			display.Plural(r.Rehearsals, "rehearsal"), display.Plural(len(r.Options), "option"))
	}
	var levers []string
	for _, lever := range r.NotEnough {
		levers = append(levers, leverNames[lever])
	}
	if len(levers) > 0 {
		text += " Not enough: " + strings.Join(levers, "; ") + "."
	}
	for _, warning := range r.Warnings {
		text += " " + warning
	}
	if r.Past != "" {
		text += fmt.Sprintf(" The phase %s was not a go, but it is over: only what lies ahead counts here.", r.Past)
	}
	if n := r.Ownerless; n.Resolvers > 0 && len(r.Options) == 0 {
		text += fmt.Sprintf(" Nobody can be asked about %s in trouble, with %s: find their owners first.",
			display.Plural(n.Resolvers, "resolver"), display.Plural(n.Users, "user"))
	}
	return text
}

// OnUnknowns introduces TestFirst.
func (r *Result) OnUnknowns() string {
	text := "Unknown resolvers keep it from a go. It would be within its limits if those of " +
		display.Plural(len(r.TestFirst), "owner") + " were tested, and all proved sound."
	if r.Decision == report.NoGo {
		return "After that change, u" + text[1:]
	}
	return text
}

// Outcome says how the option's rehearsal came out.
func (o *Option) Outcome() string {
	if o.Decision != report.Go {
		return o.Reason
	}
	margin := display.Plural(o.Margin, "user")
	text := fmt.Sprintf("It is a go with a margin of %s, and with %d of %d other seeds.", margin, o.Goes, o.OtherSeeds)
	if o.SeedsWithRoom > 0 {
		text = fmt.Sprintf("It is a go with a margin of %s. On %d of %d other seeds there is room for as much "+
			"overload, but theirs was not played.", margin, o.SeedsWithRoom, otherSeeds)
	}
	if len(o.Asks) > 0 {
		text += " That rests on promises, each kept on the last day allowed."
	} else if o.Promised {
		text += " That rests on promises that the population already has."
	}
	if o.Rough {
		text += " The search stopped at its limit of rehearsals, so a little less may do."
	}
	return text
}

// Overdue warns of a real rollover's option that needs something done on a day before that of now.
// The record's present does not follow the clock, so the search cannot rule that out.
func (r *Result) Overdue(o *Option, now time.Time) string {
	dates := []time.Time{o.CapacityFrom}
	for _, ask := range o.Asks {
		dates = append(dates, ask.By)
	}
	for _, move := range o.Moves {
		dates = append(dates, move.To)
	}
	i := slices.IndexFunc(dates, func(date time.Time) bool { return hasPassed(date, now) })
	if !r.Actual || i < 0 {
		return ""
	}
	return fmt.Sprintf("But %s has passed, so this is a go only if it was done by then. "+
		"Give `amend --update` what you observe today, and search again.", display.Time(dates[i]))
}

func hasPassed(date, now time.Time) bool { return !date.IsZero() && date.Before(now.Truncate(day)) }
