package load

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Past stands for the time from the FirstLottery to the first phase.
const Past = -1

// SpanOf returns that of a phase, or of the Past.
func (s *Schedule) SpanOf(phase int) keyset.Span {
	if phase == Past {
		return keyset.Span{From: s.FirstLottery(), To: s.Phases[0].From}
	}
	return s.Phases[phase].Span
}

// Peak returns a lane's highest load in a phase, or in the Past.
func (g *Gauge) Peak(phase int, transport keyset.Transport) Rate {
	return g.Meters[1+phase][transport].Peak
}

// Dropped reports whether the site has dropped any query so far.
func (g *Gauge) Dropped() bool {
	return slices.ContainsFunc(g.Meters, func(m [keyset.Transports]meter) bool {
		return m[keyset.UDP].Overloaded+m[keyset.TCP].Overloaded > 0
	})
}

// LeastCapacity returns a lane's in a span, or at its beginning if it is empty.
func (s *Schedule) LeastCapacity(site int, transport keyset.Transport, span keyset.Span) int64 {
	return s.least(site, span, func(site *Site) int64 { return site.Capacity[transport] })
}

// LeastFree is LeastCapacity for what is Free.
func (s *Schedule) LeastFree(site int, transport keyset.Transport, span keyset.Span) int64 {
	return s.least(site, span, func(site *Site) int64 { return site.Free(transport) })
}

func (s *Schedule) least(site int, span keyset.Span, of func(*Site) int64) int64 {
	g := s.RegimeAt(span.From)
	least := of(&g.Sites[site])
	for g.To < span.To {
		g = s.RegimeAt(g.To)
		least = min(least, of(&g.Sites[site]))
	}
	return least
}

// Above returns a lane's capacity at some time, or nil if that is no more than least.
func (s *Schedule) Above(least int64, site int, transport keyset.Transport, at time.Time) *report.Moment {
	if at.IsZero() {
		return nil
	}
	switch capacity := s.RegimeAt(at.Unix() - s.Start.Unix()).Sites[site].Capacity[transport]; {
	case capacity <= least:
		return nil
	case capacity == keyset.Unlimited:
		return &report.Moment{}
	default:
		return &report.Moment{Capacity: &capacity}
	}
}

// Figures returns those of a phase, without what the site needs.
func (g *Gauge) Figures(phase int) report.Site {
	return report.Site{
		Name: g.schedule.Sites[g.site].Name, UDP: g.read(phase, keyset.UDP), TCP: g.read(phase, keyset.TCP),
	}
}

func (g *Gauge) read(number int, transport keyset.Transport) report.Load {
	m, phase := g.Meters[1+number][transport], g.schedule.Phases[number].Span
	l := report.Load{
		Threshold: m.Threshold.Whole(), Peak: m.Peak.Whole(), PeakAt: g.schedule.Time(max(m.PeakAt, phase.From)),
		PeakExact:         g.grain == 1,
		OverloadedSeconds: m.Overloaded, Sustained: total{Parts: m.Sustained}.rounded(), SaturatedSeconds: m.Saturated,
		Daily: make([]int64, (phase.To-phase.From+input.Day-1)/input.Day),
	}
	if capacity := g.schedule.LeastCapacity(g.site, transport, phase); capacity != keyset.Unlimited {
		l.Capacity, l.Threshold = &capacity, min(l.Threshold, capacity)
	}
	served := slices.Clone(l.Daily)
	for i, day := range m.Days {
		l.Daily[i] = day.Offered.rounded()
		served[i] = l.Daily[i] - day.Dropped.rounded()
		l.Offered, l.Dropped = l.Offered+l.Daily[i], l.Dropped+day.Dropped.rounded()
	}
	if !l.PeakExact && m.PeakReadings == nil && len(m.Days) > 0 { // Outside a burst, a sample's peak is only noise.
		l.Peak = max(l.Sustained, (slices.Max(l.Daily)-1)/min(phase.To-phase.From, input.Day)+min(l.Offered, 1))
	}
	if l.Dropped > 0 {
		l.DailyServed = served
	}
	if m.PeakReadings != nil {
		var from int64
		from, l.Busiest = m.aroundPeak()
		l.BusiestFrom = g.schedule.Time(from)
	}
	l.Bursts, l.MoreBursts = g.listBursts(slices.Clone(m.Bursts))
	return l
}

func (m *meter) aroundPeak() (from int64, seconds []int64) {
	from = max(m.PeakAt-beforePeak, m.PeakReadings[0].From)
	to := min(m.PeakAt+afterPeak, m.PeakReadings[len(m.PeakReadings)-1].To)
	seconds = make([]int64, to-from)
	for _, r := range m.PeakReadings {
		for at := max(r.From, from); at < min(r.To, to); at++ {
			seconds[at-from] = r.Offered.Whole()
		}
	}
	return from, seconds
}

// listBursts lists the worst, and sums up the others.
func (g *Gauge) listBursts(bursts []burst) (listed []report.Burst, more *report.Bursts) {
	const mostListed = 12
	slices.SortStableFunc(bursts, func(a, b burst) int {
		return cmp.Or(cmp.Compare(b.Dropped.rounded(), a.Dropped.rounded()), cmp.Compare(b.Peak, a.Peak))
	})
	for i, b := range bursts {
		one := report.Burst{
			From: g.schedule.Time(b.From), Seconds: b.To - b.From,
			Peak: b.Peak.Whole(), PeakAt: g.schedule.Time(b.PeakAt), Dropped: b.Dropped.rounded(),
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

// Time returns the moment of a second.
func (s *Schedule) Time(second int64) time.Time {
	return s.Start.Add(time.Duration(second) * time.Second)
}
