package remedy

import (
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

// Kept is a Result as it stays beside its run, with what it takes to rehearse an option without its files.
type Kept struct {
	Result
	// Inputs is by the option's Folder. An earlier release kept none.
	Inputs map[string]*Inputs `json:"inputs"`
}

// Inputs are those of an option. The journal holds the population's chunks, which are the run's own.
type Inputs struct {
	Plan       *plan.Plan       `json:"plan"`
	Population service.Document `json:"population"`
}

// ToKeep returns a Kept, for service.KeepResult.
func (r *Result) ToKeep() any {
	kept := &Kept{Result: *r, Inputs: map[string]*Inputs{}}
	for _, o := range r.Options {
		kept.Inputs[o.Folder] = &Inputs{o.trial.plan, o.trial.manifest.Encode()}
	}
	return kept
}
