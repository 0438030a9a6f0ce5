package fastforward

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// feed is the key sets that a root site or a shared cache hands out.
type feed struct {
	stretches []root.Stretch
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
// A run ends with the service in which it is handed out.
func (f *feed) lookAhead(w *root.World, end int64, service func(stretch int) *resolver.UpstreamState) {
	f.outlooks = slices.Grow(f.outlooks, len(f.stretches))[:len(f.stretches)]
	var later *resolver.UpstreamState
	for i := len(f.stretches) - 1; i >= 0; i-- {
		s, o := &f.stretches[i], &f.outlooks[i]
		serves := service(i)
		// A cache may miss a short run of other keys. The same keys after that have another past, by which blame goes.
		if serves == later && s.Set != root.NoSet && s.To < end &&
			w.FirstLike(f.stretches[i+1].Set) == w.FirstLike(s.Set) {
			*o = f.outlooks[i+1]
		} else {
			*o = outlook{s.To, noValues}
		}
		read := keyset.Span{From: max(s.From, w.Sets[0].From), To: min(s.To, end)}
		if s.Set != root.NoSet {
			o.include(&w.Sets[s.Set], read)
		}
		for set := range serves.Offers.Sets {
			o.include(&w.Sets[set], read)
		}
		later = serves
	}
}

func (o *outlook) include(set *keyset.KeySet, read keyset.Span) {
	for m := range resolver.Measures {
		r := &o.ranges[m]
		r.Least, r.Most = min(r.Least, m.Of(set, read.To-1)), max(r.Most, m.Of(set, read.From))
	}
}

// alikeUntil returns until when the feed, now in the given stretch, has sets with the same keys and
// with measures in the consulted ranges. So must any that it offers beside those.
func (f *feed) alikeUntil(w *root.World, stretch int, offers *resolver.Offers, now int64, c *ranges) int64 {
	o := &f.outlooks[stretch]
	if o.within(c) {
		return o.until
	}
	run := keyset.Span{From: now, To: o.until}
	for set := range offers.Sets {
		run.To = withinUntil(&w.Sets[set], run, c)
	}
	for ; run.From < run.To && f.stretches[stretch].Set != root.NoSet; stretch++ {
		s := &f.stretches[stretch]
		run.From = withinUntil(&w.Sets[s.Set], keyset.Span{From: run.From, To: min(s.To, run.To)}, c)
		if run.From < s.To {
			return run.From
		}
	}
	return run.To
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
