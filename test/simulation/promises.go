package simulation

import (
	"encoding/json"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// runAudit follows one run through its journal entries, and holds each to the promises.
// What a report must say, and whether it is current, it works out from the entry's inputs.
type runAudit struct {
	*audit
	name string
	recordAudit

	hashes    []string // of the entries so far
	saved     plan
	savedIDs  []string
	reported  map[int]string // for each phase, the key of its latest report
	safePoint string         // the step that the latest safe point guards, and the digest it rests on
	epoch     uint64
	halted    bool
	deleted   uint64 // the version of the journal at its last deletion
	// deletedIDs are the steps that were saved in the deleted runs of this name.
	deletedIDs []string
}

// review looks at what a command has done to the run.
func (r *runAudit) review(command journal.Command, outcome journal.Outcome) {
	switch kind := fault.KindOf(outcome.Err); {
	case outcome.Run.Deleted:
		r.reviewDeletion(command, outcome.Run.Version)
		return
	case kind == fault.Refused, kind == fault.NotFound && r.needsDeletedRun(command),
		kind == fault.Forbidden && r.revoked[command.Key]:
		r.counts["refused"]++
	case outcome.Err != nil:
		r.violate("%s failed a well-formed command: %v", r.name, outcome.Err)
	case command.Claim != nil && command.Claim.After == r.epoch:
		r.epoch++
		r.note("claim", "%s by %s, epoch %d", r.name, command.Claim.Coordinator, r.epoch)
	}
	if command.Sealing != nil && command.Sealing.Epoch != r.epoch {
		r.counts["deposed seal"]++
	}
	r.reviewHistory(command, outcome.Run.Epoch)
}

// reviewHistory looks at the run's new entries. The epoch counts only if the run is new.
func (r *runAudit) reviewHistory(command journal.Command, epoch uint64) {
	history, _ := r.ledger.History(r.name) // A run that does not exist has no entries.
	known := len(r.hashes)
	if len(history.Entries) < known || known > 0 && history.Entries[known-1].Hash != r.hashes[known-1] {
		r.violate("promise 1: the history of %s was rewritten", r.name)
		return
	}
	if known == 0 {
		r.epoch = epoch
		if r.deleted > 0 && len(history.Entries) > 0 {
			r.counts["name reused"]++
		}
	}
	for _, e := range history.Entries[known:] {
		r.hashes = append(r.hashes, e.Hash)
		r.note(string(e.Kind), "%s %s by %s, plan %s", r.name, e.Step, e.Actor, e.Plan)
		r.reviewEntry(command, e)
	}
}

// needsDeletedRun reports whether a command is about a run that was deleted, and not registered again before it began.
func (r *runAudit) needsDeletedRun(command journal.Command) bool {
	needed := r
	if command.Branch != nil {
		needed = r.runs[command.Branch.Parent]
	}
	beganBefore := command.Attempt.Since != 0 && command.Attempt.Since < needed.deleted
	return needed.deleted > 0 && (len(needed.hashes) == 0 || beganBefore)
}

// reviewDeletion begins afresh, since a late request may register the name again.
func (r *runAudit) reviewDeletion(command journal.Command, version uint64) {
	if version > r.deleted {
		if command.Delete == nil {
			r.violate("promise 1: %s is gone, though nobody deleted it", r.name)
		}
		r.note("delete", "%s", r.name)
		steps := slices.Concat(r.deletedIDs, r.savedIDs)
		*r = runAudit{audit: r.audit, name: r.name, deleted: version, deletedIDs: steps}
	}
}

func (r *runAudit) reviewEntry(command journal.Command, e journal.Entry) {
	if e.Kind == journal.KindCorrection {
		r.reviewCorrection(e)
	}
	r.reviewRecord(command, e)
	p := planOf(e.Inputs)
	if len(p) < len(r.saved) || !slices.Equal(p[:len(r.saved)], r.saved) {
		r.violate("promise 1: the plan of %s became %s after the steps %s were saved", r.name, p, r.saved)
		return
	}
	switch e.Kind {
	case journal.KindStep:
		r.reviewStep(e)
	case journal.KindReport, journal.KindForecast:
		r.reviewReport(command, e)
	case journal.KindSafePoint:
		r.safePoint = e.Step + e.Seal.Digest
	case journal.KindCancel, journal.KindHalt, journal.KindResume:
		r.halted = e.Kind != journal.KindResume
	case journal.KindAlarm:
		r.violate("promises 2 and 3: %s stopped with an alarm: %s", r.name, e.Reason)
	default:
	}
}

func (r *runAudit) reviewStep(e journal.Entry) {
	p, current := planOf(e.Inputs), len(r.saved)
	if current == len(p) {
		r.violate("promise 1: %s saved %s after its last step", r.name, e.Step)
		return
	}
	switch id, irreversible := p.step(current + 1); {
	case id != e.Step:
		r.violate("promise 1: %s saved %s when %s was next", r.name, e.Step, id)
	case !irreversible:
	case r.reported[current] != phaseKey(e.Inputs, current):
		r.violate("promise 4: %s saved %s without a complete, current report", r.name, id)
	case r.safePoint != id+rightReport(e.Inputs, current).Digest:
		r.violate("promise 4: %s saved %s without a safe point on the current report", r.name, id)
	case r.actual:
		r.reviewRealGate(e)
	}
	r.saved, r.savedIDs = p[:current+1], append(r.savedIDs, e.Step)
}

func (r *runAudit) reviewReport(command journal.Command, e journal.Entry) {
	phase := slices.Index(r.savedIDs, e.Step) + 1 // The baseline is not a step, and comes out as 0.
	if e.Kind == journal.KindForecast {
		phase = slices.IndexFunc(outline(e.Inputs).Phases, func(p journal.Phase) bool { return p.Step == e.Step })
	}
	want := rightReport(e.Inputs, phase)
	var got report.Phase
	encoded, err := r.ledger.Attachment(e.Seal.Report)
	err = errors.Join(err, json.Unmarshal(encoded, &got))
	switch {
	case err != nil || e.Step != want.Step:
		r.violate("promise 3: %s sealed %s, which is unsaved or unreadable: %v", r.name, e.Step, err)
	case r.halted:
		r.violate("%s sealed %s while it was cancelled", r.name, e.Step)
	case got.Counts != want.Counts:
		r.violate("promise 3: %s of %s counts %+v, not %+v", e.Step, r.name, got.Counts, want.Counts)
	case e.Seal.Digest != want.Digest:
		r.violate("promise 2: %s of %s has digest %s, not %s", e.Step, r.name, e.Seal.Digest, want.Digest)
	case command.Sealing != nil && command.Sealing.Epoch != r.epoch:
		r.violate("fence: %s sealed %s of %s under epoch %d, in epoch %d",
			command.Actor, e.Step, r.name, command.Sealing.Epoch, r.epoch)
	}
	if r.reported == nil {
		r.reported = map[int]string{}
	}
	r.reported[phase] = phaseKey(e.Inputs, phase)
}
