package journal

import (
	"encoding/json"

	"halvard.example/rollcall/internal/base/fault"
)

// Format is the version of the journal's exports.
const Format = 1

// CommandFormat is the log format that this release writes, in its commands and in the records of a ledger that has
// applied one.
//
// A log is replayed by every later release, and must give the same entries and hashes each time. So each command
// names its format, and is applied by that format's rules for ever. The format rises whenever an earlier release would
// apply a command differently: replicas then hold such commands back until they can all read them.
//
// To change a rule, name the change below under the unreleased format, and guard the new code with
// c.Format >= formatThatChange. The rules of a released format never change.
const CommandFormat = 8

// Format 1 is the first: runs, steps, seals and safe points, with the completeness gate alone.

// Format 2 gates a real rollover on its decisions.
const (
	// formatForecasts gives a real rollover a report for each step to come. An irreversible step names their seal.
	formatForecasts = 2
	// formatReasons demands a reason of an amendment that drops much evidence, or an irreversible action.
	formatReasons = 2
)

// Format 3 judges amendments by their outcomes, and bounds what the ledger remembers of requests.
const (
	// formatTurns notes the phases that an amendment could turn into a go, and the users that a go needs.
	formatTurns = 3
	// formatCheckedDecisions adds the decision to a result's fingerprint. A deletion spares those of forecasts.
	formatCheckedDecisions = 3
	// formatDatedReceipts gives every request a receipt with the journal's version, and forgets old receipts.
	formatDatedReceipts = 3
	// formatSameRun refuses a write whose run was deleted while the write was on its way.
	formatSameRun = 3
	// formatCancelledSweeps notes a sweep's cancellation in its runs, where its client sees it.
	formatCancelledSweeps = 3
)

// Format 4 closes the ways around the gate that lay in dates, in signals and in repeated writes.
const (
	// formatSetbacks remembers the phases that were no go on other dates, or when they last had a report.
	formatSetbacks = 4
	// formatSharedTurns credits a turn to every amendment that changed the phase.
	formatSharedTurns = 4
	// formatEarlyEvidenceByID has a step name the evidence that came before its date. One date stood for all before.
	formatEarlyEvidenceByID = 4
	// formatLagByKey derives the lag of each key from all findings, also as of a step's date.
	formatLagByKey = 4
	// formatSupersededForecasts has an amendment supersede old forecasts and seeds, beside the current reports.
	formatSupersededForecasts = 4
	// formatKeptWords gives an entry to a repeated write that brings a real rollover another note or reason.
	formatKeptWords = 4
	// formatFollowingTwins shows a seed's run with the steps and amendments of the run that it serves.
	formatFollowingTwins = 4
	// formatSharedSweeps goes on computing a run until every sweep that has it is cancelled.
	formatSharedSweeps = 4
	// formatNamesakes notes what a deletion removed, so that a late copy spares a later run or sweep of that name.
	formatNamesakes = 4
	// formatIDFingerprints keeps forgotten request ids as fingerprints. A Bloom filter held them before.
	formatIDFingerprints = 4
)

// Format 5 keeps evidence as dated facts. A replica of format 4 cannot read the populations that its commands name.
const (
	// formatStakes has each amendment of a real rollover bring its Stakes, and say whether it takes evidence back.
	// The gate judges lost users by their outcome, and the ledger no longer sums up what those who stay have lost.
	formatStakes = 5
	// formatSavedLogs keeps the signals of a finding, and refuses one that has missed another's.
	formatSavedLogs = 5
)

// Format 6 names each sender's authority.

// Format 6 also judges the gate on the whole record.
const (
	// formatWholeSeals changes the seal with the inputs and the objections, and gives a date with further ones its own.
	formatWholeSeals = 6
	// formatAllLooks derives the departures from all looks, and refuses captures that were weighed by other resolvers.
	formatAllLooks = 6
	// formatOwnReasons lets a reason answer for earlier losses only if their sum needed it.
	formatOwnReasons = 6
	// formatApprovedCorrections takes approvals for another date of a saved step, once an irreversible one is saved.
	formatApprovedCorrections = 6
	// formatFinalTakeBacks refuses an approval that was sent before its take-back.
	formatFinalTakeBacks = 6
)

// formatRoutine asks for a reason after each amendment that is not routine. A turn is then only what the next complete
// reports show, and no setback is remembered.
const formatRoutine = 7

// formatDatedRemains keeps when each deleted run was created.
const formatDatedRemains = 7

// formatOneMargin leaves added and lost users, earlier limits and earlier ends to the gate's one margin, which holds
// them against every go until a step's reason has answered for that.
const formatOneMargin = 8

// formatOwnClocks holds evidence against the clock of the replica that took it, whatever an earlier one showed.
const formatOwnClocks = 8

// Format returns that of the newest command that the ledger has applied.
func (l *Ledger) Format() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.format
}

// FormatOf returns the format of an encoded Command, or 0 if it names none.
func (*Ledger) FormatOf(encoded []byte) int {
	var command struct {
		Format int `json:"format"`
	}
	_ = json.Unmarshal(encoded, &command) // As in Apply, the format counts even if the rest cannot be read.
	return command.Format
}

func newerFormat(what string, format, known int) error {
	return fault.BadInputf("%s has format %d, and this release reads only format %d", what, format, known).
		WithFix("use a newer release of Rollcall")
}
