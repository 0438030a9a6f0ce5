package load

import (
	"sync/atomic"

	"halvard.example/rollcall/internal/sim/resolver"
)

// Audit counts the attempts that met each cut-off. It has three numbers for each, by lane.
type Audit [][]uint32

const (
	below = iota
	equal
	above
	outcomes
)

// Auditor is a Gate that keeps an Audit. It is safe for concurrent use.
type Auditor struct {
	gate  *Gate
	Audit Audit
}

// NewAuditor starts an empty audit of a gate.
func NewAuditor(g *Gate) *Auditor {
	a := &Auditor{gate: g, Audit: make(Audit, len(g.lanes))}
	for lane := range a.Audit {
		a.Audit[lane] = make([]uint32, outcomes*len(g.lanes[lane].cutoffs))
	}
	return a
}

// Admit implements model.Network.
func (a *Auditor) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	l := &a.gate.lanes[lane]
	admission, openUntil, at := l.admit(now, draw)
	if at >= 0 {
		outcome := above
		if admission == resolver.Served {
			outcome = below
		} else if draw == l.cutoffs[at].Draw {
			outcome = equal
		}
		atomic.AddUint32(&a.Audit[lane][outcomes*at+outcome], 1)
	}
	return admission, openUntil
}

// Merge adds an audit of other resolvers against the same cut-offs.
func (a Audit) Merge(other Audit) {
	for lane, counts := range other {
		for i, n := range counts {
			a[lane][i] += n
		}
	}
}

// Moved returns an audit of one set of cut-offs as that of another. No attempt may have met one that is not in both.
func (a Audit) Moved(from, to Cutoffs) Audit {
	moved := make(Audit, len(a))
	for lane, cutoffs := range to {
		moved[lane] = make([]uint32, outcomes*len(cutoffs))
		for i, cutoff := range from[lane] {
			if counts := [outcomes]uint32(a[lane][outcomes*i:]); counts != [outcomes]uint32{} {
				copy(moved[lane][outcomes*position(cutoffs, int64(cutoff.Second)):], counts[:])
			}
		}
	}
	return moved
}

// Of returns what became of the attempts that met a lane's i-th cut-off, and
// whether it is the one that the lane's capacity calls for.
func (a Audit) Of(lane resolver.Lane, i int, capacity int64) (served, dropped int64, right bool) {
	counts := a[lane][outcomes*i:]
	served, tied := int64(counts[below]), int64(counts[equal])
	return served, tied + int64(counts[above]), served <= capacity && served+tied > capacity
}
