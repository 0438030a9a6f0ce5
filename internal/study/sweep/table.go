package sweep

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
)

// A Request says which variants of some files to rehearse.
type Request struct {
	Grid
	// Draws, unless nil, is how often to draw all axes together, in place of every combination.
	Draws *int
	// Screen is five times as quick where overload is played and most variants are no go. It is off because their
	// figures then lack that overload. Turn it on to find which are a go. See journal/sweeps.md.
	Screen bool
}

// A Table is the answer to a Request.
type Table struct {
	// Draws is nil for a grid.
	Draws    *Draws     `json:"draws,omitempty"`
	Seeds    []uint64   `json:"seeds"`
	Sweep    string     `json:"sweep"`
	Outcomes []*Outcome `json:"variants"`
}

// Prepare makes and checks a request's variants, and names the runner after their sweep. It needs no Service yet.
func (r *Runner) Prepare(b *Base, request Request) (variants []*Variant, err error) {
	switch {
	case request.Draws == nil:
		variants, err = b.Variants(request.Grid, len(r.Seeds))
		r.Name = b.SweepName()
	case request.Screen:
		err = fault.BadInputf("draws count the harm of overload, which a screen leaves out").
			WithFix("leave out --screen")
	case r.Phase != "":
		err = fault.BadInputf("a draw is judged by all its phases").WithFix("leave out --phase")
	default:
		variants, err = b.Draw(request.Grid, *request.Draws, r.Seeds)
		r.Name = b.DrawsName(variants, r.Seeds)
	}
	for i := 0; err == nil && i < len(variants); i++ {
		err = variants[i].Plan.CheckPhase(r.Phase)
	}
	return variants, err
}

// Tabulate rehearses what Prepare has made of a request.
func (r *Runner) Tabulate(ctx context.Context, request Request, variants []*Variant) (*Table, error) {
	run := r.Run
	if request.Screen {
		run = r.Screen
	}
	outcomes, err := run(ctx, variants)
	if err != nil {
		return nil, err
	}
	table := &Table{Seeds: r.Seeds, Sweep: r.Name, Outcomes: outcomes}
	if request.Draws != nil {
		table.Draws = new(sumDraws(outcomes))
	}
	return table, nil
}
