package facts

import "slices"

// SeenUnsignalled reports whether a record has a dated look that is no signal, at some second of the plan or later.
func (w *World) SeenUnsignalled(r Record, from int64) bool {
	return slices.ContainsFunc(w.standing(nil, r), func(f Fact) bool {
		return f.isLook() && !f.isSignal() && !f.isUndated() && f.Dates.Last() >= w.start+from
	})
}
