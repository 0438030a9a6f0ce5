package journal

import (
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/report"
)

// No command of this release follows the rules in this file. They stay so that old logs replay to the same entries.

// Formats 4 to 6 have setbacks.
//
// Other dates are exempt, so they could hide a turn: an amendment that comes while the planned dates are a go may be
// what makes other dates one. So a real rollover remembers its setbacks: the phases that have been seen to be no go on
// other dates, in its own plans or in the branches that forecast a step. An amendment that follows a setback is known
// to be needless only on the dates that the run had then. On any others, those phases are at stake. Nothing measures
// how near two calendars are, since moving or renaming some other step would get around that.

func (c Command) notesSetbacks() bool { return c.Format >= formatSetbacks && c.Format < formatRoutine }

// A calendar has the date of each step, in seconds since 1970.
type calendar map[string]int64

func (r Run) calendar() calendar {
	dates := calendar{}
	for _, phase := range r.Phases {
		if !phase.From.IsZero() {
			dates[phase.Step] = phase.From.Unix()
		}
	}
	return dates
}

// datesBefore is the calendar that a run leaves for an outline. Commands up to format 3 gave it none.
func (r Run) datesBefore(outline Outline) calendar {
	if r.Plan == outline.Plan {
		r.Phases = outline.Phases
	}
	return r.calendar()
}

// withPhases adds those phases to a list whose steps it lacks.
func withPhases(list, phases []priorDecision) []priorDecision {
	for _, phase := range phases {
		if !slices.ContainsFunc(list, phase.sameStep) {
			list = append(slices.Clip(list), phase)
		}
	}
	return list
}

// setbacksFrom lists the phases from some one on that are no go. An amended branch may end before that one.
func (b *runRecord) setbacksFrom(from int) (setbacks []priorDecision) {
	decided := b.lastDecided()
	for _, phase := range b.Phases[min(from, len(b.Phases)):] {
		if was := decisionIn(decided, phase.Step); was != "" {
			setbacks = append(setbacks, setback(phase.Step, was, phase.Irreversible))
		}
	}
	return setbacks
}

func setback(step string, was report.Decision, irreversible bool) priorDecision {
	return priorDecision{Step: step, Was: was, Withstood: true, Irreversible: irreversible}
}

func (b *runRecord) noteSetbacks(setbacks ...priorDecision) {
	b.Setbacks = withPhases(b.Setbacks, setbacks)
}

// setbacksFor lists those on which other dates may bring an amendment to bear. That includes the phases which are no go
// now, and which it leaves alone. A later end bears only on the last phase.
func (b *runRecord) setbacksFor(c Command) []priorDecision {
	if c.Format >= formatRoutine {
		return nil
	}
	if c.Format < formatSetbacks || !b.Actual {
		return b.Setbacks
	}
	setbacks, last := withPhases(b.Setbacks, b.setbacksFrom(b.Saved)), b.Phases[len(b.Phases)-1].Step
	if c.Amend.Prolongs {
		return slices.DeleteFunc(slices.Clone(setbacks), func(s priorDecision) bool { return s.Step != last })
	}
	return setbacks
}

// leaveDates comes before a run adopts an outline, which may have other dates.
func (b *runRecord) leaveDates(c Command, outline Outline) {
	moved := !maps.Equal(b.datesBefore(outline), Run{Phases: outline.Phases}.calendar())
	if c.notesSetbacks() && b.Actual && moved {
		b.noteSetbacks(b.setbacksFrom(b.Saved)...)
	}
}

// followForecast tells a real rollover at once what a forecast of its next step shows, as that branch may be deleted.
// No reader can see the difference, so the rollover keeps its version.
func (l *Ledger) followForecast(c Command) {
	s := l.runs[c.Run]
	if s != nil && s.SeedOf != "" {
		s = l.runs[s.SeedOf]
	}
	if !c.notesSetbacks() || s == nil || !s.forecasts() || l.runs[s.Parent] == nil || !l.runs[s.Parent].actual {
		return
	}
	if b, forecast := l.run(s.Parent), l.run(s.Name); b != nil && forecast != nil && forecast.Shared == b.Saved {
		b.noteSetbacks(forecast.setbacksFrom(b.Saved)...)
		l.dirty[runPrefix+b.Name] = true
	}
}

// recallSetbacks comes before a real rollover moves to another model. Commands up to format 3 noted none, so they are
// taken from its reports on other plans since the last irreversible step, and from the forecasts that are left.
func (l *Ledger) recallSetbacks(b *runRecord, c Command) {
	if !c.notesSetbacks() || !b.Actual || c.Amend.Model == b.Model {
		return
	}
	for _, entry := range slices.Backward(b.Entries) {
		phase, kept := b.Find(entry.Step)
		irreversible := kept && b.Phases[phase].Irreversible
		if entry.Kind == KindStep && irreversible {
			break
		}
		noGo := entry.Seal != nil && entry.Seal.Decision != report.Go
		if noGo && entry.Plan != b.Plan && (!kept || phase >= b.Saved) {
			b.noteSetbacks(setback(entry.Step, entry.Seal.Decision, irreversible))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.runs)) {
		if s := l.runs[name]; s.Parent == b.Name && s.forecasts() {
			if forecast := l.run(name); forecast != nil && forecast.Shared >= b.LastIrreversible() {
				b.noteSetbacks(forecast.setbacksFrom(forecast.Shared)...)
			}
		}
	}
}

// on returns the amendment as it stands if the run has these dates. A rehearsal has none.
func (u unsettled) on(dates calendar) unsettled {
	if len(dates) > 0 && !maps.Equal(dates, u.Dates) {
		u.AtStake, u.Setbacks = withPhases(u.AtStake, u.Setbacks), nil
	}
	return u
}

// turnedOn lists the phases that a forecast for other dates brings to be at stake, and shows to be a go.
func (u unsettled) turnedOn(forecast Run) []priorDecision {
	added := u.on(forecast.calendar()).AtStake[len(u.AtStake):]
	return slices.DeleteFunc(slices.Clone(added), func(s priorDecision) bool {
		phase, kept := forecast.Find(s.Step)
		return kept && forecast.DecisionOf(phase) != report.Go
	})
}

// forgetSetbacks follows an irreversible step. An amendment keeps those that are no go even now.
func (b *runRecord) forgetSetbacks() {
	still := b.setbacksFrom(b.Saved + 1)
	b.Setbacks, b.Unsettled = nil, slices.Clone(b.Unsettled)
	for i, u := range b.Unsettled {
		b.Unsettled[i].Setbacks = nil
		for _, s := range u.Setbacks {
			if slices.ContainsFunc(still, s.sameStep) {
				b.Unsettled[i].Setbacks = append(b.Unsettled[i].Setbacks, s)
			}
		}
	}
}

// noteForeseen is the rule up to format 3, which remembered one date for all evidence.
func (b *runRecord) noteForeseen(now time.Time) {
	switch {
	case IsAhead(b.LastObserved, now):
		b.Foreseen = b.LastObserved
	case b.LastObserved.Before(b.Foreseen):
		b.Foreseen = time.Time{}
	}
}

// standingOfFormat3 is the rule of the commands up to that format, which kept one finding for all keys.
func standingOfFormat3(so *report.Signals, next report.Signals) *report.Signals {
	switch {
	case so == nil:
		return &next
	case !so.Lags():
		if next.Day.Before(so.Day) && (!next.Lags() || 2*so.Sources >= next.Sources) {
			return so
		}
		return &next
	}
	unseen := func(key string) bool { return !slices.Contains(next.Keys, key) }
	if next.Day.Before(so.Day) || 2*next.Sources < so.Sources || slices.ContainsFunc(so.Lagging, unseen) {
		return so
	}
	return &next
}

// turnedWith adds to the run's turns those that a step of format 6 has brought along.
func (b *runRecord) turnedWith(helped []string) []string {
	isTurned := func(step string) bool { return slices.Contains(b.Turned, step) }
	return slices.Concat(b.Turned, slices.DeleteFunc(slices.Clone(helped), isTurned))
}
