package troupe

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
)

// A sheet adds up the tries of the page at hand, by their lane and second.
type sheet struct {
	cells []load.Rate
	// written has a bit for each cell that may have any, and used one for each such lane.
	written [mostLanes * load.PageSeconds / 64]uint64
	used    [mostLanes / 64]uint64
}

func (s *sheet) add(lane Figure, second int64, amount load.Rate) {
	cell := uint(uint8(lane))<<load.PageBits | uint(second)%load.PageSeconds
	s.cells[cell] += amount
	s.written[cell/64] |= 1 << (cell % 64)
	s.used[uint8(lane)/64] |= 1 << (lane % 64)
}

// lanes yields those that are used. Each must then be taken.
func (s *sheet) lanes(yield func(Figure) bool) {
	for word, rest := range s.used {
		for s.used[word] = 0; rest != 0; rest &= rest - 1 {
			if !yield(Figure(word*64 + bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// take goes through the seconds of a lane that are written, and leaves it empty.
func (s *sheet) take(lane Figure, each func(second int, amount load.Rate)) {
	cells := (*[load.PageSeconds]load.Rate)(s.cells[lane<<load.PageBits:])
	written := (*load.Seconds)(s.written[lane<<load.PageBits/64:])
	for word, rest := range written {
		for ; rest != 0; rest &= rest - 1 {
			second := (word*64 + bits.TrailingZeros64(rest)) & (load.PageSeconds - 1)
			each(second, cells[second])
			cells[second] = 0
		}
	}
	*written = load.Seconds{}
}

// read takes a lane of a page that begins at some second, and puts its points in an outbox.
func (s *sheet) read(lane Figure, zero int32, o *outbox) {
	points := o.pileOf(Point{At: zero, Figure: lane})
	s.take(lane, func(second int, amount load.Rate) {
		*points.push(&sparePoints) = Point{amount, zero + int32(second), lane}
	})
}

// peak takes a lane, and returns the most that it adds to any second.
func (s *sheet) peak(lane Figure) (most load.Rate) {
	s.take(lane, func(_ int, amount load.Rate) { most = max(most, amount) })
	return most
}
