package verdict

import "math/bits"

// CauseSet is a set of causes. The zero value is empty.
type CauseSet uint32

const _ = CauseSet(1<<Causes - 1) // Every cause has a bit.

// SetOf returns the set of some causes, without NoCause.
func SetOf(causes ...Cause) (set CauseSet) {
	for _, cause := range causes {
		set |= 1 << cause
	}
	return set &^ (1 << NoCause)
}

// AnyFailure holds every cause of the verdict Fails.
const AnyFailure CauseSet = (1<<Causes - 1) &^
	(1<<NoCause | 1<<NotComputed | 1<<Opaque | 1<<Offline | 1<<Timing | 1<<LoadNotPlayed | 1<<StolenKey)

// Has reports whether a cause is in the set.
func (s CauseSet) Has(cause Cause) bool { return s>>cause&1 == 1 }

// First returns the cause with the lowest number, or NoCause for an empty set.
func (s CauseSet) First() Cause {
	if s == 0 {
		return NoCause
	}
	return Cause(bits.TrailingZeros32(uint32(s)))
}
