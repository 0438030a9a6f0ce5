package play

import (
	"iter"
	"math"
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// An excess is some seconds of a block whose load may not fit. They have one load, and lie in one regime.
type excess struct {
	from, to int64
	load.Offered
	site *load.Site
	// If it is rough, it leaves out tries that are too few to change the shares which its floods have by themselves.
	rough bool
}

// isStormy reports whether it is not for floods alone.
func (e *excess) isStormy() bool {
	const floodsPerTry = 4
	return floodsPerTry*e.Tries.Sum() > e.Floods.Sum()
}

// excesses yields those of a span. Where the floods fit, it looks only at the suspects, which must all have tries.
func (b *block) excesses(s *load.Schedule, span keyset.Span, suspects *load.Seconds, rough bool) iter.Seq[*excess] {
	return func(yield func(*excess) bool) {
		e := excess{to: span.From - b.zero, rough: rough}
		e.Floods = b.floodsBefore(e.to, b.floods)
		for e.to < span.To-b.zero {
			regime := s.RegimeAt(b.zero + e.to)
			e.site = &regime.Sites[b.site]
			for end := min(regime.To, span.To) - b.zero; e.to < end; {
				if b.steps.used.Has(e.to) {
					b.steps.addTo(&e.Floods, e.to)
				}
				if !b.yieldEven(&e, b.steps.used.First(e.to+1, end), suspects, yield) {
					return
				}
			}
		}
	}
}

// yieldEven yields those before an end, up to which the floods stay as they are.
func (b *block) yieldEven(e *excess, end int64, suspects *load.Seconds, yield func(*excess) bool) bool {
	udp, tcp, fit := e.site.RoomBeside(&e.Floods)
	if !fit && !e.rough {
		udp, suspects = math.MinInt64, &b.tries.used
	}
	for e.to < end {
		e.from, e.to = e.to, b.firstOver(udp, tcp, e.to, end, suspects)
		switch {
		case e.to == e.from:
			e.Tries = load.Traffic{}
			b.tries.addTo(&e.Tries, e.from)
			for e.to++; e.to < end && b.hasTries(e.to, &e.Tries); {
				e.to++
			}
		case fit:
			continue
		default:
			e.Tries = load.Traffic{}
		}
		if !yield(e) {
			return false
		}
	}
	return true
}

func (b *block) hasTries(second int64, tries *load.Traffic) bool {
	udp, tcp, both := b.tries.at(second)
	return (udp^tries[load.OverUDP-1])|(tcp^tries[load.OverTCP-1])|(both^tries[load.OverBoth-1]) == 0
}

// firstOver returns the first suspect, from one second up to an end, that has more tries than some room. Or the end.
func (b *block) firstOver(udp, tcp load.Rate, at, end int64, suspects *load.Seconds) int64 {
	for ; at < end; at = at | 63 + 1 {
		for rest := suspects[at>>6] >> (at & 63) &^ (^uint64(0) << (end - at)); rest != 0; rest &= rest - 1 {
			second := at + int64(bits.TrailingZeros64(rest))
			if overUDP, overTCP, both := b.tries.at(second); overUDP+both > udp || overTCP+both > tcp {
				return second
			}
		}
	}
	return end
}
