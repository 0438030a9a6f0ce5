// Package verdict defines what a rehearsal says about one resolver in one phase,
// and the blocks in which workers keep those records.
package verdict

import "halvard.example/rollcall/keyset"

// Verdict is a resolver's outcome in one phase.
type Verdict uint8

// Unknown is the zero value, so a record that nobody computed never reads as validating.
const (
	Unknown Verdict = iota
	Validates
	Fails
)

func (v Verdict) String() string { return [...]string{"unknown", "validates", "fails"}[v] }

// Record is one resolver's result for one phase. Times are seconds after the plan's start.
type Record struct {
	Verdict Verdict
	// Cause says why the verdict is Fails or Unknown. A failure has the cause of its first moment.
	Cause Cause
	// Risk says why the resolver is at risk, or is NoCause if it is not.
	Risk         Cause
	FailingAtEnd bool
	// NewlyFailing is set when it fails in this phase and did not in the one before.
	NewlyFailing bool
	// UsedTCP is set if it has no upstream and ran, with TCP, while a set larger than its buffer was signed.
	UsedTCP bool
	// LaterCause is set if it also fails of causes other than Cause. It is the one of them that lasts longest.
	LaterCause Cause
	// Trusts holds its anchors at the phase's end.
	Trusts keyset.Keys
	// SecondsLater is the part of SecondsFailing that counts for it. Further causes count for the longer of the two.
	SecondsLater int32
	// FirstFailure counts only when the verdict is Fails.
	FirstFailure   int64
	SecondsFailing int64
}

// AtRisk reports whether the resolver validates now but will fail when the plan next drops a signer.
func (r Record) AtRisk() bool { return r.Risk != NoCause }

// MainCause is Cause, unless the resolver fails longer of its LaterCause.
func (r Record) MainCause() Cause {
	if r.LaterCause == NoCause {
		return r.Cause
	}
	var blame Blame
	blame.AddRecord(r)
	if blame.Seconds(r.LaterCause) > blame.Seconds(r.Cause) {
		return r.LaterCause
	}
	return r.Cause
}
