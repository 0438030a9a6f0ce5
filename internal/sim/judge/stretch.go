package judge

import (
	"cmp"
	"iter"
	"math/big"
	"math/bits"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A mean is an exact average over one minute: a total of user-seconds, and the minute's length.
type mean struct{ total, seconds int64 }

func (m mean) compare(other mean) int {
	if m.seconds == other.seconds {
		return cmp.Compare(m.total, other.total)
	}
	return compareProducts(m.total, other.seconds, other.total, m.seconds)
}

// exceeds reports whether the mean is more than a share of all users.
func (m mean) exceeds(ppb, users int64) bool {
	return compareProducts(m.total, input.Whole, ppb*m.seconds, users) > 0
}

// compareProducts compares a×b with c×d, none of which is negative.
func compareProducts(a, b, c, d int64) int {
	high, low := bits.Mul64(uint64(a), uint64(b))
	otherHigh, otherLow := bits.Mul64(uint64(c), uint64(d))
	return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
}

func (m mean) roundedUp() int64 { return (m.total + m.seconds - 1) / m.seconds }

func (m mean) exactly() *big.Rat { return big.NewRat(m.total, m.seconds) }

// A stretch is one minute in which something changes, or all the minutes between two such.
// Each of its minutes has the same failing share.
type stretch struct {
	keyset.Span
	// seconds is the time over which the fields below are summed.
	seconds int64
	// failing is the time spent failing of any cause.
	failing headcount
	// counted is the user-seconds of the failures that the limits count, and inDoubt of those that might be.
	counted, inDoubt int64
}

// known is how many users are known to fail in each minute, unknown how many others might, and possible both.
func (s *stretch) unknown() mean  { return mean{s.inDoubt, s.seconds} }
func (s *stretch) known() mean    { return mean{s.counted, s.seconds} }
func (s *stretch) possible() mean { return mean{s.counted + s.inDoubt, s.seconds} }

func (s *stretch) add(f *Frame, cause verdict.Cause, spent headcount) {
	if cause.IsFailure() {
		s.failing = s.failing.plus(spent)
	}
	switch {
	case f.excepted.Has(cause):
	case cause.IsFailure():
		s.counted += spent.users
	default:
		s.inDoubt += spent.users
	}
}

// over returns the stretch of a span in which, so far, each second is like the one second of s.
func (s *stretch) over(span keyset.Span, seconds int64) stretch {
	return stretch{span, seconds, s.failing.times(seconds), s.counted * seconds, s.inDoubt * seconds}
}

// stretches yields the whole phase in order, at a cost that follows its changes.
func (f *Frame) stretches(t *Tally) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		var steady stretch
		steady.add(f, verdict.Offline, headcount{users: t.usersOffline})
		current := steady.over(keyset.Span{From: f.phase.From, To: f.phase.From}, 1)
		// reach ends the current minute, and yields those that follow it unchanged.
		reach := func(until int64) bool {
			return (current.From == current.To || yield(current)) &&
				(current.To == until || yield(steady.over(keyset.Span{From: current.To, To: until}, 1)))
		}
		for minute, c := range t.changes.all() {
			if from, to := f.minuteStart(minute), f.minuteStart(minute+1); from >= current.To {
				if !reach(from) {
					return
				}
				current = steady.over(keyset.Span{From: from, To: to}, to-from)
			}
			current.add(f, c.cause, c.seconds)
			steady.add(f, c.cause, c.count)
		}
		reach(f.phase.To)
	}
}

// mainCause returns the counted cause, among the wanted ones, that takes the most user-seconds in
// the minute of a moment.
func (f *Frame) mainCause(t *Tally, at int64, wanted func(verdict.Cause) bool) (main verdict.Cause) {
	target := f.minuteOf(at)
	length := f.minuteStart(target+1) - f.minuteStart(target)
	spent := [verdict.Causes]int64{verdict.Offline: t.usersOffline * length}
	for minute, c := range t.changes.all() {
		if minute > target {
			break
		}
		if minute == target {
			spent[c.cause] += c.seconds.users
		} else {
			spent[c.cause] += c.count.users * length
		}
	}
	for cause := range verdict.Causes {
		if wanted(cause) && !f.excepted.Has(cause) && spent[cause] > spent[main] {
			main = cause
		}
	}
	return main
}
