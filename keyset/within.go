package keyset

import "sort"

// Within reports whether a moment lies in one of the merged spans, and until when that stays so.
func Within(spans []Span, at int64) (inside bool, until int64) {
	if len(spans) == 0 {
		return false, Never
	}
	return search(spans, at)
}

func search(spans []Span, at int64) (inside bool, until int64) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].To > at })
	switch {
	case i == len(spans):
		return false, Never
	case spans[i].From > at:
		return false, spans[i].From
	}
	return true, spans[i].To
}
