package lead

import (
	"maps"
	"slices"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// A client that waits for a run asks about it several times a second. A run about which
// nobody asks gives way to all the others, so that none ever queues behind an abandoned one.
const (
	// attention is how many ticks a run counts as awaited after the last question.
	attention = 40
	// passedOn is how many ticks a question is told to the peers.
	passedOn = 10
)

// Await notes that somebody is waiting for a run. A sweep asks about only a few of its runs, and waits for them all.
func (m *Machine) Await(run string) {
	names, news := []string{run}, false
	if r := m.byName[run]; r != nil && sweepOf(&r.Run) != "" {
		names = append(names, sweepOf(&r.Run))
	}
	for _, name := range names {
		news = news || m.awaited[name] == 0
		m.awaited[name], m.asked[name] = m.now, m.now
	}
	if news {
		m.decide()
	}
}

// sweepOf names the last sweep to have asked for a run as one of its variants, if any has.
func sweepOf(r *journal.Run) string {
	for _, sweep := range slices.Backward(r.Sweeps) {
		if _, varies := r.Variants[sweep]; varies {
			return sweep
		}
	}
	return ""
}

func (m *Machine) forgetWaiters() {
	maps.DeleteFunc(m.awaited, func(_ string, tick int) bool { return m.now-tick > attention })
	maps.DeleteFunc(m.asked, func(_ string, tick int) bool { return m.now-tick > passedOn })
}

func (m *Machine) askedAbout() []string { return slices.Sorted(maps.Keys(m.asked)) }

func (m *Machine) priority(r *run) dispatch.Priority {
	switch { // Whoever waits for a run waits for its other seeds too.
	case m.awaited[r.Name] == 0 && m.awaited[r.SeedOf] == 0 && m.awaited[sweepOf(&r.Run)] == 0:
		return dispatch.Unattended
	case r.Background:
		return dispatch.Background
	default:
		return dispatch.Foreground
	}
}
