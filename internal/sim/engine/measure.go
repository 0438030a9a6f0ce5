package engine

import (
	"context"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/reference"
)

// measure returns the shares that the records are drawn against. Progress is as for Accept.
func (j *Job) measure(
	ctx context.Context, solved overload.Solution, progress func(share float64),
) (*overload.Shares, error) {
	if j.unplayed {
		return solved.Shares, nil
	}
	tell := inTurn(progress)
	return reference.Measure(ctx, j.Timeline(), j.roster, solved, j.bringerAgainst(ctx, solved.Shares), tell)
}
