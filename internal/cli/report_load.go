package cli

import (
	"cmp"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/check"
	"halvard.example/rollcall/internal/display"
	"halvard.example/rollcall/internal/report"
	"halvard.example/rollcall/internal/verdict"
)

// A storm is a second with at least stormFloor attempts on one site, and stormFactor times its mean.
const (
	stormFloor  = 1000
	stormFactor = 100
)

func (v reportView) responses() {
	var rows [][]any
	var largest int
	for _, p := range v.Phases {
		largest = max(largest, p.ResponseBytes)
		if p.ResponseBytes > check.CommonBuffer || p.FellBackToTCP > 0 {
			tooLarge := p.Causes[verdict.ResponseTooLarge.String()] + p.Causes[verdict.FragmentsLost.String()]
			rows = append(rows, []any{p.Step, p.ResponseBytes, p.FellBackToTCP, tooLarge})
		}
	}
	if largest == 0 {
		return
	}
	v.heading("Response size")
	if len(rows) == 0 {
		v.textf("  At most %s bytes, which fits the common buffer of %s.", display.Count(largest), display.Count(check.CommonBuffer))
		return
	}
	v.table([]string{"step", ">largest, in bytes", ">fell back to TCP", ">failed on size"}, rows)
}

// underStrain reports whether a phase has a storm or an overloaded site.
func underStrain(phase report.Phase) bool {
	seconds := max(int64(phase.To.Sub(phase.From).Seconds()), 1)
	return slices.ContainsFunc(phase.Sites, func(site report.Site) bool {
		var fetches int64
		for _, daily := range site.UDP.Daily {
			fetches += daily
		}
		storm := site.UDP.Peak >= max(stormFloor, stormFactor*fetches/seconds)
		return storm || site.UDP.Dropped > 0 || site.TCP.Dropped > 0
	})
}

func (v reportView) load(phase report.Phase) {
	if len(phase.Sites) == 0 || !phase.Complete {
		return
	}
	busiest := slices.MaxFunc(phase.Sites, func(a, b report.Site) int { return cmp.Compare(a.UDP.Peak, b.UDP.Peak) })
	title := "Load on the root in " + phase.Step + ", in attempts a second"
	if busiest.UDP.PeakExact {
		title += fmt.Sprintf(" (busiest at %s)", display.Time(busiest.UDP.PeakAt))
	}
	v.heading(title)
	var rows [][]any
	for _, site := range phase.Sites {
		overloaded := any("no")
		if seconds := max(site.UDP.OverloadedSeconds, site.TCP.OverloadedSeconds); seconds > 0 {
			overloaded = bad(display.Duration(seconds))
		}
		rows = append(rows, []any{site.Name, peakCell(site.UDP), capacityCell(site.UDP), peakCell(site.TCP), capacityCell(site.TCP),
			site.UDP.Dropped + site.TCP.Dropped, overloaded})
	}
	v.table([]string{"site", ">UDP peak", ">capacity", ">TCP peak", ">capacity", ">dropped", "overloaded"}, rows)
	if slices.ContainsFunc(phase.Sites, func(s report.Site) bool { return estimated(s.UDP) || estimated(s.TCP) }) {
		v.line(faint("  ~ is the mean of the busiest day, where no second came near enough to capacity to be counted."))
	}
	v.strainedGroups(phase)
}

func estimated(load report.Load) bool { return !load.PeakExact && load.Peak > 0 }

func peakCell(load report.Load) any {
	switch {
	case estimated(load):
		return "~" + display.Count(load.Peak)
	case load.Dropped > 0:
		return bad(display.Count(load.Peak))
	}
	return load.Peak
}

func capacityCell(load report.Load) any {
	if load.Capacity == nil {
		return "no limit"
	}
	return *load.Capacity
}

// strainedGroups shows who fell back to TCP, who failed and for how long.
func (v reportView) strainedGroups(phase report.Phase) {
	overload := verdict.Overload.String()
	groups := slices.DeleteFunc(slices.Clone(phase.Groups), func(g report.Group) bool {
		return g.FellBackToTCP == 0 && g.Causes[overload] == 0
	})
	slices.SortStableFunc(groups, func(a, b report.Group) int {
		return cmp.Or(cmp.Compare(b.Causes[overload], a.Causes[overload]), cmp.Compare(b.FellBackToTCP, a.FellBackToTCP))
	})
	var rows [][]any
	for _, g := range top(v, groups, groupsInOverview) {
		rows = append(rows, []any{g.Name, g.FellBackToTCP, g.Fails, alarming(g.Causes[overload], bad),
			display.Duration(g.SecondsFailing / max(g.Fails, 1)), display.Duration(g.LongestFailure)})
	}
	if len(rows) > 0 {
		v.line()
		v.table([]string{"group", ">fell back to TCP", ">failed", ">by overload", ">mean failure", ">longest"}, rows)
	}
}
