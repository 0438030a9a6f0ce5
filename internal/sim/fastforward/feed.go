package fastforward

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// feed is the key sets that a root site or a shared cache hands out.
type feed struct {
	stretches []resolver.Stretch
	outlooks  []outlook
}

// outlook is the run of sets with the same keys from one stretch on.
type outlook struct {
	until int64
	// ranges holds every value that each measure takes until then.
	ranges ranges
}

type ranges = [resolver.Measures]resolver.Range

// noValues is within any ranges.
var noValues = ranges(slices.Repeat([]resolver.Range{{Least: math.MaxInt64, Most: math.MinInt64}}, len(ranges{})))

// lookAhead fills in the outlooks, for those who read before an end.
// A run goes on into a stretch only if joins says that it may.
func (f *feed) lookAhead(w *resolver.World, end int64, joins func(stretch int) bool) {
	f.outlooks = slices.Grow(f.outlooks, len(f.stretches))[:len(f.stretches)]
	for i := len(f.stretches) - 1; i >= 0; i-- {
		s, o := &f.stretches[i], &f.outlooks[i]
		o.until = s.To
		if s.Set == resolver.NoSet {
			o.ranges = noValues
			continue
		}
		set := &w.Sets[s.Set]
		first, last := max(s.From, w.Sets[0].From), min(s.To, end)-1
		for m := range resolver.Measures {
			o.ranges[m] = resolver.Range{Least: m.Of(set, last), Most: m.Of(set, first)}
		}
		if i+1 == len(f.stretches) || f.stretches[i+1].From >= end {
			continue
		}
		// A cache may miss a short run of other keys. The same keys after that have another past, by which blame goes.
		if w.FirstLike(f.stretches[i+1].Set) == w.FirstLike(s.Set) && joins(i+1) {
			later := &f.outlooks[i+1]
			o.until = later.until
			for m, r := range later.ranges {
				o.ranges[m] = resolver.Range{
					Least: min(o.ranges[m].Least, r.Least), Most: max(o.ranges[m].Most, r.Most),
				}
			}
		}
	}
}

// alikeUntil returns until when the feed, now in the given stretch, has sets with the same keys and
// with measures in the consulted ranges.
func (f *feed) alikeUntil(w *resolver.World, stretch int, now int64, c *ranges) int64 {
	o := &f.outlooks[stretch]
	if o.within(c) {
		return o.until
	}
	for i := stretch; ; i++ {
		s := &f.stretches[i]
		until := withinUntil(&w.Sets[s.Set], keyset.Span{From: max(s.From, now), To: s.To}, c)
		if until < s.To || until == o.until {
			return until
		}
	}
}

// withinUntil returns for how much of a span a set's measures stay within some ranges.
func withinUntil(set *keyset.KeySet, span keyset.Span, c *ranges) int64 {
	for m := range resolver.Measures {
		switch value, wanted := m.Of(set, span.From), c[m]; {
		case value < wanted.Least || value > wanted.Most:
			return span.From
		case m.Of(set, span.To-1) < wanted.Least: // A date comes a second nearer each second.
			span.To = span.From + value - wanted.Least + 1
		}
	}
	return span.To
}

func (o *outlook) within(c *ranges) bool {
	for m := range o.ranges {
		if o.ranges[m].Least < c[m].Least || o.ranges[m].Most > c[m].Most {
			return false
		}
	}
	return true
}
