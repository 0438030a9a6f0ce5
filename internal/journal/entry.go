package journal

import (
	"cmp"
	"time"

	"halvard.example/rollcall/report"
)

// Kind says what an entry records.
type Kind string

// The kinds of entry.
const (
	KindRegister    Kind = "register"
	KindBranch      Kind = "branch"
	KindTarget      Kind = "target"
	KindStep        Kind = "step"
	KindSafePoint   Kind = "safe-point"
	KindReport      Kind = "report"
	KindForecast    Kind = "forecast"
	KindDate        Kind = "date"
	KindAmend       Kind = "amend"
	KindModelChange Kind = "model-change"
	KindTurn        Kind = "turn"
	KindCorrection  Kind = "correction"
	KindSignals     Kind = "signals"
	KindWatch       Kind = "watch"
	KindApproval    Kind = "approval"
	KindVoid        Kind = "void"
	KindRecovery    Kind = "recovery"
	KindSeed        Kind = "seed"
	KindAlarm       Kind = "alarm"
	KindCancel      Kind = "cancel"
	KindHalt        Kind = "halt"
	KindResume      Kind = "resume"
)

// Entry is one link of a run's hash chain. It never changes once saved.
type Entry struct {
	// Seq counts from 1.
	Seq  int  `json:"seq"`
	Kind Kind `json:"kind"`
	// Step is the step that was saved or reported on. A safe point names the irreversible step it precedes.
	Step    string    `json:"step"`
	Actor   string    `json:"actor"`
	SavedAt time.Time `json:"saved_at"`
	// Clock is what the replica's showed, if that is before SavedAt, which never goes back.
	Clock time.Time `json:"clock,omitzero"`
	Note  string    `json:"note"`
	// Inputs are those of the run when the entry was saved.
	Inputs
	// Through is the last step of a new target.
	Through string `json:"through,omitempty"`
	// PerformedAt is when a step of an actual rollover was carried out.
	PerformedAt time.Time `json:"performed_at,omitzero"`
	// Reason says why an irreversible step was taken without a go, why an amendment was made, or
	// why an alarm was raised.
	Reason string `json:"reason,omitempty"`
	// Seal is the report that was sealed, or that a safe point rests on.
	Seal *Sealed `json:"seal,omitempty"`
	// Epoch is that of the coordinator who sealed a report.
	Epoch uint64 `json:"epoch,omitempty"`
	// Supersedes lists the reports, forecasts, seeds and safe points that an amendment or a date made obsolete.
	Supersedes []int `json:"supersedes,omitempty"`
	// Loosens words each change by which an amendment eased the limits or dropped anybody.
	Loosens []string `json:"loosens,omitempty"`
	// Changes words its other changes or, in a turn, the phases that it turned into a go.
	Changes []string `json:"changes,omitempty"`
	// Routine and NotRoutine are those of a real rollover's Amend.
	Routine    bool     `json:"routine,omitempty"`
	NotRoutine []string `json:"not_routine,omitempty"`
	// Amendment is the hash of the entry that brought about a turn.
	Amendment string `json:"amendment,omitempty"`
	// Parent and ParentHead name the run, and its last entry, from which a branch was taken.
	// Parent also marks the steps and reports that the branch shares with it.
	Parent     string `json:"parent,omitempty"`
	ParentHead string `json:"parent_head,omitempty"`
	// Actual is set on the first entry of the record of a real rollover.
	Actual bool `json:"actual,omitempty"`
	// Seeds is there too, and lists the other seeds on which the run is judged.
	Seeds []uint64 `json:"seeds,omitempty"`
	// OtherSeed is the one whose reports have come. Seal is then the first of them with the worst decision.
	OtherSeed *uint64 `json:"other_seed,omitempty"`
	// Signals is what a comparison of real signals with the forecast found.
	Signals *report.Signals `json:"signals,omitempty"`
	// Logs holds the signals that the run lacked, of any compared day. The last entry of a finding has them.
	Logs []SavedLog `json:"logs,omitempty"`
	// Watch is what a look at the real root found.
	Watch report.Watch `json:"watch,omitempty"`
	// ApprovalsNeeded is the run's, on its first entry.
	ApprovalsNeeded int `json:"approvals_needed,omitempty"`
	// Approves is the seal that an approval names, and Key that of the certificate with which it was given.
	Approves string `json:"approves,omitempty"`
	Key      string `json:"key,omitempty"`
	// Approvers names those on whose approvals a step rests, or the one whose approval is void.
	Approvers []string `json:"approvers,omitempty"`
	// MayLack lists the steps that may have been saved before a recovery, and lost.
	MayLack []string `json:"may_lack,omitempty"`
	// Hash covers the fields above and the hash of the entry before.
	Hash string `json:"hash"`
}

// came returns when the entry was saved, as the guards against evidence from the future take it. One replica whose
// clock is ahead must not turn them off for all later entries.
func (e Entry) came() time.Time { return cmp.Or(e.Clock, e.SavedAt) }

// SealedInputs returns the inputs that give the entry's Seal.
func (e Entry) SealedInputs() Inputs {
	inputs := e.Inputs
	if e.OtherSeed != nil {
		inputs.Seed = *e.OtherSeed
	}
	return inputs
}

// History is a run's entries in order.
type History struct {
	Format  int     `json:"format"`
	Run     string  `json:"run"`
	Entries []Entry `json:"entries"`
	// LastSafePoint is the step that the last safe point still in force precedes, or nil.
	LastSafePoint *string `json:"last_safe_point"`
	Head          string  `json:"head"`
}

// Lists returns the hashes of the logs and the lists of jumps that the entry names.
func (e Entry) Lists() (hashes []string) {
	for _, log := range e.Logs {
		hashes = append(hashes, log.Hash)
	}
	for _, look := range e.Watch {
		if look.Jumped != "" {
			hashes = append(hashes, look.Jumped)
		}
	}
	return hashes
}

// Present is what a clock shows, unless the last entry was saved later.
func (h History) Present(clock time.Time) time.Time {
	if n := len(h.Entries); n > 0 && clock.Before(h.Entries[n-1].SavedAt) {
		return h.Entries[n-1].SavedAt
	}
	return clock
}
