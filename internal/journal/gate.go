package journal

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
)

// approvalDigits is the length of a run's approval. Operators type it, and know it as the seal.
const approvalDigits = 16

// approval names all on which the next step would rest, if that is irreversible and the reports are complete.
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
	if revision := b.revision(); revision != "0" {
		names = append(names, revision)
	}
	return Hash([]byte(strings.Join(names, "\n")))[:approvalDigits]
}

// ofReport returns the report's seal, given that or one for a date.
func ofReport(seal string) string {
	seal, _, _ = strings.Cut(seal, "-")
	return seal
}

// hasSeal reports whether a command names the run's seal, for any date.
func (b *runRecord) hasSeal(c Command, seal string) bool {
	return seal == b.approval() || c.Format >= formatWholeSeals && ofReport(seal) == b.approval()
}

// sealFor returns the seal that covers a step's objections, and whether the report had any. It is the report's,
// with a suffix if the step's date brings further ones.
func (b *runRecord) sealFor(c Command, all objections) (seal string, warned bool) {
	shown := slices.DeleteFunc(b.asPlanned(c.Format, c.At, c.Step.Found), func(o objection) bool {
		return o.subject == subjectSeenTooEarly
	})
	var further []string
	for _, o := range slices.DeleteFunc(slices.Clone(all), shown.has) {
		further = append(further, o.subject)
	}
	if len(further) == 0 || c.Format < formatWholeSeals {
		return b.approval(), len(shown) > 0
	}
	return b.approval() + "-" + Hash([]byte(strings.Join(further, "\n")))[:approvalDigits/2], len(shown) > 0
}

// checkGate asks that a reason and the approvals answer every objection to a step. It returns the approvers.
func (b *runRecord) checkGate(c Command, forecast *runRecord) (approvers []string, _ error) {
	request, all := *c.Step, b.objections(c, forecast)
	seal, warned := b.sealFor(c, all)
	// If the report had no objection, a reason can only be meant for those of the date.
	further := seal != b.approval() && request.Approval != seal && warned
	if further || request.SealUnread && b.SinceStep.mayHaveMissed(c.Actor, all) {
		return nil, fault.Refusedf("the step %s is irreversible, and %s", request.ID, all).
			WithFix("some of that may be new to you; to go on all the same, write down why (--reason), "+
				"and give --seal %s", seal)
	}
	approvers = b.approversOf(c.Actor, request.Reason, seal)
	return approvers, cmp.Or(demandReason(request, all), b.checkApprovals(c, seal, len(approvers)))
}

// checkSeal refuses an irreversible step whose operator has not seen the record as it stands.
func (b *runRecord) checkSeal(c Command) error {
	request := *c.Step
	strict := b.Actual && c.Format >= formatForecasts
	switch {
	case strict && !b.Forecasts:
		return fault.Refusedf("the step %s is irreversible, and run %s was judged under the earlier rule",
			request.ID, b.Name).
			WithFix("judge it anew with `rollcall amend RUN --new-model`")
	case strict && request.Approval == "":
		return fault.Refusedf("the step %s is irreversible, and names no seal of complete reports", request.ID).
			WithFix("read the report, and ask again with its seal")
	case request.Approval != "" && !b.hasSeal(c, request.Approval):
		return fault.Refusedf("the step %s names another seal than the reports of run %s now have", request.ID, b.Name).
			WithFix("read the report, and ask again with its seal")
	}
	return nil
}

func demandReason(request Step, all objections) error {
	if len(all) == 0 || strings.TrimSpace(request.Reason) != "" {
		return nil
	}
	return fault.Refusedf("the step %s is irreversible, and %s", request.ID, all).
		WithFix("to go on all the same, write down why (--reason)")
}

// Latest returns the phase's seal or, before its step is saved, its forecast. It is nil if there is neither.
func (p Phase) Latest() *Sealed { return cmp.Or(p.Seal, p.Forecast) }

// Awaits reports whether the run would now take a report for a phase, as its seal or as its forecast.
func (r Run) Awaits(phase int) bool {
	return r.Phases[phase].Latest() == nil && (phase <= r.Saved || r.Forecasts)
}
