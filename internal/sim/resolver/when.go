package resolver

// A when is a second or, as the zero value, none. Second 0 is the plan's start, and must be like any other.
type when int64

// whenBias is further back than any date.
const whenBias = 1 << 36

func whenAt(second int64) when { return when(second + whenBias) }

func (w when) second() int64 { return int64(w) - whenBias }

// or returns the second, or another if there is none.
func (w when) or(second int64) int64 {
	if w == 0 {
		return second
	}
	return w.second()
}
