package load

import (
	"slices"

	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// A census counts every second of some spans. A series still takes two writes for
// each span: it adds one to its point of its period, and later takes it away.
const pageBits = 16

func (l *Layout) pages() int { return int(l.world.End>>pageBits) + 1 }

func enrol(rows []row, counted []root.Span, t Track) {
	write := func(second int64, delta int32) {
		rows[second>>pageBits].add(int(second&(1<<pageBits-1)), 1<<pageBits, delta)
	}
	t.within(counted, func(s series, span root.Span, from int64) {
		write(from, 1)
		if after := s.last(t.period) + t.period; t.period > 0 && after < span.To {
			write(after, -1)
		}
	})
}

// Second is the attempts that reached a lane in one second.
type Second struct{ At, Attempts int32 }

// busySeconds returns the seconds of the spans with more attempts than the threshold.
func (l *Layout) busySeconds(lane model.Lane, spans []root.Span, census Rows) (busy []Second) {
	totals, changes := make([]int32, 1<<pageBits), make([]int32, 1<<pageBits)
	keys := census.inOrder()
	for _, span := range spans {
		rings := map[int64][]int32{}
		for from := span.From; from < span.To; from = (from>>pageBits + 1) << pageBits {
			page := from >> pageBits
			low, high := from-page<<pageBits, min(span.To-page<<pageBits, 1<<pageBits)
			for len(keys) > 0 && int64(keys[0].Stretch) < page {
				keys = keys[1:]
			}
			for _, key := range keys {
				if int64(key.Stretch) > page {
					break
				}
				if key.Period > 0 && rings[key.Period] == nil {
					rings[key.Period] = make([]int32, min(key.Period, span.To-span.From))
				}
			}
			clear(totals)
			addPacked(totals, census[RowKey{int32(page), 0}])
			for period, ring := range rings {
				clear(changes)
				addPacked(changes, census[RowKey{int32(page), period}])
				turn(ring, (from-span.From)%period, changes[low:high], totals[low:high])
			}
			busy = l.appendBusy(busy, lane, from, totals[low:high])
		}
	}
	return busy
}

// appendBusy appends the busy seconds among those of one page. Each phase is
// thinned apart, so that its report does not depend on the phases around it.
func (l *Layout) appendBusy(busy []Second, lane model.Lane, from int64, totals []int32) []Second {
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
