package journal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// approvalDigits is the length of a run's approval. Operators type it, and know it as the seal.
const approvalDigits = 16

// approval names the reports on which the next step would rest, if that is irreversible and they are complete.
func (b *runRecord) approval() string {
	if !b.next().Irreversible || !b.Complete() {
		return ""
	}
	names := []string{b.Name, b.next().Step}
	for i, phase := range b.Phases {
		if sealed := phase.Latest(); sealed != nil {
			names = append(names, sealed.Report)
		}
		if b.Actual {
			for _, sealed := range b.ReportsFor(i)[1:] {
				names = append(names, sealed.Report)
			}
		}
	}
	if b.LastLag != "" {
		names = append(names, b.LastLag)
	}
	return Hash([]byte(strings.Join(names, "\n")))[:approvalDigits]
}

// checkGate asks of an irreversible step that its operator has seen the reports as they stand, and
// in the record of an actual rollover that these are a go. Incomplete reports are left to saveStep.
func (b *runRecord) checkGate(c Command) error {
	request := *c.Step
	if !b.next().Irreversible || !b.Complete() {
		return nil
	}
	strict := b.Actual && c.Format >= formatForecasts
	switch {
	case strict && !b.Forecasts:
		return fault.Refusedf("the step %s is irreversible, and run %s was judged under the earlier rule",
			request.ID, b.Name).
			WithFix("judge it anew with `rollcall amend RUN --new-model`")
	case strict && request.Approval == "":
		return fault.Refusedf("the step %s is irreversible, and names no seal of complete reports", request.ID).
			WithFix("read the report, and ask again with its seal")
	case request.Approval != "" && request.Approval != b.approval():
		return fault.Refusedf("the step %s names another seal than the reports of run %s now have", request.ID, b.Name).
			WithFix("read the report, and ask again with its seal")
	}
	return demandReason(request, together(
		b.NeedsReason(), request.LostUsers.obstacle(), b.lagOnDate(c), b.outdatedSignals(c), b.earlyEvidence(c)))
}

// NeedsReason says why the next irreversible step of a real rollover would need a reason, or returns "".
func (r Run) NeedsReason() string {
	if !r.Actual {
		return ""
	}
	var causes []string
	add := func(applies bool, cause string) {
		if applies {
			causes = append(causes, cause)
		}
	}
	obstacle := r.obstacleFrom(r.Saved)
	add(len(r.Turned) > 0, "an amendment turned "+strings.Join(r.Turned, ", ")+" into a go")
	if r.Signals.Lags() {
		causes = append(causes, r.Signals.String())
	}
	add(r.Watch.Departs(), r.Watch.String())
	add(obstacle == "" && (r.Promised || r.PromisedInstalls), "the go rests on promises")
	add(obstacle == "" && r.Guessed, "the go rests on what was assumed for want of input")
	add(r.DroppedInDoubt, "an amendment dropped resolvers while the run rested on promises or assumptions")
	add(r.Unassumed, "an amendment deleted an assumption without answering it")
	return together(obstacle, together(causes...))
}

// together joins the causes that are not empty. One reason lets a step past all of them, so all must be named.
func together(causes ...string) string {
	return strings.Join(slices.DeleteFunc(causes, func(cause string) bool { return cause == "" }), ", and ")
}

// obstacleFrom words the first phase that is not a go on some seed, among the current one and those after it.
func (r Run) obstacleFrom(current int) string {
	what := "decision"
	for i := current; i < len(r.Phases); i++ {
		for seed, sealed := range r.ReportsFor(i) {
			if sealed == nil || sealed.Decision == report.Go {
				continue
			}
			obstacle := fmt.Sprintf("the %s for %s is %s", what, r.Phases[i].Step, sealed.Decision)
			if seed > 0 {
				obstacle += fmt.Sprintf(" with seed %d", r.Seeds[seed-1].Seed)
			}
			return obstacle
		}
		what = "forecast"
	}
	return ""
}

// obstacleOnDate says why the next step would need a reason on the date that another run has forecast.
func (b *runRecord) obstacleOnDate(forecast Run) string {
	obstacle := forecast.obstacleFrom(b.Saved)
	for _, u := range b.Unsettled {
		if turned := append(u.padded(forecast, b.Saved), u.turnedOn(forecast)...); obstacle == "" && len(turned) > 0 {
			obstacle = "an amendment " + turned[0].turnPhrase()
		}
	}
	if obstacle == "" {
		return ""
	}
	return obstacle + " on that date, as run " + forecast.Name + " shows"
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
