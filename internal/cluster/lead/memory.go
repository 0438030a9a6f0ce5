package lead

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// A run is halted for memory only if no machine could do it. A leader that it has outgrown says so to its peers, and
// one with more takes it over. The halt names what was too little, and whoever sees more claims the run again.

// An OutgrownError is that of a computation which has failed with all the memory that there was.
type OutgrownError struct {
	Err error
	Had journal.Memory
}

func (e OutgrownError) Error() string { return e.Err.Error() }

func (e OutgrownError) Unwrap() error { return e.Err }

// SetMemory takes that of the live workers, and this coordinator's own.
func (m *Machine) SetMemory(memory journal.Memory) { m.memory = memory }

// outgrownBy names the runs for which this coordinator has too little.
func (m *Machine) outgrownBy() (names []string) {
	for _, r := range m.runs {
		if r.had.Coordinator > 0 {
			names = append(names, r.Name)
		}
	}
	return names
}

// leastToLead returns the memory that a run's leader needs, or zero unless some coordinator has that.
func (m *Machine) leastToLead(r *run) int64 {
	outgrown, most := r.had.Coordinator, m.memory.Coordinator
	for _, p := range m.peers {
		if !p.Able || m.now-p.heard >= dispatch.Silence {
			continue
		}
		most = max(most, p.Memory)
		if slices.Contains(p.OutgrownBy, r.Name) {
			outgrown = max(outgrown, p.Memory)
		}
	}
	if outgrown == 0 || most <= outgrown {
		return 0
	}
	return outgrown + 1
}

// A family is a run and its further seeds, which stop and go on together, with their present plan and population.
type family struct{ run, plan, population string }

func (r *run) family() family { return family{cmp.Or(r.SeedOf, r.Name), r.Plan, r.Population} }

// mayResume reports whether a run awaits memory that this coordinator can give it. If several can, one claim wins.
// It must also have more than when it last failed itself, or two that are cut apart would take turns for ever.
func (m *Machine) mayResume(r *run, able bool) bool {
	if !able || r.Model != m.model || !r.AwaitsMemory() {
		return false
	}
	return m.memory.Exceeds(r.Outgrown) && m.memory.Exceeds(cmp.Or(m.tried[r.family()], r.Outgrown))
}
