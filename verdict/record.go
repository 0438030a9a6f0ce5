// Package verdict defines what a rehearsal says about one resolver in one phase,
// and the blocks in which workers keep those records.
package verdict

import (
	"iter"

	"halvard.example/rollcall/keyset"
)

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
	// OpenAtEnd is set if it fails in the phase, and it is not known whether it does in the last second.
	OpenAtEnd bool
	// NewlyFailing is set when it fails in this phase and did not in the one before.
	NewlyFailing bool
	// UsedTCP is set if it has no upstream and ran, with TCP, while a set larger than its buffer was signed.
	UsedTCP bool
	// Trusts holds its anchors at the phase's end.
	Trusts keyset.Keys
	// FirstFailure counts only when the verdict is Fails.
	FirstFailure   int64
	SecondsFailing int64
	// MayFailLonger and MayFailLess are the seconds by which SecondsFailing may be off, since it was in doubt for a
	// time or has other candidates.
	MayFailLonger, MayFailLess int32
	// Later has the parts of SecondsFailing that have other causes than Cause, in the order in which they begin.
	Later LaterCauses
}

// AtRisk reports whether the resolver validates now but will fail when the plan next drops a signer.
func (r Record) AtRisk() bool { return r.Risk != NoCause }

// SecondsRange returns the least and the most for which it may fail.
func (r Record) SecondsRange() (least, most int64) {
	return r.SecondsFailing - int64(r.MayFailLess), r.SecondsFailing + int64(r.MayFailLonger)
}

// Causes yields Cause and then the later ones, each with the seconds for which the resolver fails of it.
func (r Record) Causes() iter.Seq2[Cause, int64] {
	return func(yield func(Cause, int64) bool) {
		first := r.SecondsFailing
		for _, seconds := range r.Later.All() {
			first -= seconds
		}
		if yield(r.Cause, first) {
			r.Later.All()(yield)
		}
	}
}

// MainCause is Cause, unless the resolver fails longer of a later one.
func (r Record) MainCause() Cause {
	if r.Later == "" {
		return r.Cause
	}
	var blame Blame
	blame.AddRecord(r)
	main := r.Cause
	for cause := range r.Later.All() {
		if blame.Seconds(cause) > blame.Seconds(main) {
			main = cause
		}
	}
	return main
}
