package play

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A site's gauge and its storms must be given the final seconds in order. So all that can be worked out beforehand is,
// for several blocks at once.

// An extract is some final seconds of a block in which any query is lost. Only those are sure to be watched.
type extract struct {
	served []load.Served
	storms []storm
}

// findFinal lists the blocks that lose any query, in some final seconds.
func (s *site) findFinal(span keyset.Span) {
	s.final = s.final[:0]
	for b, part := range s.blocksIn(span) {
		if end := b.zero + b.losing.End(part.From-b.zero, part.To-b.zero); end > part.From {
			s.final, s.Stirred = append(s.final, b), max(s.Stirred, end)
		}
	}
}

// read gives the gauge those seconds. It reads nothing else that a later page bears on.
func (s *site) read(span keyset.Span) {
	const atOnce, worthSharing = 64, 8
	for blocks := range slices.Chunk(s.final, min(atOnce, s.mostBlocks()/2)) {
		s.extracts = append(s.extracts, make([]extract, max(len(blocks)-len(s.extracts), 0))...)
		s.team.ForIf(len(blocks) > worthSharing, len(blocks), func(i int) {
			s.extract(&s.extracts[i], blocks[i], blocks[i].partOf(span))
		})
		for i := range blocks {
			s.take(&s.extracts[i])
		}
	}
}

func (s *site) extract(x *extract, b *block, span keyset.Span) {
	served, all := x.served[:0], storms(x.storms[:0])
	suspects, rough := b.tries.used, s.WithoutFigures && s.dropped
	if rough {
		suspects = b.stormy
	}
	suspects.Meet(&b.losing)
	for e := range b.excesses(s.Schedule, span, &suspects, rough) {
		if !b.losing.Has(e.from) {
			continue
		}
		stretch := keyset.Span{From: b.zero + e.from, To: b.zero + e.to}
		if !rough {
			udp, tcp := e.site.ServeEach(&e.Offered)
			served = append(served, load.Served{})
			served[len(served)-1].Set(stretch, &e.Offered, udp, tcp)
		}
		if e.isStormy() {
			all.add(stretch, e.Tries.Sum().Whole())
		}
	}
	x.served, x.storms = served, all
}

func (s *site) take(x *extract) {
	for i := 0; i < len(x.served) && !s.WithoutFigures; i++ {
		s.gauge.PassServed(&x.served[i])
	}
	if s.WithoutFigures && !s.dropped && len(x.served) > 0 {
		x.served[0].To = x.served[0].From + 1
		s.gauge.PassServed(&x.served[0])
		s.dropped = s.gauge.Dropped()
	}
	for _, own := range x.storms {
		s.storms.add(own.Span, own.events)
	}
}
