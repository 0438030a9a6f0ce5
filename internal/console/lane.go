package console

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/report"
)

// A lane is one transport of one site, in the phases in view.
type lane struct {
	Site, Transport string
	// Offered, Dropped and OverloadedSeconds are sums over the phases.
	Offered, Dropped, OverloadedSeconds int64
	// Highest is the phase with the busiest second, and Tightest the one with the least capacity to spare.
	Highest, Tightest phaseLoad
	Chart             *chart.Chart

	phases []phaseLoad
}

// A phaseLoad is a lane's load in one phase.
type phaseLoad struct {
	report.Load
	Step     string
	Forecast bool
	window   chart.Window
}

func (l *lane) add(s step, load report.Load) {
	p := phaseLoad{load, s.Name(), s.Forecast, s.window()}
	if len(l.phases) == 0 || p.Peak > l.Highest.Peak {
		l.Highest = p
	}
	if len(l.phases) == 0 || p.tighterThan(l.Tightest) {
		l.Tightest = p
	}
	l.phases = append(l.phases, p)
	l.Offered += p.Offered
	l.Dropped += p.Dropped
	l.OverloadedSeconds += p.OverloadedSeconds
}

func (p phaseLoad) tighterThan(other phaseLoad) bool {
	p, other = p.atNeed(), other.atNeed()
	if (p.Capacity == nil) != (other.Capacity == nil) {
		return p.Capacity != nil
	}
	return p.Lacking() > other.Lacking()
}

// Limit returns the capacity, or 0 if there is none.
func (p phaseLoad) Limit() int64 {
	if p.Capacity == nil {
		return 0
	}
	return *p.Capacity
}

// Lacking is the capacity that would have to be added to drop nothing. It is negative if there is some to spare.
func (p phaseLoad) Lacking() int64 { return p.Needed - p.atNeed().Limit() }

// atNeed returns the load with the capacity of the moment at which it needed most.
func (p phaseLoad) atNeed() phaseLoad {
	p.Capacity = p.CapacityWhenNeeded()
	return p
}

// Meter shows what the lane needs against what it has.
func (p phaseLoad) Meter() *chart.Meter {
	p = p.atNeed()
	if p.Capacity == nil {
		return nil
	}
	return chart.NewMeter(max(p.Needed, p.Limit())).Add("accent", min(p.Needed, p.Limit())).Add("bad", p.Lacking()).
		Against(p.Limit())
}

// days returns the mean of each day, as a level. Served is the same as offered where nothing was dropped.
func (p phaseLoad) days() (offered, served []chart.Point) {
	const day = 24 * time.Hour
	for i, queries := range p.Daily {
		from := p.window.From.Add(time.Duration(i) * day)
		length := max(min(day, p.window.To.Sub(from)), time.Second)
		answered := queries
		if i < len(p.DailyServed) {
			answered = p.DailyServed[i]
		}
		rate := func(n int64) float64 { return float64(n) / length.Seconds() }
		about := tip(display.Time(from), chart.Compact(rate(queries))+" a second offered on average",
			display.Percent(queries-answered, queries)+" dropped")
		// A point just inside each end is the nearest one all day.
		for _, at := range []time.Time{from.Add(length / 100), from.Add(length - length/100)} {
			offered = append(offered, chart.Point{At: at, Value: rate(queries), Tip: about})
			served = append(served, chart.Point{At: at, Value: rate(answered), Tip: about})
		}
	}
	return offered, served
}

// draw shows the load offered and, where that differs, served, under the capacity of each phase.
func (l *lane) draw(c *chart.Chart) {
	const points = 200
	var offered, served []chart.Point
	for _, p := range l.phases {
		o, s := p.days()
		offered, served = append(offered, o...), append(served, s...)
		if p.Capacity != nil {
			c.Level("limit", p.window, float64(p.Limit()))
		}
		for _, b := range p.bursts() {
			drawBurst(c, b)
		}
	}
	if !slices.Equal(offered, served) {
		c.Curve("bad", chart.Thin(offered, points))
	}
	c.Curve("load", chart.Thin(served, points))
}

// bursts gives the highest its time of peak, which a report of an earlier model has only for the whole phase.
func (p phaseLoad) bursts() []report.Burst {
	bursts := slices.Clone(p.Bursts)
	for i, b := range bursts {
		if b.PeakAt.IsZero() && b.Peak == p.Peak && span(b).Contains(p.PeakAt) {
			bursts[i].PeakAt = p.PeakAt
		}
	}
	return bursts
}

func span(b report.Burst) chart.Window {
	return chart.Window{From: b.From, To: b.From.Add(time.Duration(b.Seconds) * time.Second)}
}

// drawBurst puts a stem where a burst peaked. One whose peak has no time is a line for as long as it lasted.
func drawBurst(c *chart.Chart, b report.Burst) {
	class := "burst warn"
	if b.Dropped > 0 {
		class = "burst bad"
	}
	title := "Peak at some time in this burst"
	if !b.PeakAt.IsZero() {
		title = "Peak at " + b.PeakAt.Format(time.DateTime)
	}
	about := tip(title, display.Count(b.Peak)+" a second",
		"in a burst of "+display.Duration(b.Seconds)+" from "+b.From.Format(time.DateTime),
		display.Count(b.Dropped)+" dropped")
	if b.PeakAt.IsZero() {
		c.Stretch(class, span(b), float64(b.Peak), about)
	} else {
		c.Spike(class, chart.Point{At: b.PeakAt, Value: float64(b.Peak), Tip: about})
	}
}

// busiestSeconds draws the seconds around a phase's peak.
func (p phaseLoad) busiestSeconds(title string) *chart.Chart {
	if p.PeakAt.Equal(p.NeededAt) {
		p = p.atNeed()
	}
	second := func(i int) time.Time { return p.BusiestFrom.Add(time.Duration(i) * time.Second) }
	scale := chart.Linear(float64(max(slices.Max(p.Busiest), p.Limit())))
	c := chart.New(title, 120, chart.Window{From: second(0), To: second(len(p.Busiest))}, scale, 3)
	for i, queries := range p.Busiest {
		within := queries
		if p.Capacity != nil {
			within = min(queries, p.Limit())
		}
		period := chart.Window{From: second(i), To: second(i + 1)}
		about := tip(second(i).Format(time.DateTime), display.Count(queries)+" offered",
			display.Count(queries-within)+" over capacity")
		c.Bar("second", period, 0, float64(within), about)
		c.Bar("second over", period, float64(within), float64(queries), about)
	}
	if p.Capacity != nil {
		c.Rule("limit", float64(p.Limit()), "")
	}
	return c
}
