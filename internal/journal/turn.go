package journal

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/report"
)

// Even a routine amendment can make a go of a phase that was none. So when one is saved, the ledger notes the phases
// that are not a go. Once the run's reports are complete, any of those that has become a go is a turn: it gets an
// entry, every later report shows it, and the gate asks for a reason.

// turns is what a run needs to tell a turn when its reports come.
type turns struct {
	// Unsettled holds the amendments that may yet turn a phase into a go. Branches share the list.
	Unsettled []unsettled `json:"unsettled,omitempty"`
}

// lastDecisions outlasts the reports that a change drops.
type lastDecisions struct {
	// LastDecided holds the phases that were not a go when they last had a report, as of the last amendment or step.
	LastDecided []priorDecision `json:"last_decided,omitempty"`
}

// inheritTurns starts a branch with its parent's amendments, settled or not.
func (b *runRecord) inheritTurns(parent *runRecord) {
	b.Amendments, b.Unsettled = parent.Amendments, parent.Unsettled
}

// reviseUnsettled changes a copy of each.
func (t *turns) reviseUnsettled(change func(*unsettled)) {
	t.Unsettled = slices.Clone(t.Unsettled)
	for i := range t.Unsettled {
		change(&t.Unsettled[i])
	}
}

// An unsettled amendment has changed phases that have not been a go since.
type unsettled struct {
	report.Amendment
	AtStake []priorDecision `json:"at_stake"`
	// UsersBefore is how many users a real rollover had, if an amendment up to format 7 raised that.
	UsersBefore *int64 `json:"users_before,omitempty"`
	// Direct is set if only a phase's next report counts. Up to format 6 a phase stayed at stake until it was a go.
	Direct bool `json:"direct,omitempty"`
	// Setbacks were known before it, when the run had the Dates.
	Setbacks []priorDecision `json:"setbacks,omitempty"`
	Dates    calendar        `json:"dates,omitempty"`
}

func (u unsettled) matters() bool { return len(u.AtStake)+len(u.Setbacks) > 0 || u.UsersBefore != nil }

// A priorDecision is the one that a phase had before an amendment. It is empty if the report had not arrived.
type priorDecision struct {
	Step string          `json:"step"`
	Was  report.Decision `json:"was,omitempty"`
	// Withstood is set if the amendment alone did not make it a go, or another came before that was known.
	Withstood bool `json:"withstood,omitempty"`
	// Irreversible is set if the step was. A reversible one that has its id later on is another step.
	Irreversible bool `json:"irreversible,omitempty"`
}

func (s priorDecision) sameStep(other priorDecision) bool { return s.Step == other.Step }

func (u unsettled) turnPhrase(s priorDecision) string {
	turn := fmt.Sprintf("%s from %s into a go", s.Step, cmp.Or(string(s.Was), "incomplete"))
	switch {
	case s.Was == report.Go:
		return fmt.Sprintf("added users without whom %s may not be a go", s.Step)
	case !s.Withstood:
		return "turned " + turn
	case u.Direct:
		return "was one of several that turned " + turn
	}
	return "may have helped to turn " + turn
}

// rememberDecisions comes before a change that drops some reports.
func (b *runRecord) rememberDecisions() { b.LastDecided = b.lastDecided() }

// leaveUnsettled notes an amendment that may yet turn a phase.
func (b *runRecord) leaveUnsettled(c Command, open unsettled) {
	if c.Format >= formatSharedTurns {
		b.shareCredit(open.AtStake)
	}
	b.Unsettled = append(slices.Clip(b.Unsettled), open)
}

// lastDecided lists the phases that are not a go or, if their reports are awaited, were none before.
func (b *runRecord) lastDecided() (phases []priorDecision) {
	for i, phase := range b.Phases {
		decision := cmp.Or(b.DecisionOf(i), decisionIn(b.LastDecided, phase.Step))
		if decision != "" && decision != report.Go {
			phases = append(phases, priorDecision{Step: phase.Step, Was: decision})
		}
	}
	return phases
}

func decisionIn(phases []priorDecision, step string) report.Decision {
	if i := slices.IndexFunc(phases, func(s priorDecision) bool { return s.Step == step }); i >= 0 {
		return phases[i].Was
	}
	return ""
}

// shareCredit notes that another amendment changes some phases, so that no earlier one turns them alone.
func (b *runRecord) shareCredit(changed []priorDecision) {
	b.reviseUnsettled(func(u *unsettled) {
		u.AtStake = slices.Clone(u.AtStake)
		for j, s := range u.AtStake {
			u.AtStake[j].Withstood = s.Withstood || slices.ContainsFunc(changed, s.sameStep)
		}
	})
}

// atStake lists the phases that an outline would change, and that are not a go. Amending quickly must hide none.
// So one whose report is awaited counts with its last decision in a rehearsal, and as no go in a real rollover.
func (b *runRecord) atStake(outline Outline, format int) []priorDecision {
	var phases []priorDecision
	for i, phase := range b.Phases {
		decision := b.DecisionOf(i)
		if !b.Actual {
			decision = cmp.Or(decision, decisionIn(b.LastDecided, phase.Step))
		}
		s := priorDecision{
			Step: phase.Step, Was: decision, Irreversible: phase.Irreversible && format >= formatSetbacks,
		}
		switch {
		case i < len(outline.Phases) && outline.Phases[i].Key == phase.Key:
		case decision != "" && decision != report.Go, b.Actual && decision == "" && (i <= b.Saved || b.Forecasts):
			phases = append(phases, s)
		}
	}
	return phases
}

// settle saves the turns that complete reports show.
func (b *runRecord) settle(at time.Time) {
	if len(b.Unsettled) == 0 || !b.Complete() {
		return
	}
	var still []unsettled
	for _, u := range b.Unsettled {
		u = u.on(b.calendar())
		var turned, open []priorDecision
		for _, s := range u.AtStake {
			if now := b.decisionFor(s); now == report.Go {
				turned = append(turned, s)
			} else if now == "" || !u.Direct {
				s.Was, s.Withstood = cmp.Or(s.Was, now), s.Withstood || now != ""
				open = append(open, s)
			}
		}
		if padded := u.padded(b.Run, b.Saved); len(padded) > 0 {
			u.UsersBefore = nil
			if len(turned) == 0 {
				turned = padded
			}
		}
		if len(turned) > 0 {
			u.Amendment = b.saveTurn(at, u, turned)
		}
		u.AtStake = open
		if u.matters() {
			still = append(still, u)
		}
	}
	b.Unsettled = still
}

// decisionFor is empty for a phase without a report, such as one that a branch has yet to reach.
// If the step was dropped or renamed, the remaining ones answer for it.
func (b *runRecord) decisionFor(s priorDecision) report.Decision {
	phase, kept := b.Find(s.Step)
	switch {
	case kept && (!s.Irreversible || b.Phases[phase].Irreversible):
		return b.DecisionOf(phase)
	case b.IsGoFrom(b.Saved):
		return report.Go
	}
	return ""
}

// IsGoFrom reports whether a phase and all later ones are a go on every seed.
func (r Run) IsGoFrom(phase int) bool {
	for phase < len(r.Phases) && r.DecisionOf(phase) == report.Go {
		phase++
	}
	return phase >= len(r.Phases)
}

// saveTurn returns the amendment as reports show it from now on.
func (b *runRecord) saveTurn(at time.Time, u unsettled, turned []priorDecision) report.Amendment {
	amendment := u.Amendment
	entry := Entry{Kind: KindTurn, Step: turned[0].Step, Actor: amendment.Actor, Amendment: amendment.Entry}
	for _, s := range turned {
		entry.Changes = append(entry.Changes, u.turnPhrase(s))
		amendment.Turned = append(slices.Clip(amendment.Turned), s.Step)
		if !slices.Contains(b.Turned, s.Step) {
			b.Turned = append(slices.Clip(b.Turned), s.Step)
		}
	}
	b.append(at, entry)
	amendment.Changes = slices.Concat(amendment.Changes, entry.Changes)

	// Readers and branches share the list, so it is replaced and not changed.
	b.Amendments = slices.Clone(b.Amendments)
	same := func(a report.Amendment) bool { return a.Entry == amendment.Entry }
	if i := slices.IndexFunc(b.Amendments, same); i >= 0 {
		amendment.NotRoutine = b.Amendments[i].NotRoutine
		b.Amendments[i] = amendment
		return amendment
	}
	b.Amendments = append(b.Amendments, amendment)
	slices.SortStableFunc(b.Amendments, func(x, y report.Amendment) int { return x.At.Compare(y.At) })
	return amendment
}
