package journal

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// The second person.
//
// A real rollover may be registered so that each irreversible step needs the approvals of other operators. An approval
// is an entry, and whether it still stands follows from the entries alone, so an auditor can tell too. It stands until
// a step is saved, the inputs or the seal change, or a later entry voids or replaces it.

// MaxApprovals bounds the approvals that a run may need.
const MaxApprovals = 8

// Approve gives the sender's approval of a run's next step, or takes that back.
type Approve struct {
	Step string `json:"step"`
	// Seal is the run's Approval, as the sender saw it.
	Seal string `json:"seal,omitempty"`
	// Reason is the one reason that the step may give.
	Reason   string `json:"reason,omitempty"`
	TakeBack bool   `json:"take_back,omitempty"`
	Found
}

// approvalEntries returns the approvals that stand, oldest first. Those of a saved step are for a correction.
func (b *runRecord) approvalEntries() (standing []Entry) {
	if b.ApprovalsNeeded == 0 {
		return nil
	}
	seal, settled := b.approval(), map[string]bool{}
	for _, entry := range slices.Backward(b.Entries) {
		if entry.Kind == KindStep || entry.Inputs != b.Inputs {
			break
		}
		if entry.Kind == KindVoid {
			settled[entry.Approvers[0]] = true
		}
		if entry.Kind == KindApproval && !settled[entry.Actor] {
			settled[entry.Actor] = true
			if ofReport(entry.Approves) == seal || entry.Step != b.next().Step {
				standing = append(standing, entry)
			}
		}
	}
	slices.Reverse(standing)
	return standing
}

func (b *runRecord) approvals() (approvals []report.Approval) {
	for _, entry := range b.approvalEntries() {
		if entry.Step == b.next().Step {
			approvals = append(approvals, report.Approval{Actor: entry.Actor, At: entry.SavedAt, Reason: entry.Reason})
		}
	}
	return approvals
}

// ApprovalsInWords says who has approved the next step, or nothing if that needs no approval.
func (r Run) ApprovalsInWords() string {
	if r.ApprovalsNeeded == 0 || r.Approval == "" {
		return ""
	}
	var names []string
	for _, approval := range r.Approvals {
		names = append(names, approval.Actor)
	}
	return fmt.Sprintf("The step %s needs the approval of %s. Approved by: %s.", r.Phases[r.Saved+1].Step,
		display.Plural(r.ApprovalsNeeded, "other operator"), cmp.Or(strings.Join(names, ", "), "nobody"))
}

func (l *Ledger) approve(b *runRecord, c Command) error {
	request := *c.Approve
	if err := b.checkApprovable(c); err != nil {
		return err
	}
	own := slices.DeleteFunc(b.approvalEntries(), func(e Entry) bool { return e.Actor != c.Actor })
	reason := strings.TrimSpace(request.Reason)
	switch {
	case request.TakeBack:
		l.void(b, c, own)
		l.noteTakeBack(b, c)
	case c.Attempt.Since > 0 && c.Attempt.Since < b.TakenBack[c.Actor]:
		return fault.Refusedf("the approval was taken back while it was on its way")
	case len(own) == 0 || own[0].Reason != reason || own[0].Key != c.Key || own[0].Approves != request.Seal ||
		c.Note != "" && c.Note != own[0].Note:
		b.append(c.At, Entry{
			Kind: KindApproval, Step: request.Step, Actor: c.Actor, Note: c.Note, Reason: reason,
			Approves: request.Seal, Key: c.Key,
		})
		l.changed(b, c)
	}
	return nil
}

// takeBacks outlives the approvals that it has ended.
type takeBacks struct {
	// TakenBack holds the version at which each operator last took an approval back.
	TakenBack map[string]uint64 `json:"taken_back,omitempty"`
}

// noteTakeBack also ends the sender's approvals that are still on their way.
func (l *Ledger) noteTakeBack(b *runRecord, c Command) {
	if c.Format < formatFinalTakeBacks {
		return
	}
	l.changed(b, c)
	b.TakenBack = with(b.TakenBack, c.Actor, b.Version)
}

func (b *runRecord) checkApprovable(c Command) error {
	request := *c.Approve
	phase, known := b.Find(request.Step)
	switch {
	case b.ApprovalsNeeded == 0:
		return fault.Refusedf("run %s needs no approvals", b.Name).
			WithFix("a record that does begins with `rollcall rehearse --actual --approvals N`")
	case c.Format >= formatApprovedCorrections && known && phase > 0 && phase <= b.Saved && b.LastIrreversible() > 0 &&
		b.isOfCorrection(c):
		return nil
	case phase != b.Saved+1:
		return b.notNext(request.Step, b.next().Step, known)
	case !b.next().Irreversible:
		return fault.Refusedf("the step %s can be undone, and so needs no approval", request.Step)
	case request.TakeBack:
		return nil
	case !b.Complete():
		return fault.Refusedf("the reports on which the step %s would rest are not complete", request.Step).
			WithFix("%s, and ask again", b.howToComplete())
	case !b.hasSeal(c, request.Seal):
		return fault.Refusedf("the approval does not name the seal that the reports of run %s now have", b.Name).
			WithFix("read the report, and ask again with its seal")
	}
	dated := func(o objection) bool { return o.dated }
	onAnyDate := slices.DeleteFunc(b.asPlanned(c.Format, c.At, request.Found), dated)
	return demandReason(Step{ID: request.Step, Reason: request.Reason}, onAnyDate)
}

// void ends some approvals.
func (l *Ledger) void(b *runRecord, c Command, approvals []Entry) {
	for _, approval := range approvals {
		b.append(c.At, Entry{
			Kind: KindVoid, Step: approval.Step, Actor: c.Actor, Note: c.Note, Approvers: []string{approval.Actor},
		})
		l.changed(b, c)
	}
}

// voidApprovalsBy ends the approvals that were given with some keys, which a thief may have used.
func (l *Ledger) voidApprovalsBy(keys []string, c Command) {
	retired := c.ShutOut.Role == RoleOfAuthority && len(keys) > 0 // Any key may have hung on that one.
	byName := c.Format >= formatGenerations && len(keys) > 0
	l.voidApprovalsUnless(func(e Entry) bool {
		own := slices.Contains(keys, e.Key) || byName && e.Actor == c.ShutOut.Member
		return !own && !retired
	}, c)
}

func (l *Ledger) voidApprovalsUnless(sound func(Entry) bool, c Command) {
	for _, name := range slices.Sorted(maps.Keys(l.runs)) {
		if !l.runs[name].actual {
			continue
		}
		if b := l.run(name); b != nil {
			l.void(b, c, slices.DeleteFunc(b.approvalEntries(), sound))
		}
	}
}

// approversOf names the other operators who have approved a step, its reason, and all that a seal covers.
func (b *runRecord) approversOf(actor, reason, seal string) (names []string) {
	reason = strings.TrimSpace(reason)
	for _, entry := range b.approvalEntries() {
		covers := strings.HasPrefix(entry.Approves, seal)
		if entry.Actor != actor && (reason == "" || reason == entry.Reason) && covers {
			names = append(names, entry.Actor)
		}
	}
	return names
}

// checkApprovals is the last part of the gate, so that a dry run first tells whether there is a reason to approve.
func (b *runRecord) checkApprovals(c Command, seal string, has int) error {
	if has >= b.ApprovalsNeeded {
		return nil
	}
	read := "the report"
	if seal != b.approval() {
		read = "the objections of a dry run for that date"
	} else {
		seal = "SEAL"
	}
	var ofReason, withReason string
	if strings.TrimSpace(c.Step.Reason) != "" {
		ofReason, withReason = " for this reason", " with the very same --reason"
	}
	return fault.Refusedf("the step %s is irreversible, and needs the approval of %s, but has %d%s",
		c.Step.ID, display.Plural(b.ApprovalsNeeded, "other operator"), has, ofReason).
		WithFix("have each read %s, and run `rollcall approve %s %s --seal %s`%s",
			read, display.Argument(b.Name), display.Argument(c.Step.ID), seal, withReason)
}
