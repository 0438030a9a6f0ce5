package journal

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/report"
)

// No list of the ways to make a go easier could be complete, so the ledger judges an amendment by what comes of it.
// When one is saved, it notes the phases that are not a go. Whenever the run's reports are complete, any of those
// that has become a go is a turn: it gets an entry, every later report shows it, and the gate asks for a reason.
// A phase stays noted until then, since a go that an exempt amendment completes may need the earlier one too.

// An unsettled amendment has changed phases that have not been a go since.
type unsettled struct {
	report.Amendment
	AtStake []standing `json:"at_stake"`
}

// A standing is the decision that a phase had before an amendment. It is empty if the report had not arrived.
type standing struct {
	Step string          `json:"step"`
	Was  report.Decision `json:"was,omitempty"`
	// Withstood is set if the amendment alone did not make it a go.
	Withstood bool `json:"withstood,omitempty"`
}

func (s standing) turnPhrase() string {
	verb := "turned"
	if s.Withstood {
		verb = "may have helped to turn"
	}
	return fmt.Sprintf("%s %s from %s into a go", verb, s.Step, cmp.Or(string(s.Was), "incomplete"))
}

// atStake lists the phases that an outline would change, and that are not a go.
// In a real rollover, neither is one whose report is still awaited, or amending quickly would hide it.
func (b *book) atStake(outline Outline) []standing {
	var phases []standing
	for i, phase := range b.Phases {
		switch sealed := phase.Latest(); {
		case i < len(outline.Phases) && outline.Phases[i].Key == phase.Key:
		case sealed != nil && sealed.Decision != report.Go:
			phases = append(phases, standing{Step: phase.Step, Was: sealed.Decision})
		case b.Actual && b.Awaits(i):
			phases = append(phases, standing{Step: phase.Step})
		}
	}
	return phases
}

// settle saves the turns that complete reports show.
func (b *book) settle(at time.Time) {
	if len(b.Unsettled) == 0 || !b.Complete() {
		return
	}
	var still []unsettled
	for _, u := range b.Unsettled {
		var turned, open []standing
		for _, s := range u.AtStake {
			if now := b.decisionFor(s.Step); now == report.Go {
				turned = append(turned, s)
			} else {
				open = append(open, standing{s.Step, cmp.Or(s.Was, now), s.Withstood || now != ""})
			}
		}
		if len(turned) > 0 {
			u.Amendment = b.saveTurn(at, u.Amendment, turned)
		}
		if len(open) > 0 {
			still = append(still, unsettled{u.Amendment, open})
		}
	}
	b.Unsettled = still
}

// decisionFor is empty for a phase without a report, such as one that a branch has yet to reach.
// If the step was dropped or renamed, the remaining ones answer for it.
func (b *book) decisionFor(step string) report.Decision {
	phase, kept := b.Find(step)
	switch {
	case kept && b.Phases[phase].Latest() != nil:
		return b.Phases[phase].Latest().Decision
	case !kept && firstObstacle(b.Phases[b.Saved:], "") == "":
		return report.Go
	}
	return ""
}

// saveTurn returns the amendment as reports show it from now on.
func (b *book) saveTurn(at time.Time, amendment report.Amendment, turned []standing) report.Amendment {
	entry := Entry{Kind: KindTurn, Step: turned[0].Step, Actor: amendment.Actor, Amendment: amendment.Entry}
	for _, s := range turned {
		entry.Changes = append(entry.Changes, s.turnPhrase())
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
		b.Amendments[i] = amendment
		return amendment
	}
	b.Amendments = append(b.Amendments, amendment)
	slices.SortStableFunc(b.Amendments, func(x, y report.Amendment) int { return x.At.Compare(y.At) })
	return amendment
}
