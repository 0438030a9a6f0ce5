package play

import (
	"math"

	"halvard.example/rollcall/internal/sim/troupe"
)

// Settle takes in all that is final without another round, as at the end of a phase.
func (p *Play) Settle() { p.settleAtRest(p.frontier, math.MaxInt64) }

// WatchIntray is told, whenever early answers are added up, how many final seconds have yet to be read.
func (p *Play) WatchIntray(tell func(unread int64)) {
	p.intray.addUp = func(answers []*troupe.Answer) {
		tell(p.frontier - p.Reached)
		p.addUp(answers)
	}
}
