package journal

import (
	"cmp"
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// sealDigits is the length of a run's seal. Operators type it.
const sealDigits = 16

// seal names the reports on which the next step would rest, if that is irreversible and they are complete.
func (b *book) seal() string {
	if !b.next().Irreversible || !b.Complete() {
		return ""
	}
	names := []string{b.Name, b.next().Step}
	for _, phase := range b.Phases {
		if sealed := phase.Latest(); sealed != nil {
			names = append(names, sealed.Report)
		}
	}
	return Hash([]byte(strings.Join(names, "\n")))[:sealDigits]
}

// checkGate asks of an irreversible step that its operator has seen the reports as they stand, and
// in the record of an actual rollover that these are a go. Incomplete reports are left to saveStep.
func (b *book) checkGate(c Command) error {
	request := *c.Step
	if !b.next().Irreversible || !b.Complete() {
		return nil
	}
	// Commands of format 1 named no seal, and knew no forecast.
	strict := b.Actual && c.Format > 1
	switch {
	case strict && !b.Forecasts:
		return fault.Refusedf("the step %s is irreversible, and run %s was judged under the earlier rule", request.ID, b.Name).
			WithFix("judge it anew with `rollcall amend RUN --new-model`")
	case strict && request.Seal == "":
		return fault.Refusedf("the step %s is irreversible, and names no seal of complete reports", request.ID).
			WithFix("read the report, and ask again with its seal")
	case request.Seal != "" && request.Seal != b.seal():
		return fault.Refusedf("the step %s names another seal than the reports of run %s now have", request.ID, b.Name).
			WithFix("read the report, and ask again with its seal")
	}
	return demandReason(request, b.NeedsReason())
}

// NeedsReason says why the next irreversible step of a real rollover would need a reason, or returns "".
func (r Run) NeedsReason() string {
	if !r.Actual {
		return ""
	}
	switch obstacle := firstObstacle(r.Phases[r.Saved:], ""); {
	case obstacle != "":
		return obstacle
	case len(r.Turned) > 0:
		return "an amendment turned " + strings.Join(r.Turned, ", ") + " into a go"
	case r.Promised:
		return "the go rests on promises"
	case r.Guessed:
		return "the go rests on what was assumed for want of input"
	case r.DroppedInDoubt:
		return "an amendment dropped resolvers while the run rested on promises or assumptions"
	}
	return ""
}

// firstObstacle words the first phase that is not a go, among the current one and those after it.
func firstObstacle(phases []Phase, where string) string {
	what := "decision"
	for _, phase := range phases {
		if sealed := phase.Latest(); sealed != nil && sealed.Decision != report.Go {
			return fmt.Sprintf("the %s for %s is %s%s", what, phase.Step, sealed.Decision, where)
		}
		what = "forecast"
	}
	return ""
}

// checkReason demands a reason unless the current phase, which comes first, and the later ones are all a go.
func checkReason(request Step, phases []Phase, where string) error {
	return demandReason(request, firstObstacle(phases, where))
}

func demandReason(request Step, obstacle string) error {
	if obstacle == "" || strings.TrimSpace(request.Reason) != "" {
		return nil
	}
	return fault.Refusedf("the step %s is irreversible, and %s", request.ID, obstacle).
		WithFix("to go on all the same, write down why (--reason)")
}

// Latest returns the phase's seal or, before its step is saved, its forecast. It is nil if there is neither.
func (p Phase) Latest() *Sealed { return cmp.Or(p.Seal, p.Forecast) }

// Awaits reports whether the run would now take a report for a phase, as its seal or as its forecast.
func (r Run) Awaits(phase int) bool {
	return r.Phases[phase].Latest() == nil && (phase <= r.Saved || r.Forecasts)
}
