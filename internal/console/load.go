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
	// Storms holds the lanes under the most strain, each with a chart of its busiest seconds.
	Storms []lane
	// Bursts holds the worst in order of time, and Others sums up all the rest.
	Bursts []burst
	Others report.Bursts
}

type siteLoad struct {
	// Lanes is UDP and TCP.
	Lanes [2]lane
}

type burst struct {
	Site, Transport string
	Forecast        bool
	report.Burst
}

// PlayedUntil is when the play of overload ended on the seed in view, if that is before the end of a phase in view.
func (v *view) PlayedUntil() time.Time {
	for _, s := range v.Computed() {
		if !s.PlayedUntil.IsZero() {
			return s.PlayedUntil
		}
	}
	return time.Time{}
}

// AtLeast words a count to which the time that was not played could add.
func (v *view) AtLeast(count int64) string {
	return report.Phase{PlayedUntil: v.PlayedUntil()}.AtLeast(count)
}

// Unplayed is the warning that a page about the run carries if the play ended early. It is otherwise empty.
func (v *view) Unplayed() string {
	if until := v.PlayedUntil(); !until.IsZero() {
		return report.PlayEnded(until)
	}
	return ""
}

func (v *view) siteLoads() []siteLoad {
	var sites []siteLoad
	for _, s := range v.Computed() {
		for i, site := range s.PlayedSites() {
			if i == len(sites) {
				sites = append(sites, siteLoad{
					[2]lane{{Site: site.Name, Transport: "UDP"}, {Site: site.Name, Transport: "TCP"}},
				})
			}
			sites[i].Lanes[0].add(s, site.UDP)
			sites[i].Lanes[1].add(s, site.TCP)
		}
	}
	return sites
}

// Load draws every lane on one scale. It is logarithmic, as a quiet day is a millionth of a site's capacity.
func (v *view) Load() loadPanel {
	panel := loadPanel{Sites: v.siteLoads()}
	var lanes []*lane
	var highest int64
	for i := range panel.Sites {
		for t := range panel.Sites[i].Lanes {
			l := &panel.Sites[i].Lanes[t]
			lanes = append(lanes, l)
			for _, p := range l.phases {
				highest = max(highest, p.Peak, p.Limit())
			}
		}
	}
	for _, l := range lanes {
		l.Chart = chart.New(l.Transport+" queries a second at "+l.Site, 84, v.window(),
			chart.Logarithmic(float64(highest)), 4)
		v.shade(l.Chart)
		l.draw(l.Chart)
	}
	panel.Storms = storms(lanes)
	panel.listBursts(lanes)
	return panel
}

// playedCurve leaves out the time after the play ended, in which nobody is known to fail.
func (s step) playedCurve() []report.Point {
	return slices.DeleteFunc(slices.Clone(s.Curve), func(p report.Point) bool {
		return !s.PlayedUntil.IsZero() && p.At.Add(time.Minute).After(s.PlayedUntil)
	})
}

// shadeUnplayed marks the time after the play of overload ended.
func (v *view) shadeUnplayed(c *chart.Chart) {
	if until := v.PlayedUntil(); !until.IsZero() {
		c.Band("unplayed warn", chart.Window{From: until, To: v.window().To},
			tip("Not played", "Nothing that is dropped or retried after "+display.Time(until)+" is counted."))
	}
}

// listBursts keeps the worst, and adds the rest to those that the reports have already summed up.
func (p *loadPanel) listBursts(lanes []*lane) {
	var all []burst
	for _, l := range lanes {
		for _, phase := range l.phases {
			for _, b := range phase.bursts() {
				all = append(all, burst{l.Site, l.Transport, phase.Forecast, b})
			}
			p.Others.Add(phase.MoreBursts)
		}
	}
	slices.SortStableFunc(all, func(a, b burst) int {
		return cmp.Or(cmp.Compare(b.Dropped, a.Dropped), cmp.Compare(b.Peak, a.Peak))
	})
	p.Bursts = display.First(all, burstsShown)
	for _, b := range all[len(p.Bursts):] {
		p.Others.AddOne(b.Burst)
	}
	slices.SortStableFunc(p.Bursts, func(a, b burst) int { return a.From.Compare(b.From) })
}

// storms returns the lanes that dropped or carried the most.
func storms(lanes []*lane) []lane {
	var busy []lane
	for _, l := range lanes {
		if len(l.Highest.Busiest) > 0 {
			busy = append(busy, *l)
		}
	}
	slices.SortStableFunc(busy, func(a, b lane) int {
		return cmp.Or(cmp.Compare(b.Dropped, a.Dropped), cmp.Compare(b.Highest.Peak, a.Highest.Peak))
	})
	busy = display.First(busy, stormsShown)
	for i, l := range busy {
		busy[i].Chart = l.Highest.busiestSeconds("The busiest seconds of " + l.Transport + " at " + l.Site)
	}
	return busy
}
