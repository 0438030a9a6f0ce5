package lead

import "slices"

// Variants that agree up to a late step can reuse each other's plays, but only those that are over. So where there
// are runs enough for all workers, the oldest of them is a pioneer, which has the workers while the others wait.
// They wait only until their sweep has finished a run, or a large cluster would idle behind pioneer after pioneer.

// notePioneer takes a run's new state.
func (m *Machine) notePioneer(r *run) {
	if sweep := sweepOf(&r.Run); sweep != "" && !r.Pending() {
		m.opened[sweep] = true
	}
}

// follows reports whether a variant should wait for an older one.
func (m *Machine) follows(r *run, busy *workload) bool {
	sweep, middle := sweepOf(&r.Run), len(r.Phases)/2
	if sweep == "" || m.opened[sweep] || !m.hasPlenty(busy) {
		return false
	}
	return slices.ContainsFunc(m.runs[:slices.Index(m.runs, r)], func(older *run) bool {
		return m.wanted(older) && middle < len(older.Phases) &&
			older.Phases[middle].Key == r.Phases[middle].Key && sweepOf(&older.Run) == sweep
	})
}
