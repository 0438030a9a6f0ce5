package console

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/report"
)

const (
	stormsShown = 3
	burstsShown = 8
)

// A loadPanel is the demand on the root's sites in the time in view.
type loadPanel struct {
	Sites []siteLoad
	// Storms holds the lanes under the most strain, second by second.
	Storms []lane
	// Bursts holds the worst in order of time, out of AllBursts.
	Bursts    []burst
	AllBursts int
}

type siteLoad struct {
	Name string
	// Lanes is UDP and TCP.
	Lanes [2]lane
}

// A lane is one transport of one site. Its Load combines the phases in view.
type lane struct {
	Site, Transport string
	report.Load
	Chart *chart.Chart

	days []chart.Point
}

type burst struct {
	Site, Transport string
	report.Burst
}

func (v *view) siteLoads() []siteLoad {
	var sites []siteLoad
	for _, s := range v.Computed() {
		for i, site := range s.Sites {
			if i == len(sites) {
				sites = append(sites, siteLoad{
					site.Name, [2]lane{{Site: site.Name, Transport: "UDP"}, {Site: site.Name, Transport: "TCP"}},
				})
			}
			sites[i].Lanes[0].add(s, site.UDP)
			sites[i].Lanes[1].add(s, site.TCP)
		}
	}
	return sites
}

func (l *lane) add(s step, load report.Load) {
	if load.Peak >= l.Peak {
		l.Peak, l.PeakExact = load.Peak, load.PeakExact
	}
	if highestOf(load.Busiest) > highestOf(l.Busiest) {
		l.Busiest, l.BusiestFrom = load.Busiest, load.BusiestFrom
	}
	l.Capacity, l.Bursts = load.Capacity, append(l.Bursts, load.Bursts...)
	l.Dropped, l.OverloadedSeconds = l.Dropped+load.Dropped, l.OverloadedSeconds+load.OverloadedSeconds

	const day = 24 * time.Hour
	for i, attempts := range load.Daily {
		from := s.From.Add(time.Duration(i) * day)
		length := max(min(day, s.To.Sub(from)), time.Second)
		mean := float64(attempts) / length.Seconds()
		about := tip(display.Time(from), chart.Compact(mean)+" a second on average")
		// A point just inside each end draws the day as a level, and is the nearest one all day.
		for _, at := range []time.Time{from.Add(length / 100), from.Add(length - length/100)} {
			l.days = append(l.days, chart.Point{At: at, Value: mean, Tip: about})
		}
	}
}

func highestOf(seconds []int64) int64 { return slices.Max(append([]int64{0}, seconds...)) }

// Limit returns the capacity, or 0 if there is none.
func (l lane) Limit() int64 {
	if l.Capacity == nil {
		return 0
	}
	return *l.Capacity
}

// Load draws every lane on one scale. It is logarithmic, as a quiet day is a millionth of a site's capacity.
func (v *view) Load() loadPanel {
	panel := loadPanel{Sites: v.siteLoads()}
	var lanes []*lane
	var highest int64
	for i := range panel.Sites {
		for t := range panel.Sites[i].Lanes {
			l := &panel.Sites[i].Lanes[t]
			lanes, highest = append(lanes, l), max(highest, l.Peak, l.Limit())
		}
	}
	for _, l := range lanes {
		l.Chart = v.laneChart(l, chart.Logarithmic(float64(highest)))
		for _, b := range l.Bursts {
			panel.Bursts = append(panel.Bursts, burst{l.Site, l.Transport, b})
		}
	}
	panel.Storms, panel.AllBursts = storms(lanes), len(panel.Bursts)
	slices.SortStableFunc(panel.Bursts, func(a, b burst) int {
		return cmp.Or(cmp.Compare(b.Dropped, a.Dropped), cmp.Compare(b.Peak, a.Peak))
	})
	panel.Bursts = display.First(panel.Bursts, burstsShown)
	slices.SortStableFunc(panel.Bursts, func(a, b burst) int { return a.From.Compare(b.From) })
	return panel
}

func (v *view) laneChart(l *lane, scale chart.Scale) *chart.Chart {
	c := chart.New(l.Transport+" attempts a second at "+l.Site, 84, v.window(), scale, 4)
	v.shadeUncomputed(c)
	c.Curve("load", chart.Thin(l.days, 200))
	if l.Capacity != nil {
		c.Rule("limit", float64(*l.Capacity), "")
	}
	for _, b := range l.Bursts {
		class := "burst warn"
		if b.Dropped > 0 {
			class = "burst bad"
		}
		c.Spike(class, chart.Point{At: b.From, Value: float64(b.Peak), Tip: tip("Burst at "+b.From.Format(time.DateTime),
			"peak "+display.Count(b.Peak)+" a second", "lasting "+display.Duration(b.Seconds),
			display.Count(b.Dropped)+" dropped")})
	}
	return c
}

// storms returns the lanes that dropped or carried the most, each with a chart of its busiest seconds.
func storms(lanes []*lane) []lane {
	var busy []lane
	for _, l := range lanes {
		if len(l.Busiest) > 0 {
			busy = append(busy, *l)
		}
	}
	slices.SortStableFunc(busy, func(a, b lane) int {
		return cmp.Or(cmp.Compare(b.Dropped, a.Dropped), cmp.Compare(b.Peak, a.Peak))
	})
	busy = display.First(busy, stormsShown)
	for i := range busy {
		busy[i].Chart = stormChart(busy[i])
	}
	return busy
}

func stormChart(l lane) *chart.Chart {
	second := func(i int) time.Time { return l.BusiestFrom.Add(time.Duration(i) * time.Second) }
	window := chart.Window{From: second(0), To: second(len(l.Busiest))}
	scale := chart.Linear(float64(max(highestOf(l.Busiest), l.Limit())))
	c := chart.New("The busiest seconds of "+l.Transport+" at "+l.Site, 120, window, scale, 3)
	for i, attempts := range l.Busiest {
		within := attempts
		if l.Capacity != nil {
			within = min(attempts, *l.Capacity)
		}
		period := chart.Window{From: second(i), To: second(i + 1)}
		about := tip(second(i).Format(time.DateTime), display.Plural(attempts, "attempt"),
			display.Count(attempts-within)+" over capacity")
		c.Bar("second", period, 0, float64(within), about)
		c.Bar("second over", period, float64(within), float64(attempts), about)
	}
	if l.Capacity != nil {
		c.Rule("limit", float64(*l.Capacity), "")
	}
	return c
}
