package overload

import "halvard.example/rollcall/internal/base/draw"

// Lots holds one resolver's draws for one kind of fetch, by the second. No two seconds depend on each other.
//
// Where overload defeats few fetches, a draw for each would cost more than all the defeats do. So there a fetch must
// first be one of the few that are marked, and the marks of 64 fetches that come a Pace apart are drawn together.
type Lots struct {
	Key draw.Key
	// Pace must be positive. It has no effect on any chance.
	Pace int64
}

const (
	markBits = 5
	// Marked is the share of all seconds that are.
	Marked Share = 1 << (32 - markBits)
)

// Spare reports whether the fetch of a second is answered, while some share of them loses every try.
func (l Lots) Spare(second int64, missed Share) bool {
	if missed >= Marked {
		return l.Of(second) > missed
	}
	if l.OfMarked(second) > missed {
		return true
	}
	marks, _ := l.Marks(second)
	return marks&1 == 0
}

// Of returns a second's lot. It is spared if that is above a share that is no less than Marked.
func (l Lots) Of(second int64) Share { return Share(l.Key.At(second) >> 32) }

// OfMarked returns a second's lot against a smaller share. It counts only if the second is marked.
func (l Lots) OfMarked(second int64) Share { return l.Of(second) >> markBits }

// Marks returns those of a second that is not negative, and of those that follow at the pace, from the lowest bit up.
// It also returns how many they are, which is from 1 to 64.
func (l Lots) Marks(second int64) (marks uint64, count int64) {
	place := int64(uint32(second) / uint32(l.Pace) % 64)
	key := draw.Key(l.Key.At(l.Pace<<32 + second - place*l.Pace))
	marks = key.At(0)
	for n := int64(1); n < markBits; n++ {
		marks &= key.At(n)
	}
	return marks >> place, 64 - place
}
