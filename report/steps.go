package report

// Steps returns the names of the report's phases, in order.
func (r Report) Steps() []string {
	steps := make([]string, len(r.Phases))
	for i, phase := range r.Phases {
		steps[i] = phase.Step
	}
	return steps
}

// Worse returns the less favourable of two decisions.
func (d Decision) Worse(other Decision) Decision {
	if d == NoGo || other == Go {
		return d
	}
	return other
}
