package overload

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// loadGauge turns ticks into the reports' figures of load.
type loadGauge struct {
	calendar *Calendar
	// phases holds the meters of those that are over.
	phases [][][keyset.Transports]meter
	meters [][keyset.Transports]meter
	// day counts from the present phase's start, and ends at dayEnd.
	day    int
	dayEnd int64
}

// meter is one transport of one site in the present phase.
type meter struct {
	// followsLoad is set if the lane was asked before the meter took over.
	measured, followsLoad bool
	// capacity is the least so far, and firstThreshold what threshold was at the phase's start.
	capacity, threshold, firstThreshold float64
	peak, needed, sustained             float64
	peakAt, neededAt                    int64
	overloaded, saturated               int64
	dailyOffered, dailyDropped          []float64
	bursts                              []burst
	// readings holds those of the last burst, and peakReadings those of the one with the peak.
	readings, peakReadings []reading
	// looks counts the blocks in which the sleepers have been added up second by second.
	looks int
}

type burst struct {
	keyset.Span
	peak, dropped float64
	peakAt        int64
}

// A reading is a load that holds for a span. If rough is set, that is only the most that it can be.
type reading struct {
	keyset.Span
	offered, dropped float64
	rough            bool
}

func newGauge(c *Calendar) *loadGauge {
	return &loadGauge{calendar: c, meters: make([][keyset.Transports]meter, len(c.Sites))}
}

func (g *loadGauge) phase() keyset.Span { return g.calendar.Phases[len(g.phases)].Span }

// reach ends the days and phases that are over.
func (g *loadGauge) reach(now int64) {
	if now < g.dayEnd {
		return
	}
	for now >= g.phase().To {
		g.endPhase()
	}
	g.day = int((now - g.phase().From) / input.Day)
	g.dayEnd = min(g.phase().From+int64(g.day+1)*input.Day, g.phase().To)
}

// count adds to the queries of the present day.
func (g *loadGauge) count(site int, transport keyset.Transport, offered, dropped float64) {
	m := &g.meters[site][transport]
	for len(m.dailyOffered) <= g.day {
		m.dailyOffered, m.dailyDropped = append(m.dailyOffered, 0), append(m.dailyDropped, 0)
	}
	m.dailyOffered[g.day] += offered
	m.dailyDropped[g.day] += dropped
}

// measure gives the gauge a tick, and what the sleepers add to it.
func (s *solver) measure(tick keyset.Span) {
	for site := range s.sites {
		var base [keyset.Transports]reading
		var reserve [keyset.Transports]float64
		if s.sites[site].wokenUntil < tick.To && !s.row.drops(site) {
			reserve = s.reserve(site, tick)
		}
		asleep := false
		for transport := range keyset.Transports {
			base[transport] = s.measureLane(site, transport, tick)
			m := &s.gauge.meters[site][transport]
			asleep = asleep ||
				reserve[transport] > 0 && base[transport].offered+reserve[transport] > min(m.threshold, m.peak)
		}
		if !asleep {
			s.observe(site, tick, base, [keyset.Transports]float64{}, false)
			continue
		}
		for from := tick.From; from < tick.To; {
			span := keyset.Span{From: from, To: s.emptyUntil(site, keyset.Span{From: from, To: tick.To})}
			if span.To > from {
				s.observe(site, span, base, [keyset.Transports]float64{}, false)
			} else {
				span.To = min(from-from%blockSeconds+blockSeconds, tick.To)
				s.measureSleepers(site, span, base)
			}
			from = span.To
		}
	}
	if !s.limited {
		s.allowForRepeats(tick)
		s.allowForThrongs(tick)
		s.allowForEarlyTries(tick)
		s.allowForDiscord(tick)
		s.allowForUnsampled()
		s.allowForStrays()
	}
}

func (s *solver) measureLane(site int, transport keyset.Transport, tick keyset.Span) reading {
	m, capacity := &s.gauge.meters[site][transport], s.capacity[site][transport]
	offered, floods := s.traffic.offered[site][transport], s.traffic.floods[site][transport]
	m.threshold = min(fewestInSurge+floods+times(3, s.sites[site].steady), capacity)
	if !m.measured {
		m.measured, m.peakAt = true, tick.From
		m.capacity, m.firstThreshold = capacity, m.threshold
		if m.followsLoad {
			m.need(0, tick.From, &s.sites[site]) // Some tries of the last phase may be under way.
		}
	}
	m.capacity = min(m.capacity, capacity)
	if s.row.services[site].shares[transport] == Out {
		return reading{} // Nothing reaches it.
	}
	seconds, dropped := tick.To-tick.From, excess(capacity, offered, s.random(site, transport))
	m.sustained = max(m.sustained, floods)
	m.saturated += seconds * int64(bit(floods > capacity))
	m.overloaded += seconds * int64(bit(dropped > 0))
	s.gauge.count(site, transport, times(offered, float64(seconds)), times(dropped, float64(seconds)))
	return reading{offered: offered, dropped: dropped}
}

// measureSleepers adds up a block second by second if it may hold the peak, or one of a phase's first bursts.
func (s *solver) measureSleepers(site int, block keyset.Span, base [keyset.Transports]reading) {
	const firstLooks, mostLooks, nearly = 256, 1 << 13, 1.05
	reserve, look := s.reserve(site, block), false
	for transport, more := range reserve {
		m, most := &s.gauge.meters[site][transport], base[transport].offered+more
		look = look || more > 0 &&
			(m.looks < firstLooks && most > m.threshold || m.looks < mostLooks && most > times(nearly, m.peak))
	}
	if !look {
		s.observe(site, block, base, reserve, reserve[keyset.UDP] > 0)
		return
	}
	for transport := range keyset.Transports {
		s.gauge.meters[site][transport].looks++
	}
	seconds := s.sleepersIn(site, block)
	at := func(second int64) [keyset.Transports]float64 {
		return [...]float64{seconds[keyset.UDP][second-block.From], seconds[keyset.TCP][second-block.From]}
	}
	for from := block.From; from < block.To; {
		to := from + 1
		for to < block.To && at(to) == at(from) {
			to++
		}
		s.observe(site, keyset.Span{From: from, To: to}, base, at(from), false)
		from = to
	}
}

func (s *solver) observe(
	site int, span keyset.Span, base [keyset.Transports]reading, more [keyset.Transports]float64, rough bool,
) {
	for transport, r := range base {
		r.Span, r.rough = span, rough
		if more[transport] > 0x1p-20 {
			r.offered += more[transport]
		}
		s.gauge.meters[site][transport].observe(r, &s.sites[site])
	}
}

// lull is the longest pause within a burst.
const lull = 15 * input.Minute

// The report shows this many seconds around a peak.
const beforePeak, afterPeak = 30, 90

func (m *meter) observe(r reading, home *site) {
	if r.offered > 0 && r.offered > times(m.peak, 0.5) {
		m.need(r.offered, r.From, home)
	}
	if r.rough {
		r.offered = min(r.offered, m.peak)
	}
	if r.offered > m.peak {
		m.peak, m.peakAt = r.offered, r.From
		m.peakReadings = nil
	}
	if r.offered <= m.threshold && r.dropped == 0 {
		return
	}
	if len(m.bursts) == 0 || r.From-m.bursts[len(m.bursts)-1].To > lull {
		m.bursts, m.readings = append(m.bursts, burst{Span: r.Span}), nil
	}
	b := &m.bursts[len(m.bursts)-1]
	b.To, b.dropped = r.To, b.dropped+times(r.dropped, float64(r.To-r.From))
	if r.rough {
		b.peak, b.peakAt = cmp.Or(b.peak, r.offered), cmp.Or(b.peakAt, r.From)
		return
	}
	if r.offered > b.peak {
		b.peak, b.peakAt = r.offered, r.From
	}
	m.readings = append(m.readings[max(len(m.readings)-beforePeak-afterPeak, 0):], r)
	if b.Contains(m.peakAt) && r.From < m.peakAt+afterPeak {
		m.peakReadings = m.readings
	}
}

// finish returns the figures by phase, and then by site.
func (g *loadGauge) finish() (loads [][]report.Site) {
	for len(g.phases) < len(g.calendar.Phases) {
		g.endPhase()
	}
	for phase := range g.phases {
		sites := make([]report.Site, len(g.meters))
		for i := range sites {
			sites[i].Name = g.calendar.Sites[i].Name
			sites[i].UDP, sites[i].TCP = g.read(phase, i, keyset.UDP), g.read(phase, i, keyset.TCP)
		}
		loads = append(loads, sites)
	}
	return loads
}

func (g *loadGauge) endPhase() { g.phases, g.meters = append(g.phases, g.meters), g.nextMeters() }

// nextMeters returns those that take over from the present ones.
func (g *loadGauge) nextMeters() [][keyset.Transports]meter {
	next := make([][keyset.Transports]meter, len(g.meters))
	for site := range next {
		for transport := range keyset.Transports {
			m := &g.meters[site][transport]
			next[site][transport].followsLoad = m.peak > 0 || m.followsLoad && !m.measured
		}
	}
	return next
}

func rounded(x float64) int64 { return int64(math.Round(x)) }

// roundedUp forgives the last bits of a sum.
func roundedUp(x float64) int64 { return int64(math.Ceil(x - 0x1p-20)) }

func (g *loadGauge) read(number, site int, transport keyset.Transport) report.Load {
	m, phase := &g.phases[number][site][transport], g.calendar.Phases[number].Span
	if !m.measured {
		capacity, _ := g.calendar.Sites[site].CapacityAt(transport, phase.From)
		m.capacity, m.peakAt = float64(capacity), phase.From
	}
	l := report.Load{
		Needed: roundedUp(m.needed), Threshold: rounded(m.firstThreshold),
		Peak: roundedUp(m.peak), PeakAt: g.calendar.time(m.peakAt), PeakExact: m.peakReadings != nil,
		OverloadedSeconds: m.overloaded, Sustained: rounded(m.sustained), SaturatedSeconds: m.saturated,
		Daily: make([]int64, (phase.To-phase.From+input.Day-1)/input.Day),
	}
	if l.Needed > 0 {
		l.NeededAt = g.calendar.time(m.neededAt)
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
	if m.peakReadings != nil {
		var from int64
		from, l.Busiest = m.aroundPeak()
		l.BusiestFrom = g.calendar.time(from)
	}
	l.Bursts, l.MoreBursts = g.listBursts(m.bursts)
	return l
}

func (m *meter) aroundPeak() (from int64, seconds []int64) {
	from = max(m.peakAt-beforePeak, m.peakReadings[0].From)
	to := min(m.peakAt+afterPeak, m.peakReadings[len(m.peakReadings)-1].To)
	seconds = make([]int64, to-from)
	for _, r := range m.peakReadings {
		for at := max(r.From, from); at < min(r.To, to); at++ {
			seconds[at-from] = roundedUp(r.offered)
		}
	}
	return from, seconds
}

// listBursts lists the worst, and sums up the others.
func (g *loadGauge) listBursts(bursts []burst) (listed []report.Burst, more *report.Bursts) {
	const mostListed = 12
	slices.SortStableFunc(bursts, func(a, b burst) int {
		return cmp.Or(cmp.Compare(b.dropped, a.dropped), cmp.Compare(b.peak, a.peak))
	})
	for i, b := range bursts {
		one := report.Burst{
			From: g.calendar.time(b.From), Seconds: b.To - b.From,
			Peak: roundedUp(b.peak), PeakAt: g.calendar.time(b.peakAt), Dropped: rounded(b.dropped),
		}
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
