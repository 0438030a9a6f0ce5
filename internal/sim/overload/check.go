package overload

import (
	"context"
	"math"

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
	count.Unpack()
	count.tidy()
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
					sources: count.sources, series: count.series, changes: changes,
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

// check goes through the plan in stretches in which nothing changes for the lane. Most are cleared by a bound.
func (l *lane) check(ctx context.Context) error {
	defer func() { l.cells, l.active, l.folds = nil, nil, nil }()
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
		worst := worstWindow(l.unroll(span, steps), float64(l.capacity))
		if worst.seconds == 0 {
			continue
		}
		l.note(span.From, worst)
		if l.candidate == 0 {
			return nil // No later phase is confirmed anyway.
		}
		from = l.calendar.Phases[l.calendar.PhaseAt(span.From)].To
	}
	return nil
}

func (l *lane) note(from int64, w excessWindow) {
	found := report.Unconfirmed{
		Kind: report.OtherCandidate, Site: l.calendar.Sites[l.site].Name, Transport: transportNames[l.transport],
		At: l.calendar.time(from + w.from), Seconds: w.seconds,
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

const (
	// tolerance allows for the solver's rounding.
	tolerance = 1.05
	// deviations is so many that chance does not bring them about in the billion windows of a long plan.
	deviations = 7
	// longestWindow is in seconds.
	longestWindow = 1 << 12
)

// A cell is the count of one second, or of a window of them.
type cell struct {
	served float64
	// squares is the variance that comes of each resolver's drawing by itself, and of the sample.
	squares float64
	// lasting is the variance in each second that the sample brings about in the same way in all of them.
	lasting float64
}

type excessWindow struct {
	from, seconds int64
	served        float64
}

// worstWindow returns the one that is furthest over the capacity, if any is by more than chance.
// It tries those whose length is a power of two, and that begin at a multiple of half of it. It uses up the cells.
func worstWindow(cells []cell, capacity float64) (worst excessWindow) {
	most := float64(deviations)
	try := func(c cell, from, seconds int64) {
		allowed := times(times(tolerance, capacity), float64(seconds))
		if c.served <= allowed {
			return
		}
		// The spread is that of a site that serves just what is allowed. A count of few has a longer tail than that says.
		weight, part := c.squares/c.served, allowed/c.served
		variance := times(weight, allowed+weight) + times(times(c.lasting, float64(seconds)), part)
		if over := (c.served - allowed) / math.Sqrt(variance); over > most {
			most, worst = over, excessWindow{from, seconds, c.served}
		}
	}
	for i, c := range cells {
		try(c, int64(i), 1)
	}
	for half := int64(1); half < longestWindow && len(cells) > 1; half *= 2 {
		for i := 1; i < len(cells); i++ {
			a, b := cells[i-1], cells[i]
			both := cell{a.served + b.served, a.squares + b.squares, a.lasting + b.lasting}
			try(both, int64(i-1)*half, 2*half)
			if i%2 == 1 {
				cells[i/2] = both
			}
		}
		cells = cells[:len(cells)/2]
	}
	return worst
}
