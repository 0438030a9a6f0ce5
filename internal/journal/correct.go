package journal

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// A Correction gives a saved step of a real rollover another date. The step's own entry stays as it is.
// In all else it is an amendment, so one that turns a phase into a go is marked like any other.
type Correction struct {
	Step        string    `json:"step"`
	PerformedAt time.Time `json:"performed_at"`
	// Worsens is set if an approved step is saved, and some phase has a worse decision with that date.
	Worsens bool `json:"worsens,omitempty"`
}

// CheckCorrection says why a run would not take a correction with this reason, whatever its date.
func (r Run) CheckCorrection(c Correction, reason string) error {
	phase, _ := r.Find(c.Step)
	switch {
	case c.PerformedAt.IsZero() || strings.TrimSpace(reason) == "":
		return fault.BadInputf("a correction needs the right date and a reason").
			WithFix("give --performed and --reason")
	case !r.Actual:
		return fault.Refusedf("run %s is a rehearsal, and has no dates performed", r.Name).
			WithFix("try another date with `rollcall branch`")
	case phase < 1 || phase > r.Saved:
		return fault.Refusedf("run %s has not saved the step %s, so there is nothing to correct", r.Name, c.Step)
	}
	return nil
}

// GuardsCorrections reports whether one that worsens a decision needs approvals.
func (r Run) GuardsCorrections() bool { return r.ApprovalsNeeded > 0 && r.LastIrreversible() > 0 }

// checkCorrection lets a correction be repeated exactly. Otherwise it must change the date.
func (b *runRecord) checkCorrection(request Amend) error {
	c := request.Corrects
	if c == nil {
		return nil
	}
	if err := b.CheckCorrection(*c, request.Reason); err != nil {
		return err
	}
	if request.Inputs == b.Inputs && b.latest(KindCorrection, c.Step).Reason != request.Reason {
		return fault.Refusedf("the step %s already has the date %s", c.Step, display.Time(c.PerformedAt))
	}
	return nil
}

// correctionSeal names a correction of the record as it stands. The part before the dash is the same for all.
func (b *runRecord) correctionSeal(c Correction) string {
	record := fmt.Appendln(nil, b.Name, b.Plan, b.Population, b.Saved, b.revision())
	date := fmt.Append(nil, c.Step, c.PerformedAt.Unix())
	return Hash(record)[:approvalDigits] + "-" + Hash(date)[:approvalDigits/2]
}

// correctors names those who have approved a command's correction, if that needs it.
func (b *runRecord) correctors(c Command) ([]string, error) {
	correction := c.Amend.Corrects
	if correction == nil || !correction.Worsens {
		return nil, nil
	}
	seal := b.correctionSeal(*correction)
	names := b.approversOf(c.Actor, c.Amend.Reason, seal)
	if len(names) >= b.ApprovalsNeeded {
		return names, nil
	}
	return nil, fault.Refusedf(
		"that date of %s makes a decision worse, which needs the approval of %s, but has %d",
		correction.Step, display.Plural(b.ApprovalsNeeded, "other operator"), len(names)).
		WithFix("have each run `rollcall approve %s %s --seal %s` with the very same --reason",
			display.Argument(b.Name), display.Argument(correction.Step), seal)
}

// savedStep returns a step's entry, with the date that its last correction gave it.
func (b *runRecord) savedStep(step string) Entry {
	entry := b.latest(KindStep, step)
	if corrected := b.latest(KindCorrection, step); corrected.Seq > 0 {
		entry.PerformedAt = corrected.PerformedAt
	}
	return entry
}

// isOfCorrection reports whether an approval of a saved step names a correction's seal, or takes such a one back.
// That may still be on its way, unless the take-back comes too late for an approval with which the step was saved.
func (b *runRecord) isOfCorrection(c Command) bool {
	if c.Approve.TakeBack {
		used := func(e Entry) bool {
			return e.Kind != KindVoid && e.Step == c.Approve.Step && slices.Contains(e.Approvers, c.Actor)
		}
		standing := slices.DeleteFunc(b.approvalEntries(), func(e Entry) bool { return e.Actor != c.Actor })
		if len(standing) > 0 {
			return standing[0].Step == c.Approve.Step
		}
		return !slices.ContainsFunc(b.Entries, used)
	}
	return ofReport(c.Approve.Seal) == ofReport(b.correctionSeal(Correction{}))
}
