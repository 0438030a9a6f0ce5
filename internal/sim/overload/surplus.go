package overload

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// Surplus returns floods that stand for all that Check finds over the capacity with the first candidate's load,
// up to a phase's end. Added to the census, they make Solve leave room for resolvers that it did not foresee.
//
// They are meant to be too much. They need not be right, since the new shares are checked like any others.
func Surplus(ctx context.Context, calendar *Calendar, shares *Shares, served *Count, until int64) (*Count, error) {
	served = served.sorted()
	ofSite, changes := served.seriesBySite(len(calendar.Sites)), served.allChanges()
	parts := make([]Count, len(calendar.Sites)*int(keyset.Transports))
	err := parallel.Try(len(parts), func(i int) error {
		site, transport := i/int(keyset.Transports), keyset.Transport(i%int(keyset.Transports))
		l := &lane{
			calendar: calendar, shares: shares, site: site, transport: transport, sources: served.sources,
			series: ofSite[site], changes: changes, levels: make([]level, len(served.sources)), stretch: new(stretch),
		}
		for from := int64(0); from < until && ctx.Err() == nil; {
			span := l.enter(from)
			if _, over := l.worstWindow(span); over {
				l.addSurplus(&parts[i])
			}
			from = span.To
		}
		return ctx.Err()
	})
	surplus := new(Count)
	for i := range parts {
		surplus.Merge(&parts[i])
	}
	return surplus, err
}

// addSurplus counts a flood for the present stretch, which in each second is the most that any window calls for.
func (l *lane) addSurplus(surplus *Count) {
	s := l.stretch
	rates := make([]float64, s.To+longestWindow-s.From)
	for _, w := range s.over {
		l.raiseSurplus(rates, w)
	}
	// Only a second try can go straight over TCP.
	route := Route{Home: uint8(l.site), Pinned: true, TCPFrom: uint8(bit(l.transport == keyset.TCP))}
	flood := surplus.number(source{Class: Class{Route: route}, kind: secondTries})
	var last Rate
	for at := s.From; at < min(s.To+longestWindow, l.calendar.End); at++ {
		rate := rateOf(rates[at-s.From])
		surplus.shift(moment{flood, int32(at)}, level{queries: rate - last})
		last = rate
	}
}

// raiseSurplus enters a window's flood in the rates of the stretch's seconds, and of those after it.
//
// Dropping the surplus moves it to the seconds of its next tries. So the flood begins a fetch's length early, and
// dies down in steps, over twice the time that the site takes to serve the surplus.
func (l *lane) raiseSurplus(rates []float64, w excessWindow) {
	const (
		fetchSeconds, steps = 12, 8
		// foreseen is how much of the capacity the census is taken to have filled.
		foreseen = 0.75
		mostRate = 1 << 30
	)
	var row Row
	var shares float64
	for at := w.from; at < w.from+w.seconds; at++ {
		l.shares.At(at, &row)
		shares += row.services[l.site].shares[l.transport].chance()
	}
	room := float64(l.capacity * w.seconds)
	rate := min((w.served-times(foreseen, room))/max(shares, 0x1p-10), mostRate)
	drain := rounded((w.served - room) / float64(max(l.capacity, 1)))
	tail := min(fetchSeconds+2*drain, longestWindow-1)
	from, end := w.from-l.stretch.From, w.from+w.seconds-l.stretch.From
	for at := max(from-fetchSeconds, 0); at < end+tail; at++ {
		left := steps - max(at-end, 0)*steps/tail
		rates[at] = max(rates[at], times(rate, float64(left)/float64(steps)))
	}
}

// Plus returns the sum of two counts, and leaves both as they are.
func (c *Count) Plus(other *Count) *Count {
	sum := new(Count)
	sum.Merge(c)
	sum.Merge(other)
	return sum
}
