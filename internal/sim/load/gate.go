package load

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Gate is the network that a set of cut-offs describes. It is safe for concurrent use.
type Gate struct{ lanes []gateLane }

type gateLane struct {
	cutoffs []Cutoff
	// byBlock holds the position of the start of each block of 1<<shift seconds.
	byBlock []int32
	shift   int
}

// NewGate indexes cut-offs.
func NewGate(c Cutoffs) *Gate {
	g := &Gate{lanes: make([]gateLane, len(c))}
	for lane, cutoffs := range c {
		if len(cutoffs) == 0 {
			continue
		}
		last := int64(cutoffs[len(cutoffs)-1].Second)
		l := gateLane{cutoffs: cutoffs, shift: bits.Len64(uint64(last / int64(len(cutoffs)+256)))}
		for block, i := int64(0), 0; block <= last>>l.shift+1; block++ {
			for i < len(cutoffs) && int64(cutoffs[i].Second) < block<<l.shift {
				i++
			}
			l.byBlock = append(l.byBlock, int32(i))
		}
		g.lanes[lane] = l
	}
	return g
}

// Admit implements model.Network.
func (g *Gate) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	admission, openUntil, _ := g.lanes[lane].admit(now, draw)
	return admission, openUntil
}

// admit also returns the position of the second's cut-off, or -1.
func (l *gateLane) admit(now int64, draw uint32) (_ resolver.Admission, openUntil int64, at int) {
	block := now >> l.shift
	if block+1 >= int64(len(l.byBlock)) {
		return resolver.Served, keyset.Never, -1
	}
	from, to := l.byBlock[block], l.byBlock[block+1]
	next, at := int(from)+position(l.cutoffs[from:to], now), -1
	if next < len(l.cutoffs) && int64(l.cutoffs[next].Second) == now {
		if next, at = next+1, next; draw >= l.cutoffs[at].Draw {
			return resolver.Dropped, now, at
		}
	}
	if next == len(l.cutoffs) {
		return resolver.Served, keyset.Never, at
	}
	return resolver.Served, int64(l.cutoffs[next].Second), at
}
