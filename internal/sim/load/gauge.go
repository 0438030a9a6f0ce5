package load

import (
	"slices"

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
	// Ample has it take every query to be answered, whatever the capacity. So it does before AmpleUntil.
	Ample      bool
	AmpleUntil int64
	Meters     Readings
	// AlarmAt is the first second in which a transport had more load than its Alarm.
	Alarm   [keyset.Transports]Rate
	AlarmAt int64

	// present, its day and regime hold before the second until.
	present *[keyset.Transports]meter
	day     int
	regime  *Site
	until   int64
	ample   bool
}

// Readings holds a Gauge's meters of the past, and then of each phase. It can be written as JSON.
type Readings [][keyset.Transports]meter

// Clone returns a copy that shares nothing.
func (r Readings) Clone() Readings {
	r = slices.Clone(r)
	for phase := range r {
		for transport := range r[phase] {
			m := &r[phase][transport]
			m.Days, m.Bursts = slices.Clone(m.Days), slices.Clone(m.Bursts)
			m.Readings, m.PeakReadings = slices.Clone(m.Readings), slices.Clone(m.PeakReadings)
		}
	}
	return r
}

// meter is one lane in one phase.
type meter struct {
	// Usual is the most tries in a second that make no burst. Threshold is the most load, at the phase's start.
	Usual, Threshold      Rate
	Peak, Sustained       Rate
	PeakAt                int64
	Overloaded, Saturated int64
	Days                  []day
	Bursts                []burst
	// Readings holds the latest of the last burst, and PeakReadings those around the peak.
	Readings, PeakReadings []reading
}

type day struct{ Offered, Dropped total }

// A total is a number of queries that may be too large for a Rate.
type total struct {
	Whole int64
	Parts Rate
}

func (t *total) add(r Rate, seconds int64) {
	t.Whole, t.Parts = t.Whole+int64(r/PerSecond)*seconds, t.Parts+r%PerSecond*Rate(seconds)
}

func (t total) rounded() int64 { return t.Whole + int64((t.Parts+PerSecond/2)/PerSecond) }

type burst struct {
	keyset.Span
	Peak    Rate
	PeakAt  int64
	Dropped total
}

type reading struct {
	keyset.Span
	Offered Rate
}

// NewGauge returns one for a population of some size, of which one resolver in grain is counted.
func NewGauge(s *Schedule, site int, resolvers, grain int64) *Gauge {
	return &Gauge{
		schedule: s, site: site, resolvers: resolvers, grain: grain, AmpleUntil: keyset.Always,
		Meters: make([][keyset.Transports]meter, 1+len(s.Phases)), until: keyset.Always, AlarmAt: keyset.Never,
	}
}

// Restore gives it another's readings. Their last phase may have had another end, and other phases after it.
func (g *Gauge) Restore(r Readings) {
	copy(g.Meters, r.Clone())
	for number, phase := range g.schedule.Phases {
		for transport := range keyset.Transports {
			if m := &g.Meters[1+number][transport]; m.Days != nil {
				m.Days = append(m.Days, daysOf(phase.Span)...)[:len(daysOf(phase.Span))]
			}
		}
	}
}

func daysOf(span keyset.Span) []day { return make([]day, (span.To-span.From+input.Day-1)/input.Day) }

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
	if phase == Past {
		span.From = s.Origin
	}
	regime := s.RegimeAt(now)
	g.present, g.regime = &g.Meters[1+phase], &regime.Sites[g.site]
	g.day = int((now - span.From) / input.Day)
	g.until = min(span.From+int64(g.day+1)*input.Day, span.To, regime.To)
	g.ample = g.Ample
	if now < g.AmpleUntil {
		g.ample, g.until = true, min(g.until, g.AmpleUntil)
	}
	for transport := range keyset.Transports {
		if m := &g.present[transport]; m.Days == nil {
			steady := g.resolvers * g.regime.Share / draw.Billion * 2 / max(s.Sets[s.SetAt(now)].TTL, 1)
			m.Usual, m.PeakAt = Rate(3*steady+fewestInBurst*g.grain)*PerSecond, now
			m.Threshold = g.threshold(transport, floods.Lanes(All)[transport])
			m.Days = daysOf(span)
		}
	}
}

func (g *Gauge) threshold(transport keyset.Transport, floods Rate) Rate {
	threshold := floods + g.present[transport].Usual
	if capacity := g.regime.Free(transport); capacity < threshold.Whole() && !g.ample {
		return Rate(capacity) * PerSecond
	}
	return threshold
}

// Calm returns how many tries each transport can have in a second, beside some floods, and leave no trace but in the
// totals. That holds from a second on until another. Such seconds may be given to Sum in place of Pass.
func (g *Gauge) Calm(now int64, floods *Traffic) (room [keyset.Transports]Rate, until int64) {
	g.reach(now, floods)
	for transport, flood := range floods.Lanes(All) {
		m := &g.present[transport]
		room[transport] = min(g.threshold(keyset.Transport(transport), flood), m.Peak) - flood
		if flood > m.Sustained {
			room[transport] = -1
		}
	}
	return room, g.until
}

// Sum counts calm seconds: all their tries, and the floods of each.
func (g *Gauge) Sum(o *Offered, seconds int64) {
	tries, floods := o.Tries.Lanes(All), o.Floods.Lanes(All)
	for transport := range keyset.Transports {
		offered := &g.present[transport].Days[g.day].Offered
		offered.add(tries[transport], 1)
		offered.add(floods[transport], seconds)
	}
}

// Pass counts seconds that each have the same load, and lie in one Regime.
func (g *Gauge) Pass(span keyset.Span, o *Offered) {
	for span.From < span.To {
		g.reach(span.From, &o.Floods)
		udp, tcp := All, All
		if !g.ample {
			udp, tcp = g.regime.ServeEach(o)
		}
		var served Served
		served.Set(keyset.Span{From: span.From, To: min(span.To, g.until)}, o, udp, tcp)
		g.passLanes(served.Span, &served)
		span.From = served.To
	}
}

// Served is what reaches each transport in some seconds, and their shares.
type Served struct {
	keyset.Span
	tries, floods [keyset.Transports]Rate
	shares        [keyset.Transports]Share
	// allOverTCP is the floods that would reach TCP if UDP dropped none.
	allOverTCP Rate
}

// Set works that out from their load.
func (s *Served) Set(span keyset.Span, o *Offered, udp, tcp Share) {
	s.Span, s.allOverTCP = span, o.Floods.OverTCP(All)
	s.tries[keyset.UDP], s.floods[keyset.UDP] = o.Tries.OverUDP(), o.Floods.OverUDP()
	s.tries[keyset.TCP], s.floods[keyset.TCP] = o.Tries.OverTCP(udp), o.Floods.OverTCP(udp)
	s.shares[keyset.UDP], s.shares[keyset.TCP] = udp, tcp
}

// PassServed is Pass for a gauge that is never ample.
func (g *Gauge) PassServed(s *Served) {
	for from := s.From; from < s.To; from = g.until {
		if from >= g.until {
			g.reach(from, &Traffic{OverUDP - 1: s.floods[keyset.UDP], OverTCP - 1: s.allOverTCP})
		}
		g.passLanes(keyset.Span{From: from, To: min(s.To, g.until)}, s)
	}
}

func (g *Gauge) passLanes(span keyset.Span, s *Served) {
	for transport := range keyset.Transports {
		floods := s.floods[transport]
		g.passLane(transport, reading{span, s.tries[transport] + floods}, floods, s.shares[transport])
	}
}

func (g *Gauge) passLane(transport keyset.Transport, r reading, floods Rate, share Share) {
	m, seconds := &g.present[transport], r.To-r.From
	if g.regime.Refuses&(1<<transport) != 0 {
		share = 0
	}
	dropped := r.Offered - share.Of(r.Offered)
	m.Days[g.day].Offered.add(r.Offered, seconds)
	if dropped > 0 {
		m.Days[g.day].Dropped.add(dropped, seconds)
		m.Overloaded += seconds
	}
	if dropped > 0 && floods.Whole() > g.regime.Capacity[transport] {
		m.Saturated += seconds
	}
	m.Sustained = max(m.Sustained, floods)
	if r.Offered > m.Peak {
		m.Peak, m.PeakAt = r.Offered, r.From
		m.PeakReadings = nil
		if r.Offered > g.Alarm[transport] {
			g.AlarmAt = min(g.AlarmAt, r.From)
		}
	}
	if r.Offered > g.threshold(transport, floods) {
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
	if len(m.Bursts) == 0 || r.From-m.Bursts[len(m.Bursts)-1].To > longestPause {
		m.Bursts, m.Readings = append(m.Bursts, burst{Span: r.Span}), m.Readings[:0]
	}
	b := &m.Bursts[len(m.Bursts)-1]
	b.To = r.To
	b.Dropped.add(dropped, r.To-r.From)
	if r.Offered > b.Peak {
		b.Peak, b.PeakAt = r.Offered, r.From
	}
	if len(m.Readings) == 4*beforePeak {
		m.Readings = append(m.Readings[:0], m.Readings[3*beforePeak:]...)
	}
	m.Readings = append(m.Readings, r)
	switch {
	case r.From == m.PeakAt:
		m.PeakReadings = append(m.PeakReadings, m.Readings...)
	case m.PeakReadings != nil && r.From < m.PeakAt+afterPeak:
		m.PeakReadings = append(m.PeakReadings, r)
	}
}
