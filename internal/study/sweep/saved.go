package sweep

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// BaseOf is ReadBase for the inputs of a saved run. Its population has no files, and so cannot be varied.
func BaseOf(p *plan.Plan, m *population.Manifest) (*Base, error) {
	text, err := p.YAML()
	if err != nil {
		return nil, err
	}
	b := &Base{Hash: p.Hash(), populations: map[string]*population.Population{describe(nil): {Manifest: m}}}
	b.plan, err = load(text)
	return b, err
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
