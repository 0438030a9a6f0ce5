package journal

import (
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

// savedStep returns a step's entry, with the date that its last correction gave it.
func (b *runRecord) savedStep(step string) Entry {
	entry := b.latest(KindStep, step)
	if corrected := b.latest(KindCorrection, step); corrected.Seq > 0 {
		entry.PerformedAt = corrected.PerformedAt
	}
	return entry
}
