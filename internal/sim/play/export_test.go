package play

import "math"

// Settle takes in all that is final without another round, as at the end of a phase.
func (p *Play) Settle() { p.settleAtRest(p.frontier, math.MaxInt64) }
