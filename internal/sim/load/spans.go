package load

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// Spans holds merged spans of time for each lane.
type Spans [][]keyset.Span

// Merge sorts each lane's spans and joins those that touch, in place.
func (s Spans) Merge() {
	for lane := range s {
		s[lane] = keyset.Merge(s[lane])
	}
}

// Union returns the time that lies in either.
func (s Spans) Union(other Spans) Spans {
	union := make(Spans, len(s))
	for lane := range s {
		union[lane] = slices.Concat(s[lane], other[lane])
	}
	union.Merge()
	return union
}

// NotWithin returns the spans that do not lie wholly in the other.
func (s Spans) NotWithin(other Spans) Spans {
	left := make(Spans, len(s))
	for lane, spans := range s {
		for _, span := range spans {
			if inside, until := keyset.Within(other[lane], span.From); !inside || until < span.To {
				left[lane] = append(left[lane], span)
			}
		}
	}
	return left
}

// Seconds returns the length of all the spans together.
func (s Spans) Seconds() (seconds int64) {
	for _, spans := range s {
		for _, span := range spans {
			seconds += span.To - span.From
		}
	}
	return seconds
}

// Empty reports whether no lane has a span.
func (s Spans) Empty() bool { return s.Hull().From == keyset.Never }

// Hull returns the span from the first start to the last end. It is empty if there is no span.
func (s Spans) Hull() keyset.Span {
	hull := keyset.Span{From: keyset.Never}
	for _, spans := range s {
		if len(spans) > 0 {
			hull = keyset.Span{From: min(hull.From, spans[0].From), To: max(hull.To, spans[len(spans)-1].To)}
		}
	}
	return hull
}

// Clip returns the part of the spans that lies within another.
func (s Spans) Clip(to keyset.Span) Spans {
	clipped := make(Spans, len(s))
	for lane, spans := range s {
		for _, span := range spans {
			if span.To > to.From && span.From < to.To {
				clipped[lane] = append(clipped[lane], keyset.Span{From: max(span.From, to.From), To: min(span.To, to.To)})
			}
		}
	}
	return clipped
}

// Extend adds a span, and joins it to the last where it starts within it or at its end.
func Extend(spans []keyset.Span, span keyset.Span) []keyset.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].From <= span.From && span.From <= spans[last].To {
		spans[last].To = max(spans[last].To, span.To)
		return spans
	}
	return append(spans, span)
}
