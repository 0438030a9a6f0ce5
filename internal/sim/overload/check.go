package overload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Check compares what a Served has counted with each site's capacity. For each transport of each site, it returns the
// worst window of the first stretch in which the site served more than chance can explain. Then the shares were too
// hopeful.
//
// In the phases for which others is set, it also counts each other candidate of the opaque resolvers in place of the
// first. That is most of its work, since their load was not solved for, and so is often near the capacity.
// It tells progress, which may be nil, what share of its work it has done, one call at a time.
func Check(
	ctx context.Context, calendar *Calendar, shares *Shares, count *Count, others []bool, progress func(share float64),
) ([]report.Unconfirmed, error) {
	count = count.sorted()
	ofSite, candidates := count.seriesBySite(len(calendar.Sites)), 1
	for _, s := range count.sources {
		candidates = max(candidates, int(s.candidate)+1)
	}
	if !slices.Contains(others, true) {
		candidates = 1
	}
	var lanes []*lane
	for candidate := range candidates {
		for site := range calendar.Sites {
			for transport := range keyset.Transports {
				lanes = append(lanes, &lane{
					calendar: calendar, shares: shares, site: site, transport: transport, candidate: uint8(candidate),
					sources: count.sources, series: ofSite[site],
				})
			}
		}
	}
	seasons := seasonsOf(calendar, count)
	found, ended := make([][]report.Unconfirmed, len(seasons)*len(lanes)), make([]atomic.Int64, len(lanes))
	finished := countDown(len(found), progress)
	err := parallel.Try(len(found), func(i int) (err error) {
		defer finished()
		season, number := &seasons[i/len(lanes)], i%len(lanes)
		if at := ended[number].Load(); at > 0 && at <= season.From {
			return nil
		}
		l := *lanes[number]
		found[i], err = l.check(ctx, season, others)
		if l.candidate == 0 && len(found[i]) > 0 {
			ended[number].Store(season.To)
		}
		return err
	})
	var findings []report.Unconfirmed
	for number, l := range lanes {
		var all []report.Unconfirmed
		for i := number; i < len(found); i += len(lanes) {
			all = append(all, found[i]...)
		}
		findings = append(findings, slices.CompactFunc(all, l.repeats)...)
	}
	return findings, err
}

// countDown returns what any goroutine calls when it has finished one of so many pieces of work.
func countDown(pieces int, progress func(share float64)) (finished func()) {
	if progress == nil {
		return func() {}
	}
	var mu sync.Mutex
	done := 0
	return func() {
		mu.Lock()
		defer mu.Unlock()
		done++
		progress(float64(done) / float64(pieces))
	}
}

// repeats reports whether two findings of a lane count as one. After a finding about the first candidate no later
// phase is confirmed anyway. One about another candidate holds for its phase.
func (l *lane) repeats(a, b report.Unconfirmed) bool {
	phase := func(u report.Unconfirmed) int { return l.calendar.PhaseAt(u.At.Unix() - l.calendar.Start.Unix()) }
	return l.candidate == 0 || phase(a) == phase(b)
}

// A season is a part of the plan that can be checked by itself. Often only a few lanes are near their capacity.
type season struct {
	keyset.Span
	// levels holds each source's level before the season, and changes those from then on.
	levels  []level
	changes []sourceChange
}

func seasonsOf(calendar *Calendar, count *Count) (seasons []season) {
	const length = 128 * longestBin
	levels, changes := make([]level, len(count.sources)), count.allChanges()
	for from := int64(0); from < calendar.End; from += length {
		for ; len(changes) > 0 && int64(changes[0].at) < from; changes = changes[1:] {
			levels[changes[0].source] = levels[changes[0].source].plus(changes[0].level)
		}
		span := keyset.Span{From: from, To: min(from+length, calendar.End)}
		seasons = append(seasons, season{span, slices.Clone(levels), changes})
	}
	return seasons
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

var stretches = sync.Pool{New: func() any { return new(stretch) }}

// check goes through a season in stretches in which nothing changes for the lane.
func (l *lane) check(ctx context.Context, s *season, others []bool) (findings []report.Unconfirmed, _ error) {
	l.levels, l.changes = slices.Clone(s.levels), s.changes
	l.stretch = stretches.Get().(*stretch)
	defer stretches.Put(l.stretch)
	for from := s.From; from < s.To; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if phase := l.calendar.PhaseAt(from); l.candidate > 0 && !others[phase] {
			from = l.calendar.Phases[phase].To
			continue
		}
		span := l.enter(from)
		from = span.To
		worst, over := l.worstWindow(span)
		if !over {
			continue
		}
		findings = append(findings, l.finding(worst))
		if l.candidate == 0 {
			break
		}
		from = l.calendar.Phases[l.calendar.PhaseAt(span.From)].To
	}
	return findings, nil
}

// worstWindow goes through the stretch that the lane has entered. Most are cleared by a bound.
func (l *lane) worstWindow(span keyset.Span) (_ excessWindow, over bool) {
	if l.capacity == keyset.Unlimited {
		return excessWindow{}, false
	}
	l.admit(span)
	steps := l.steps(span)
	if l.bound(steps) <= times(tolerance, float64(l.capacity)) {
		return excessWindow{}, false
	}
	l.unroll(span, steps)
	return l.stretch.worstWindow()
}

func (l *lane) finding(w excessWindow) report.Unconfirmed {
	found := report.Unconfirmed{
		Kind: report.OtherCandidate, Site: l.calendar.Sites[l.site].Name, Transport: l.transport.String(),
		At: l.calendar.time(w.from), Seconds: w.seconds,
	}
	if l.candidate > 0 {
		found.Candidate = int(l.candidate) + 1
	} else {
		found.Kind = report.OverCapacity
		found.Served, found.Capacity = rounded(w.served), l.capacity*w.seconds
	}
	return found
}
