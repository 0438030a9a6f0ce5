package journal

import (
	"slices"

	"halvard.example/rollcall/report"
)

// Other dates are exempt, so they could hide a turn: an amendment that comes while the planned dates are a go may be
// what makes other dates one. So an amendment of a real rollover also notes the dates that have been seen to be no go,
// in its own plans or in the branches that forecast a step. Their phases are at stake once the run comes nearer to
// those dates than to the ones that it had.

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

// distance adds up how far apart the steps are that both calendars have.
func (c calendar) distance(other calendar) (seconds int64) {
	for step, date := range c {
		if theirs, ok := other[step]; ok {
			seconds += max(date-theirs, theirs-date)
		}
	}
	return seconds
}

// A setback is a calendar on which some phases were no go.
type setback struct {
	Dates  calendar   `json:"dates"`
	Phases []standing `json:"phases"`
}

// withSetback adds a run's calendar to a list, if it is known to be no go in some phase from the given one on.
func withSetback(setbacks []setback, r Run, from int) []setback {
	s := setback{Dates: r.calendar()}
	for i := from; i < len(r.Phases); i++ {
		if decision := r.DecisionOf(i); decision != "" && decision != report.Go {
			s.Phases = append(s.Phases, standing{Step: r.Phases[i].Step, Was: decision, Withstood: true})
		}
	}
	if len(s.Phases) == 0 || len(s.Dates) == 0 {
		return setbacks
	}
	return append(slices.Clip(setbacks), s)
}

// setbacksFor lists those that an amendment answers for: the run's own, and those forecast for its next step.
func (l *Ledger) setbacksFor(b *runRecord, c Command) []setback {
	if c.Format < 4 || !b.Actual || c.Amend.Exempt {
		return nil
	}
	setbacks := b.Setbacks
	for _, s := range l.oldestFirst() {
		if s.Parent != b.Name || !s.forecasts() {
			continue
		}
		if forecast := l.peek(s.Name); forecast != nil && forecast.Shared == b.Saved {
			setbacks = withSetback(setbacks, forecast.Run, b.Saved)
		}
	}
	return setbacks
}

// on returns the amendment as it stands if the run has these dates.
func (u unsettled) on(dates calendar) unsettled {
	var further []setback
	for _, s := range u.Setbacks {
		if dates.distance(s.Dates) >= dates.distance(u.Dates) {
			further = append(further, s)
			continue
		}
		for _, phase := range s.Phases {
			if !slices.ContainsFunc(u.AtStake, phase.sameStep) {
				u.AtStake = append(slices.Clip(u.AtStake), phase)
			}
		}
	}
	u.Setbacks = further
	return u
}

// turnedOn lists the phases that a forecast for other dates brings to be at stake, and shows to be a go.
func (u unsettled) turnedOn(forecast Run) []standing {
	return slices.DeleteFunc(slices.Clone(u.on(forecast.calendar()).AtStake[len(u.AtStake):]), func(s standing) bool {
		phase, kept := forecast.Find(s.Step)
		return kept && forecast.DecisionOf(phase) != report.Go
	})
}

// forgetSetbacks follows an irreversible step.
func (b *runRecord) forgetSetbacks() {
	b.Setbacks, b.Unsettled = nil, slices.Clone(b.Unsettled)
	for i := range b.Unsettled {
		b.Unsettled[i].Setbacks = nil
	}
}
