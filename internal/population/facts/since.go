package facts

import "slices"

// SeenSince reports whether a record has a dated look at some second of the plan or later, from a source that is not
// passed over. A date without keys only repeats an older look, so it is no news of them.
func (w *World) SeenSince(r Record, from int64, passOver func(Source) bool) bool {
	return slices.ContainsFunc(w.standing(nil, r), func(f Fact) bool {
		return f.isLook() && f.Value+f.With != "" && !passOver(f.Source) && !f.isUndated() &&
			f.Dates.Last() >= w.start+from
	})
}
