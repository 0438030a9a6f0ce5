package lead

import (
	"maps"
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// A client that waits for a run asks about it several times a second. A run about which
// nobody asks gives way to all the others, so that none ever queues behind an abandoned one.
const (
	// attention is how many ticks a run counts as awaited after the last question.
	attention = 40
	// passedOn is how many ticks a question is told to the peers.
	passedOn = 10
)

// Await notes that somebody is waiting for a run.
func (m *Machine) Await(run string) {
	_, known := m.awaited[run]
	m.awaited[run], m.asked[run] = m.now, m.now
	if !known {
		m.decide()
	}
}

func (m *Machine) forgetWaiters() {
	maps.DeleteFunc(m.awaited, func(_ string, tick int) bool { return m.now-tick > attention })
	maps.DeleteFunc(m.asked, func(_ string, tick int) bool { return m.now-tick > passedOn })
}

func (m *Machine) askedAbout() []string { return slices.Sorted(maps.Keys(m.asked)) }

func (m *Machine) priority(r *run) dispatch.Priority {
	_, awaited := m.awaited[r.Name]
	_, awaitedAsSeed := m.awaited[r.SeedOf] // Whoever waits for a run waits for its other seeds too.
	switch {
	case !awaited && !awaitedAsSeed:
		return dispatch.Unattended
	case r.Background:
		return dispatch.Background
	default:
		return dispatch.Foreground
	}
}
