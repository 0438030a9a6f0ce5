package journal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/report"
)

// Found holds the objections that only the plans, populations and logs can show. The ledger reads none of those, so the
// service looks for them, and each step and approval brings them along. They follow from what the seal covers.
type Found struct {
	// Foreseen is some evidence that was entered before its date and has not been taken back: see Arrivals.
	Foreseen *Evidence `json:"foreseen,omitempty"`
	Thin     *Thin     `json:"thin,omitempty"`
	// LostUsers is set up to format 7.
	LostUsers *LostUsers `json:"lost_users,omitempty"`
	// Helped lists, in format 6, the steps that would be no go without an amendment which came before the bad news.
	Helped []string `json:"helped,omitempty"`
	// Loosened lists the steps whose go may rest on an earlier plan's terms, up to format 7.
	Loosened []string `json:"loosened,omitempty"`
	Review
	// Unchecked says why they could not all be looked for.
	Unchecked string `json:"unchecked,omitempty"`
}

// An objection is one cause for which an irreversible step needs a reason.
type objection struct {
	text string
	// subject is the same for the same cause, on whichever date and in whichever words.
	subject string
	// dated is set if the step might not meet it on another date.
	dated bool
}

type objections []objection

// add passes over an empty text, and over a subject that the list has. The subject defaults to the text.
func (all *objections) add(o objection) {
	o.subject = cmp.Or(o.subject, o.text)
	if o.text != "" && !all.has(o) {
		*all = append(*all, o)
	}
}

func (all *objections) addIf(applies bool, text string) {
	if applies {
		all.add(objection{text: text})
	}
}

func (all objections) has(o objection) bool {
	return slices.ContainsFunc(all, func(other objection) bool { return other.subject == o.subject })
}

// String names them all, since one reason lets a step past all of them.
func (all objections) String() string {
	var texts report.Objections
	for _, o := range all {
		texts = append(texts, o.text)
	}
	return texts.String()
}

// objections lists all that speaks against a command's step, from the record as it stands.
// The forecast is that for its date, or nil for the planned one.
func (b *runRecord) objections(c Command, forecast *runRecord) (all objections) {
	if !b.Actual {
		if forecast != nil {
			b.objectOnDate(&all, forecast.Run)
		}
		return all
	}
	for i := b.Saved; i < len(b.Phases); i++ {
		all.add(objection{text: b.shortfall(i, b.Saved)})
	}
	turned := b.turnedWith(c.Step.Helped)
	all.addIf(len(turned) > 0, "an amendment turned "+strings.Join(turned, ", ")+" into a go")
	if c.Format >= formatRoutine {
		all.add(b.objectToAmendments())
	}
	signals, departures := b.reviewedSignals(c.Step.Review), b.departures(c.Step.Review)
	if signals.Lags() {
		all.add(objection{text: signals.String()})
	}
	all.add(objection{text: cmp.Or(c.Step.Lacking, b.summedLacks()).obstacle()})
	all.add(c.Step.unlogged())
	all.addIf(b.RivalTag, "a key has been given two tags, and nothing shows which is its own")
	all.addIf(departures.Departs(), departures.String())
	b.objectToBasis(&all, c.Format)
	all.addIf(b.DroppedInDoubt, "an amendment dropped resolvers while the run rested on promises or assumptions")
	all.addIf(b.Unassumed, "an amendment deleted an assumption without answering it")
	all.addFound(c.Step.Found, false)
	if !signals.Lags() {
		all.add(b.lagOnDate(c, c.Step.Review))
	}
	all.add(b.outdatedSignals(c))
	all.add(b.lateEvidence(c))
	all.add(b.earlyEvidence(c))
	all.add(objection{text: b.seenTooEarly(c), subject: subjectSeenTooEarly, dated: true})
	if forecast != nil {
		b.objectOnDate(&all, forecast.Run)
		all.addFound(c.Step.FoundOnDate, true)
		if onDate := c.Step.FoundOnDate.Review; len(onDate.Days) > 0 {
			all.add(b.lagOnDate(c, onDate))
		}
		onDate := b.departures(c.Step.FoundOnDate.Review)
		if c.Format >= formatOneMargin && len(onDate) > len(departures) {
			all.add(objection{text: onDate.String(), dated: true})
		}
	}
	return all
}

// formatBasis objects to promises and assumptions also beside a worse decision, which they may have bettered too.
const formatBasis = 8

func (b *runRecord) objectToBasis(all *objections, format int) {
	isGo, what := b.IsGoFrom(b.Saved), "the forecast"
	if isGo {
		what = "the go"
	}
	add := func(applies bool, basis string) {
		if applies && (isGo || format >= formatBasis) {
			all.add(objection{text: what + " rests on " + basis, subject: "the go rests on " + basis})
		}
	}
	add(b.Promised || b.PromisedInstalls, "promises")
	add(b.Guessed, "what was assumed for want of input")
}

func (all *objections) addFound(found Found, dated bool) {
	if thin := found.Thin; thin != nil {
		text := thin.Step + " may be a go only because amendments " + strings.Join(thin.Eased, ", and ")
		all.add(objection{text, "thin", dated})
	}
	if lost := found.LostUsers; lost != nil {
		all.add(objection{lost.obstacle(), "users lost by " + lost.Largest, dated})
	}
	if len(found.Loosened) > 0 {
		text := strings.Join(found.Loosened, ", ") + " may be a go only because an amendment loosened the plan's limits"
		all.add(objection{text + " or its end", "loosened", dated})
	}
	if found.Unchecked != "" {
		all.add(objection{"part of the record cannot be checked (" + found.Unchecked + ")", "unchecked", dated})
	}
}

// shortfall words the worst decision of a phase on any seed. It is empty for a go.
func (r Run) shortfall(phase, current int) string {
	worst, what := r.DecisionOf(phase), "forecast"
	seed := slices.IndexFunc(r.ReportsFor(phase), func(s *Sealed) bool { return s != nil && s.Decision == worst })
	if seed < 0 || worst == report.Go {
		return ""
	}
	if phase == current {
		what = "decision"
	}
	text := fmt.Sprintf("the %s for %s is %s", what, r.Phases[phase].Step, worst)
	if seed > 0 {
		text += fmt.Sprintf(" with seed %d", r.Seeds[seed-1].Seed)
	}
	return text
}

// objectOnDate adds what is worse on the date that another run has forecast.
func (b *runRecord) objectOnDate(all *objections, forecast Run) {
	add := func(text, subject string) {
		all.add(objection{text + " on that date, as run " + forecast.Name + " shows", subject, true})
	}
	for i := b.Saved; i < len(forecast.Phases); i++ {
		text, is := forecast.shortfall(i, b.Saved), forecast.DecisionOf(i)
		known := i < len(b.Phases) && (b.DecisionOf(i) == is || b.DecisionOf(i) == report.NoGo)
		if text != "" && !known {
			add(text, fmt.Sprint(forecast.Phases[i].Step, " is ", is))
		}
	}
	for _, u := range b.Unsettled {
		if turned := append(u.padded(forecast, b.Saved), u.turnedOn(forecast)...); len(turned) > 0 {
			add("an amendment "+u.turnPhrase(turned[0]), u.turnPhrase(turned[0]))
		}
	}
}

// asPlanned returns the objections that a dry run of the next step would meet on its planned date.
func (b *runRecord) asPlanned(format int, now time.Time, found Found) objections {
	step := &Step{PerformedAt: b.next().From, Found: found}
	return b.objections(Command{Format: format, At: now, Step: step, dryRun: true}, nil)
}

// Object gives a report the objections to a run's next step on its planned date, and the findings behind them.
// It fails with ErrStale if the seal has changed.
func (l *Ledger) Object(to *report.Report, run Run, found Found, now time.Time) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b := l.peek(run.Name)
	if b == nil || b.approval() != run.Approval {
		return cmp.Or(l.failure(), error(ErrStale))
	}
	for _, o := range b.asPlanned(CommandFormat, now, found) {
		if o.dated {
			o.text += " (if that keeps its planned date)"
		}
		to.Objections = append(to.Objections, o.text)
	}
	if found.Thin != nil {
		to.Amendments = b.withEasings(found.Thin)
	}
	to.Signals, to.Watch = b.reviewedSignals(found.Review), b.reviewedWatch(found.Review)
	return nil
}
