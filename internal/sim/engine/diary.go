package engine

import (
	"iter"
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// diary holds the attempts that resolvers mean to make on the watched lanes in one
// stretch of time, and marks the moments that have too many.
type diary struct {
	world   *resolver.World
	watched load.Spans
	// longest is the most seconds that a stretch should have.
	longest int64
	stretch keyset.Span
	// pages holds each lane's seconds.
	pages    [][]page
	bookings []booking
	// crowded has a bit for each transport in each second.
	crowded []uint64
}

// page is one second of a lane. Its bookings are a chain that starts at last.
type page struct{ last, bookings int32 }

// booking is one attempt in one edition of a guest's draft.
type booking struct{ guest, edition, previous int32 }

func newDiary(w *resolver.World, watched load.Spans) diary {
	const mostPages = 1 << 21
	var lanes int64
	for _, spans := range watched {
		lanes += min(int64(len(spans)), 1)
	}
	return diary{world: w, watched: watched, longest: mostPages / max(lanes, 1), pages: make([][]page, w.Lanes())}
}

// begin empties the diary for another stretch.
func (d *diary) begin(stretch keyset.Span) {
	seconds := int(stretch.To - stretch.From)
	d.stretch, d.bookings, d.crowded = stretch, d.bookings[:0], emptied(d.crowded, seconds*int(keyset.Transports)/64+1)
	for lane, spans := range d.watched {
		if inside, until := keyset.Within(spans, stretch.From); inside || until < stretch.To {
			d.pages[lane] = emptied(d.pages[lane], seconds)
		} else {
			d.pages[lane] = d.pages[lane][:0]
		}
	}
}

func emptied[T any](s []T, length int) []T { return append(s[:0], make([]T, length)...) }

// enter books the attempts that lie in the stretch, from a moment on.
func (d *diary) enter(notes []note, open resolver.Moment) {
	for i := range notes {
		n := &notes[i]
		for second, left := n.first, n.count; left > 0 && second < d.stretch.To; second, left = second+n.period, left-1 {
			if len(d.pages[n.lane]) > 0 && n.lane.Moment(second) >= open {
				d.book(n.booking, n.lane, second-d.stretch.From)
			}
		}
	}
}

func (d *diary) book(b booking, lane resolver.Lane, offset int64) {
	p := &d.pages[lane][offset]
	b.previous, p.last = p.last, int32(len(d.bookings))
	d.bookings = append(d.bookings, b)
	if p.bookings++; int64(p.bookings) > d.world.Capacity(lane) {
		d.mark(lane.Moment(d.stretch.From + offset))
	}
}

// mark makes a moment at the root count as crowded, if it lies in the stretch.
func (d *diary) mark(moment resolver.Moment) {
	if d.stretch.Contains(moment.Second()) {
		bit := (moment.Second()-d.stretch.From)*int64(keyset.Transports) + int64(moment.Stage()-resolver.StageUDP)
		d.crowded[bit/64] |= 1 << (bit % 64)
	}
}

// crowds yields, in order, the moments at which some lane has more bookings than capacity. Later ones may be added meanwhile.
func (d *diary) crowds(yield func(transport keyset.Transport, second int64) bool) {
	for word := range d.crowded {
		for d.crowded[word] != 0 {
			bit := word*64 + bits.TrailingZeros64(d.crowded[word])
			d.crowded[word] &= d.crowded[word] - 1
			if !yield(keyset.Transport(bit%int(keyset.Transports)), d.stretch.From+int64(bit/int(keyset.Transports))) {
				return
			}
		}
	}
}

// booked yields the bookings of a lane in one second.
func (d *diary) booked(lane resolver.Lane, second int64) iter.Seq[booking] {
	return func(yield func(booking) bool) {
		if len(d.pages[lane]) == 0 {
			return
		}
		p := d.pages[lane][second-d.stretch.From]
		for ; p.bookings > 0 && yield(d.bookings[p.last]); p.bookings-- {
			p.last = d.bookings[p.last].previous
		}
	}
}
