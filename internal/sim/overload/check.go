package overload

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Check compares what a Served has counted with each site's capacity. For each transport of each site, it returns the
// worst window of the first stretch in which the site served more than chance can explain. Then the shares were too
// hopeful.
//
// It also counts each other candidate of the opaque resolvers in place of the first.
func Check(ctx context.Context, calendar *Calendar, shares *Shares, count *Count) ([]report.Unconfirmed, error) {
	count = count.sorted()
	ofSite := count.seriesBySite(len(calendar.Sites))
	changes, candidates := count.allChanges(), 1
	for _, s := range count.sources {
		candidates = max(candidates, int(s.candidate)+1)
	}
	var lanes []*lane
	for candidate := range candidates {
		for site := range calendar.Sites {
			for transport := range keyset.Transports {
				lanes = append(lanes, &lane{
					calendar: calendar, shares: shares, site: site, transport: transport, candidate: uint8(candidate),
					sources: count.sources, series: ofSite[site], changes: changes,
				})
			}
		}
	}
	if err := parallel.Try(len(lanes), func(i int) error { return lanes[i].check(ctx) }); err != nil {
		return nil, err
	}
	var findings []report.Unconfirmed
	for _, l := range lanes {
		findings = append(findings, l.findings...)
	}
	return findings, nil
}

// seriesBySite returns the tidy series that each site answered.
func (c *Count) seriesBySite(sites int) [][]series {
	ofSite, sizes := make([][]series, sites), new([1 << 8]int)
	for s := range c.allSeries {
		sizes[c.sources[s.source].Home]++
	}
	for site := range ofSite {
		ofSite[site] = make([]series, 0, sizes[site])
	}
	for s := range c.allSeries {
		if site := int(c.sources[s.source].Home); site < sites {
			ofSite[site] = append(ofSite[site], s)
		}
	}
	parallel.For(sites, func(site int) { ofSite[site] = tidySeries(ofSite[site]) })
	return ofSite
}

// check goes through the plan in stretches in which nothing changes for the lane. Most are cleared by a bound.
func (l *lane) check(ctx context.Context) error {
	defer func() { *l = lane{findings: l.findings} }() // The other lanes need the memory.
	for from := int64(0); from < l.calendar.End; {
		if err := ctx.Err(); err != nil {
			return err
		}
		span := l.enter(from)
		from = span.To
		if l.capacity == keyset.Unlimited {
			continue
		}
		l.admit(span)
		steps := l.steps(span)
		if l.bound(steps) <= times(tolerance, float64(l.capacity)) {
			continue
		}
		l.unroll(span, steps)
		worst, over := l.stretch.worstWindow()
		if !over {
			continue
		}
		l.note(worst)
		if l.candidate == 0 {
			return nil // No later phase is confirmed anyway.
		}
		from = l.calendar.Phases[l.calendar.PhaseAt(span.From)].To
	}
	return nil
}

func (l *lane) note(w excessWindow) {
	found := report.Unconfirmed{
		Kind: report.OtherCandidate, Site: l.calendar.Sites[l.site].Name, Transport: transportNames[l.transport],
		At: l.calendar.time(w.from), Seconds: w.seconds,
	}
	if l.candidate > 0 {
		found.Candidate = int(l.candidate) + 1
	} else {
		found.Kind = report.OverCapacity
		found.Served, found.Capacity = rounded(w.served), l.capacity*w.seconds
	}
	l.findings = append(l.findings, found)
}

var transportNames = [...]string{keyset.UDP: "udp", keyset.TCP: "tcp"}
