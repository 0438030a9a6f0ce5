package play

import (
	"iter"
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// An excess is some seconds of a block whose load may not fit. They have one load, and lie in one regime.
type excess struct {
	from, to int64
	load.Offered
	site *load.Site
}

// excesses yields those of a span. Where the floods fit, it looks only at the suspects, which must all have tries.
func (b *block) excesses(s *load.Schedule, span keyset.Span, suspects *load.Seconds) iter.Seq[*excess] {
	return func(yield func(*excess) bool) {
		e := excess{to: span.From - b.zero}
		e.Floods = b.floodsBefore(e.to, b.floods)
		for e.to < span.To-b.zero {
			regime := s.RegimeAt(b.zero + e.to)
			e.site = &regime.Sites[b.site]
			for end := min(regime.To, span.To) - b.zero; b.next(&e, end, suspects); {
				if !yield(&e) {
					return
				}
			}
		}
	}
}

// next takes an excess on to the next, and reports whether there is one before an end.
func (b *block) next(e *excess, end int64, suspects *load.Seconds) bool {
	e.from = b.firstOver(e, end, suspects)
	e.to = e.from
	switch {
	case e.from == end:
		return false
	case b.tried.Has(e.from):
		e.Tries = b.tries[e.from]
		for e.to++; e.to < end && !b.stepped.Has(e.to) && b.tried.Has(e.to) && b.tries[e.to] == e.Tries; {
			e.to++
		}
	default:
		e.Tries = load.Traffic{}
		e.to = b.stepped.First(e.from+1, b.tried.First(e.from, end))
	}
	return true
}

// firstOver returns the second in which that begins, or else the end. It takes the floods on to there.
func (b *block) firstOver(e *excess, end int64, suspects *load.Seconds) int64 {
	for at := e.to; at < end; {
		if b.stepped.Has(at) {
			for way, step := range &b.steps[at] {
				e.Floods[way] += step
			}
		}
		udp := load.RoomFor(e.site.Free(keyset.UDP)) - e.Floods[load.OverUDP-1] - e.Floods[load.OverBoth-1]
		tcp := load.RoomFor(e.site.Free(keyset.TCP)) - e.Floods[load.OverTCP-1] - e.Floods[load.OverBoth-1]
		if min(udp, tcp) < 0 {
			return at
		}
		even := b.stepped.First(at+1, min(at|63+1, end))
		for rest := suspects[at>>6] >> (at & 63) &^ (^uint64(0) << (even - at)); rest != 0; rest &= rest - 1 {
			second := at + int64(bits.TrailingZeros64(rest))
			tries := &b.tries[second]
			if both := tries[load.OverBoth-1]; tries[load.OverUDP-1]+both > udp || tries[load.OverTCP-1]+both > tcp {
				return second
			}
		}
		at = even
	}
	return end
}
