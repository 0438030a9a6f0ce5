package load

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

// A Gauge turns one site's load into the figures of the reports. It must be given the seconds in order.
type Gauge struct {
	schedule *Schedule
	site     int
	// resolvers is the population's size, and grain how many of them each one that is counted stands for.
	resolvers, grain int64
	// meters holds those of the past, and then of each phase.
	meters [][keyset.Transports]meter

	// present, its day and regime hold before the second until.
	present *[keyset.Transports]meter
	day     int
	regime  *Site
	until   int64
}

// meter is one lane in one phase.
type meter struct {
	// usual is the most tries in a second that make no burst. threshold is the most load, at the phase's start.
	usual, threshold      Rate
	peak, sustained       Rate
	peakAt                int64
	overloaded, saturated int64
	days                  []day
	bursts                []burst
	// readings holds the latest of the last burst, and peakReadings those around the peak.
	readings, peakReadings []reading
}

type day struct{ offered, dropped total }

// A total is a number of queries that may be too large for a Rate.
type total struct {
	whole int64
	parts Rate
}

func (t *total) add(r Rate, seconds int64) {
	t.whole, t.parts = t.whole+int64(r/PerSecond)*seconds, t.parts+r%PerSecond*Rate(seconds)
}

func (t total) rounded() int64 { return t.whole + int64((t.parts+PerSecond/2)/PerSecond) }

type burst struct {
	keyset.Span
	peak    Rate
	peakAt  int64
	dropped total
}

type reading struct {
	keyset.Span
	offered Rate
}

// NewGauge returns one for a population of some size, of which one resolver in grain is counted.
func NewGauge(s *Schedule, site int, resolvers, grain int64) *Gauge {
	return &Gauge{
		schedule: s, site: site, resolvers: resolvers, grain: grain,
		meters: make([][keyset.Transports]meter, 1+len(s.Phases)), until: keyset.Always,
	}
}

// fewestInBurst is by how many tries, of those that are counted, a burst must exceed thrice the steady load.
const fewestInBurst = 16

func (g *Gauge) reach(now int64, floods *Traffic) {
	if now < g.until {
		return
	}
	s := g.schedule
	phase := Past
	if now >= s.Phases[0].From {
		phase = s.PhaseAt(now)
	}
	span := s.SpanOf(phase)
	regime := s.RegimeAt(now)
	g.present, g.regime = &g.meters[1+phase], &regime.Sites[g.site]
	g.day = int((now - span.From) / input.Day)
	g.until = min(span.From+int64(g.day+1)*input.Day, span.To, regime.To)
	for transport := range keyset.Transports {
		if m := &g.present[transport]; m.days == nil {
			steady := g.resolvers * g.regime.Share / draw.Billion * 2 / max(s.Sets[s.SetAt(now)].TTL, 1)
			m.usual, m.peakAt = Rate(3*steady+fewestInBurst*g.grain)*PerSecond, now
			m.threshold = g.threshold(transport, floods.lanes(All)[transport])
			m.days = make([]day, (span.To-span.From+input.Day-1)/input.Day)
		}
	}
}

func (g *Gauge) threshold(transport keyset.Transport, floods Rate) Rate {
	threshold := floods + g.present[transport].usual
	if capacity := g.regime.Capacity[transport]; capacity < threshold.Whole() {
		return Rate(capacity) * PerSecond
	}
	return threshold
}

// Calm returns how many tries each transport can have in a second, beside some floods, and leave no trace but in the
// totals. That holds from a second on until another. Such seconds may be given to Sum in place of Pass.
func (g *Gauge) Calm(now int64, floods *Traffic) (room [keyset.Transports]Rate, until int64) {
	g.reach(now, floods)
	for transport, flood := range floods.lanes(All) {
		m := &g.present[transport]
		room[transport] = min(g.threshold(keyset.Transport(transport), flood), m.peak) - flood
		if flood > m.sustained {
			room[transport] = -1
		}
	}
	return room, g.until
}

// Sum counts calm seconds: all their tries, and the floods of each.
func (g *Gauge) Sum(o *Offered, seconds int64) {
	tries, floods := o.Tries.lanes(All), o.Floods.lanes(All)
	for transport := range keyset.Transports {
		offered := &g.present[transport].days[g.day].offered
		offered.add(tries[transport], 1)
		offered.add(floods[transport], seconds)
	}
}

// Pass counts seconds that each have the same load and shares.
func (g *Gauge) Pass(span keyset.Span, o *Offered, shares [keyset.Transports]Share) {
	tries, floods := o.Tries.lanes(shares[keyset.UDP]), o.Floods.lanes(shares[keyset.UDP])
	for span.From < span.To {
		g.reach(span.From, &o.Floods)
		part := keyset.Span{From: span.From, To: min(span.To, g.until)}
		for transport := range keyset.Transports {
			g.passLane(transport, reading{part, tries[transport] + floods[transport]}, floods[transport], shares[transport])
		}
		span.From = part.To
	}
}

func (g *Gauge) passLane(transport keyset.Transport, r reading, floods Rate, share Share) {
	m, seconds := &g.present[transport], r.To-r.From
	if g.regime.Refuses&(1<<transport) != 0 {
		share = 0
	}
	dropped := r.offered - share.Of(r.offered)
	m.days[g.day].offered.add(r.offered, seconds)
	if dropped > 0 {
		m.days[g.day].dropped.add(dropped, seconds)
		m.overloaded += seconds
	}
	if floods.Whole() > g.regime.Capacity[transport] {
		m.saturated += seconds
	}
	m.sustained = max(m.sustained, floods)
	if r.offered > m.peak {
		m.peak, m.peakAt = r.offered, r.From
		m.peakReadings = nil
	}
	if r.offered > g.threshold(transport, floods) {
		m.addToBurst(r, dropped)
	}
}

const (
	// longestPause is that within a burst.
	longestPause = 15 * input.Minute
	// The report shows this many seconds around a peak.
	beforePeak, afterPeak = 30, 90
)

func (m *meter) addToBurst(r reading, dropped Rate) {
	if len(m.bursts) == 0 || r.From-m.bursts[len(m.bursts)-1].To > longestPause {
		m.bursts, m.readings = append(m.bursts, burst{Span: r.Span}), m.readings[:0]
	}
	b := &m.bursts[len(m.bursts)-1]
	b.To = r.To
	b.dropped.add(dropped, r.To-r.From)
	if r.offered > b.peak {
		b.peak, b.peakAt = r.offered, r.From
	}
	if len(m.readings) == 4*beforePeak {
		m.readings = append(m.readings[:0], m.readings[3*beforePeak:]...)
	}
	m.readings = append(m.readings, r)
	switch {
	case r.From == m.peakAt:
		m.peakReadings = append(m.peakReadings, m.readings...)
	case m.peakReadings != nil && r.From < m.peakAt+afterPeak:
		m.peakReadings = append(m.peakReadings, r)
	}
}
