package load

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// LaneOf returns a site's figures for a transport.
func LaneOf(site *report.Site, transport keyset.Transport) *report.Load {
	if transport == keyset.UDP {
		return &site.UDP
	}
	return &site.TCP
}

// Overlay joins a lane's figures from a census without drops, and from those seconds of a play in which its site
// dropped any. What is served in a day is taken to be what the census offers, as far as the capacity goes.
func Overlay(counted, played report.Load, mostServed func(day int) int64) report.Load {
	l := played
	switch capacity := counted.CapacityWhenNeeded(); {
	case counted.Peak <= played.Peak || capacity != nil && counted.Peak > *capacity:
	case played.OverloadedSeconds == 0:
		l = counted
	case counted.WhenNeeded != nil: // It dropped queries at another time, when it had less.
		l.Peak, l.PeakAt = counted.Peak, counted.PeakAt
		l.Busiest, l.BusiestFrom = counted.Busiest, counted.BusiestFrom
	}
	l.WhenNeeded = counted.WhenNeeded
	l.Needed, l.NeededAt = counted.Needed, counted.NeededAt
	l.Threshold, l.Offered = counted.Threshold, 0
	l.Daily, l.DailyServed = slices.Clone(played.Daily), slices.Clone(played.DailyServed)
	for day, offered := range played.Daily {
		served := offered
		if played.DailyServed != nil {
			served = played.DailyServed[day]
		}
		more := max(min(counted.Daily[day], mostServed(day))-served, 0)
		l.Daily[day] += more
		if l.DailyServed != nil {
			l.DailyServed[day] += more
		}
		l.Offered, l.Peak = l.Offered+l.Daily[day], max(l.Peak, (l.Daily[day]+input.Day-1)/input.Day)
	}
	// The census lacks the retries, and the play all seconds without drops.
	l.PeakExact = played.OverloadedSeconds > 0 && l.Peak == played.Peak
	l.Sustained = max(l.Sustained, min(counted.Sustained, l.Peak))
	return l
}

// MostServed returns how many queries a lane's capacity comes to in a span.
func (s *Schedule) MostServed(site int, transport keyset.Transport, span keyset.Span) (queries int64) {
	const ample = 1 << 40
	for span.From < span.To {
		g := s.RegimeAt(span.From)
		queries += min(g.Sites[site].Capacity[transport], ample) * (min(g.To, span.To) - span.From)
		span.From = g.To
	}
	return queries
}
