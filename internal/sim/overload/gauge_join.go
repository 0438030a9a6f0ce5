package overload

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// fresh returns a gauge at the same day, which has measured nothing.
func (g *loadGauge) fresh() *loadGauge {
	f := *g
	f.phases, f.meters = make([][][keyset.Transports]meter, len(g.phases)), g.nextMeters()
	return &f
}

// join takes over what another has measured, which was fresh where this one stopped.
func (g *loadGauge) join(later *loadGauge) {
	phases := append(slices.Clone(later.phases[len(g.phases):]), later.meters)
	for site := range g.meters {
		for transport := range keyset.Transports {
			g.meters[site][transport].join(&phases[0][site][transport])
		}
	}
	for _, meters := range phases[1:] {
		g.phases, g.meters = append(g.phases, g.meters), meters
	}
}

func (m *meter) join(later *meter) {
	if !later.measured {
		return
	}
	m.capacity, m.sustained = min(m.capacity, later.capacity), max(m.sustained, later.sustained)
	m.overloaded, m.saturated = m.overloaded+later.overloaded, m.saturated+later.saturated
	if later.needed > m.needed {
		m.needed, m.neededAt = later.needed, later.neededAt
	}
	if later.peak > m.peak {
		m.peak, m.peakAt = later.peak, later.peakAt
		m.peakReadings = later.peakReadings
	}
	// The later one has zeros for the days of this one.
	m.dailyOffered = append(m.dailyOffered, later.dailyOffered[min(len(m.dailyOffered), len(later.dailyOffered)):]...)
	m.dailyDropped = append(m.dailyDropped, later.dailyDropped[min(len(m.dailyDropped), len(later.dailyDropped)):]...)
	bursts := later.bursts
	if last := len(m.bursts) - 1; last >= 0 && len(bursts) > 0 && bursts[0].From-m.bursts[last].To <= lull {
		m.bursts[last].join(bursts[0])
		bursts = bursts[1:]
	}
	m.bursts = append(m.bursts, bursts...)
}

func (b *burst) join(later burst) {
	b.To, b.dropped = later.To, b.dropped+later.dropped
	if later.peak > b.peak {
		b.peak, b.peakAt = later.peak, later.peakAt
	}
}
