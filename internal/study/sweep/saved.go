package sweep

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// BaseOf is ReadBase for the inputs of a saved run. Its population has no files, and so cannot be varied.
// No variant may change the past of the steps that have really been performed.
// It makes variants only within the memory of the work that ctx belongs to.
func BaseOf(ctx context.Context, p *plan.Plan, m *population.Manifest, performed int) (*Base, error) {
	text, err := p.YAML()
	if err != nil {
		return nil, err
	}
	b, err := newBase(p, text, &population.Population{Manifest: m})
	b.saved, b.performed = p, performed
	b.room = func() error { return memory.Room(ctx, input.LoadedBytes(text)) }
	return b, err
}

// checkSaved refuses a variant of a saved run that only its files could give, or that changes its past.
func (b *Base) checkSaved(p *plan.Plan, ofPopulation []Setting) error {
	const useFiles = "give the files to `rollcall sweep`"
	switch {
	case b.saved == nil:
	case len(ofPopulation) > 0:
		return fault.BadInputf("a saved run's population cannot be varied").WithFix(useFiles)
	case b.performed > 0:
		return plan.CheckAmendment(b.saved, p, b.performed)
	case !p.Start.Equal(b.saved.Start):
		return fault.BadInputf("a saved plan does not say which dates move with its start").WithFix(useFiles)
	}
	return nil
}

// Reschedule gives a plan's steps the dates that a Grid would.
func Reschedule(p *plan.Plan, dates []Setting, moveLater bool) error {
	times, err := reschedule(p, dates, moveLater)
	if err != nil {
		return err
	}
	for i := range p.Steps {
		p.Steps[i].At = times[i]
	}
	p.End = times[len(p.Steps)]
	return nil
}
