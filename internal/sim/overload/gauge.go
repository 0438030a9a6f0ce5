package overload

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// gauge turns ticks into the reports' figures of load.
type gauge struct {
	timeline *Calendar
	// phases holds those that are over.
	phases [][]report.Site
	meters [][keyset.Transports]meter
	// sustained is the part of the tick's load that is sent whether or not it is answered.
	// random is the part that comes in no certain second.
	sustained, random load
}

// meter is one transport of one site in the present phase.
type meter struct {
	measured                   bool
	capacity, threshold        float64
	peak, needed, sustained    float64
	peakAt, neededAt           int64
	overloaded, saturated      int64
	dailyOffered, dailyDropped []float64
	bursts                     []burst
	// ticks holds those of the last burst, and peakTicks those of the one with the peak.
	ticks, peakTicks []reading
}

type burst struct {
	keyset.Span
	peak, dropped float64
	peakAt        int64
}

type reading struct {
	keyset.Span
	offered float64
}

func newGauge(t *Calendar) *gauge {
	return &gauge{timeline: t, meters: make([][keyset.Transports]meter, len(t.Sites)), sustained: make(load, len(t.Sites)), random: make(load, len(t.Sites))}
}

func (g *gauge) phase() keyset.Span { return g.timeline.Phases[len(g.phases)].Span }

func (g *gauge) measure(tick keyset.Span, offered, capacity load, services []service, steady []float64) {
	for tick.From >= g.phase().To {
		g.endPhase()
	}
	for site := range g.meters {
		for transport := range keyset.Transports {
			m, load, limit := &g.meters[site][transport], offered[site][transport], capacity[site][transport]
			sustained := g.sustained[site][transport]
			threshold := min(4+sustained+times(3, steady[site]), limit)
			if !m.measured {
				m.measured, m.capacity, m.threshold, m.peakAt = true, limit, threshold, tick.From
			}
			m.capacity = min(m.capacity, limit)
			if services[site].shares[transport] == Out {
				continue // Nothing reaches it.
			}
			if m.sustained = max(m.sustained, sustained); sustained > limit {
				m.saturated += tick.To - tick.From
			}
			random := g.random[site][transport]
			dropped := excess(limit, load, random)
			weight := g.timeline.census.weight(site, tick.From)
			if needed := enough(load, random+sustained+times(weight-1, load/4)); needed > m.needed {
				m.needed, m.neededAt = needed, tick.From
			}
			m.add(reading{tick, load}, dropped, load > threshold || dropped > 0, g.phase().From)
		}
	}
}

// enough returns a capacity that a load with some variance passes in one second of a hundred million at most.
func enough(load, variance float64) float64 {
	if load == 0 {
		return 0
	}
	return load + times(5.6, math.Sqrt(variance)) + fewestInSurge
}

func (m *meter) add(s reading, dropped float64, inBurst bool, phaseStart int64) {
	const lull = 15 * input.Minute
	for from := s.From; from < s.To; {
		day := int((from - phaseStart) / input.Day)
		to := min(s.To, phaseStart+int64(day+1)*input.Day)
		for len(m.dailyOffered) <= day {
			m.dailyOffered, m.dailyDropped = append(m.dailyOffered, 0), append(m.dailyDropped, 0)
		}
		m.dailyOffered[day] += times(s.offered, float64(to-from))
		m.dailyDropped[day] += times(dropped, float64(to-from))
		from = to
	}
	if dropped > 0 {
		m.overloaded += s.To - s.From
	}
	if s.offered > m.peak {
		m.peak, m.peakAt, m.peakTicks = s.offered, s.From, nil
	}
	if !inBurst {
		return
	}
	if len(m.bursts) == 0 || s.From-m.bursts[len(m.bursts)-1].To > lull {
		m.bursts, m.ticks = append(m.bursts, burst{Span: s.Span}), nil
	}
	b := &m.bursts[len(m.bursts)-1]
	if s.offered > b.peak {
		b.peakAt = s.From
	}
	b.To, b.peak, b.dropped = s.To, max(b.peak, s.offered), b.dropped+times(dropped, float64(s.To-s.From))
	if m.ticks = append(m.ticks[max(len(m.ticks)-beforePeak-afterPeak, 0):], s); b.Contains(m.peakAt) && s.From < m.peakAt+afterPeak {
		m.peakTicks = m.ticks
	}
}

// The report shows this many seconds around a peak.
const beforePeak, afterPeak = 30, 90

func (g *gauge) finish() {
	for len(g.phases) < len(g.timeline.Phases) {
		g.endPhase()
	}
}

func (g *gauge) endPhase() {
	sites := make([]report.Site, len(g.meters))
	for i := range sites {
		sites[i] = report.Site{Name: g.timeline.Sites[i].Name, UDP: g.read(i, keyset.UDP), TCP: g.read(i, keyset.TCP)}
	}
	g.phases = append(g.phases, sites)
	clear(g.meters)
}

func rounded(x float64) int64 { return int64(math.Round(x)) }

func (g *gauge) read(site int, transport keyset.Transport) report.Load {
	m, phase := &g.meters[site][transport], g.phase()
	if !m.measured {
		capacity, _ := g.timeline.Sites[site].CapacityAt(transport, phase.From)
		m.capacity, m.peakAt = float64(capacity), phase.From
	}
	l := report.Load{
		Needed: int64(math.Ceil(m.needed)), Threshold: rounded(m.threshold), Peak: int64(math.Ceil(m.peak)), PeakAt: g.timeline.time(m.peakAt), PeakExact: m.peakTicks != nil,
		OverloadedSeconds: m.overloaded, Sustained: rounded(m.sustained), SaturatedSeconds: m.saturated,
		Daily: make([]int64, (phase.To-phase.From+input.Day-1)/input.Day),
	}
	if l.Needed > 0 {
		l.NeededAt = g.timeline.time(m.neededAt)
	}
	if m.capacity < float64(keyset.Unlimited) {
		l.Capacity = new(int64(m.capacity))
	}
	served := slices.Clone(l.Daily)
	for day, offered := range m.dailyOffered {
		dropped := rounded(m.dailyDropped[day])
		l.Daily[day], served[day] = rounded(offered), rounded(offered)-dropped
		l.Offered, l.Dropped = l.Offered+l.Daily[day], l.Dropped+dropped
	}
	if l.Dropped > 0 {
		l.DailyServed = served
	}
	if m.peakTicks != nil {
		from := max(m.peakAt-beforePeak, m.peakTicks[0].From)
		l.BusiestFrom, l.Busiest = g.timeline.time(from), make([]int64, min(m.peakAt+afterPeak, m.peakTicks[len(m.peakTicks)-1].To)-from)
		for _, s := range m.peakTicks {
			for at := max(s.From, from); at < min(s.To, from+int64(len(l.Busiest))); at++ {
				l.Busiest[at-from] = int64(math.Ceil(s.offered))
			}
		}
	}
	l.Bursts, l.MoreBursts = g.listBursts(m.bursts)
	return l
}

// listBursts lists the worst, and sums up the others.
func (g *gauge) listBursts(bursts []burst) (listed []report.Burst, more *report.Bursts) {
	const mostListed = 12
	slices.SortStableFunc(bursts, func(a, b burst) int { return cmp.Or(cmp.Compare(b.dropped, a.dropped), cmp.Compare(b.peak, a.peak)) })
	for i, b := range bursts {
		one := report.Burst{From: g.timeline.time(b.From), Seconds: b.To - b.From, Peak: int64(math.Ceil(b.peak)), PeakAt: g.timeline.time(b.peakAt), Dropped: rounded(b.dropped)}
		if i < mostListed {
			listed = append(listed, one)
			continue
		}
		more = cmp.Or(more, new(report.Bursts))
		more.AddOne(one)
	}
	slices.SortFunc(listed, func(a, b report.Burst) int { return a.From.Compare(b.From) })
	return listed, more
}
