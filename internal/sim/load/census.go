package load

import (
	"iter"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A census counts every second of some spans. A series still takes two writes for
// each span: it adds one to its point of its period, and later takes it away.
const pageBits = 16

func (l *Layout) pages() int { return int(l.world.End>>pageBits) + 1 }

func enrol(rows []row, counted []keyset.Span, t Track) {
	write := func(second int64, delta int32) {
		rows[second>>pageBits].add(int(second&(1<<pageBits-1)), 1<<pageBits, delta)
	}
	t.within(counted, func(s series, span keyset.Span, from int64) {
		write(from, 1)
		if after := s.last(t.period) + t.period; t.period > 0 && after < span.To {
			write(after, -1)
		}
	})
}

// Second is the attempts that reached a lane in one second.
type Second struct{ At, Attempts int32 }

// busySeconds returns the seconds of the spans with more attempts than the threshold.
func (l *Layout) busySeconds(lane resolver.Lane, spans []keyset.Span, census Rows) []Second {
	// A long span is read in parts, side by side. Each must first go through the series that start before it.
	const mostParts, leastPages = 8, 16
	var readers []censusReader
	keys := census.inOrder()
	for _, span := range spans {
		pages := max((span.To-span.From)>>pageBits/mostParts+1, leastPages)
		for from := span.From; from < span.To; from = readers[len(readers)-1].part.To {
			part := keyset.Span{From: from, To: min((from>>pageBits+pages)<<pageBits, span.To)}
			readers = append(readers, censusReader{census: census, keys: keys, span: span, part: part})
		}
	}
	busy := make([][]Second, len(readers))
	parallel.For(len(readers), func(i int) {
		for from, totals := range readers[i].pages() {
			busy[i] = l.appendBusy(busy[i], lane, from, totals)
		}
	})
	return slices.Concat(busy...)
}

// censusReader adds up the attempts in each second of one part of a span.
type censusReader struct {
	census     Rows
	keys       []RowKey
	span, part keyset.Span
}

// pages yields the first second of each page's share of the part, and the attempts from there on.
func (c censusReader) pages() iter.Seq2[int64, []int32] {
	return func(yield func(int64, []int32) bool) {
		rings := c.rings()
		totals, changes := make([]int32, 1<<pageBits), make([]int32, 1<<pageBits)
		for from := c.part.From; from < c.part.To; from = (from>>pageBits + 1) << pageBits {
			page := from >> pageBits
			low, high := from-page<<pageBits, min(c.part.To-page<<pageBits, 1<<pageBits)
			clear(totals)
			addPacked(totals, c.census[RowKey{int32(page), 0}])
			for period, ring := range rings {
				clear(changes)
				addPacked(changes, c.census[RowKey{int32(page), period}])
				turn(ring, (from-c.span.From)%period, changes[low:high], totals[low:high])
			}
			if !yield(from, totals[low:high]) {
				return
			}
		}
	}
}

// rings returns, for each period that the part needs, the series at each of its points when the part begins.
func (c censusReader) rings() map[int64][]int32 {
	rings := map[int64][]int32{}
	for _, key := range c.keys {
		start := int64(key.Stretch) << pageBits
		if key.Period == 0 || start+1<<pageBits <= c.span.From || start >= c.part.To {
			continue
		}
		if rings[key.Period] == nil {
			rings[key.Period] = make([]int32, min(key.Period, c.span.To-c.span.From))
		}
		if ring := rings[key.Period]; start+1<<pageBits <= c.part.From {
			for column, change := range unpacked(c.census[key]) {
				if since := start + column - c.span.From; since >= 0 {
					ring[since%key.Period] += change
				}
			}
		}
	}
	return rings
}

// appendBusy appends the busy seconds among those of one page. Each phase is
// thinned apart, so that its report does not depend on the phases around it.
func (l *Layout) appendBusy(busy []Second, lane resolver.Lane, from int64, totals []int32) []Second {
	threshold := l.Threshold(lane)
	for _, phase := range l.world.Phases {
		before := len(busy)
		for at := max(from, phase.From); at < min(from+int64(len(totals)), phase.To); at++ {
			if attempts := totals[at-from]; int64(attempts) > threshold {
				busy = append(busy, Second{int32(at), attempts})
			}
		}
		busy = busy[:before+len(thin(busy[before:], l.world.Capacity(lane)))]
	}
	return busy
}

// thin keeps only the peak and the overloads of a page that is busy much of the time.
func thin(page []Second, capacity int64) []Second {
	const mostBusy = 1 << pageBits / 16
	if len(page) <= mostBusy {
		return page
	}
	peak := slices.MaxFunc(page, func(a, b Second) int { return int(a.Attempts - b.Attempts) })
	return slices.DeleteFunc(page, func(s Second) bool { return s != peak && (int64(s.Attempts) <= capacity || capacity == 0) })
}

// turn adds one period's attempts to the totals. The ring holds the series at each point of the period.
func turn(ring []int32, point int64, changes, totals []int32) {
	for len(totals) > 0 {
		part := ring[point:]
		part = part[:min(len(part), len(totals))]
		for i := range part {
			part[i] += changes[i]
			totals[i] += part[i]
		}
		changes, totals, point = changes[len(part):], totals[len(part):], 0
	}
}
