package cli

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func (v reportView) responses() {
	var rows [][]any
	var largest int
	for _, p := range v.Phases {
		largest = max(largest, p.ResponseBytes)
		if p.ResponseBytes > check.CommonBuffer || p.FellBackToTCP > 0 {
			rows = append(rows, []any{p.Step, p.ResponseBytes, p.FellBackToTCP, failedOnSize(p.Causes)})
		}
	}
	if largest == 0 {
		return
	}
	v.heading("Response size")
	if len(rows) == 0 {
		v.textf("  At most %s bytes, which fits the common buffer of %s.",
			display.Count(largest), display.Count(check.CommonBuffer))
		return
	}
	v.table([]string{"step", ">largest, in bytes", ">fell back to TCP", ">failed on size"}, rows)
}

func failedOnSize(causes map[string]int64) int64 {
	return causes[verdict.ResponseTooLarge.String()] + causes[verdict.FragmentsLost.String()]
}

// phasesWithLoad returns the phases whose load is worth its room. Where no site has a capacity, only the highest peak is.
func (v reportView) phasesWithLoad() []report.Phase {
	if v.detailed {
		return v.Phases
	}
	phases := slices.DeleteFunc(slices.Clone(v.Phases), func(p report.Phase) bool { return !underStrain(p) })
	limited := func(site report.Site) bool { return site.UDP.Capacity != nil || site.TCP.Capacity != nil }
	if len(phases) == 0 || slices.ContainsFunc(phases[0].Sites, limited) {
		return phases
	}
	return []report.Phase{slices.MaxFunc(phases, func(a, b report.Phase) int { return byPeak(busiestSite(a), busiestSite(b)) })}
}

func busiestSite(phase report.Phase) report.Site { return slices.MaxFunc(phase.Sites, byPeak) }

func byPeak(a, b report.Site) int { return cmp.Compare(a.UDP.Peak+a.TCP.Peak, b.UDP.Peak+b.TCP.Peak) }

// underStrain reports whether a phase has a storm or an overloaded site.
func underStrain(phase report.Phase) bool {
	return slices.ContainsFunc(phase.Sites, func(site report.Site) bool {
		return len(site.UDP.Bursts)+len(site.TCP.Bursts) > 0 || site.UDP.SaturatedSeconds+site.TCP.SaturatedSeconds > 0
	})
}

func (v reportView) load(phase report.Phase) {
	if len(phase.Sites) == 0 || !phase.Complete {
		return
	}
	v.heading("Load on the root in " + phase.Step + ", in attempts a second")
	var rows [][]any
	for _, site := range phase.Sites {
		rows = append(rows, []any{site.Name, peakCell(site.UDP), capacityCell(site.UDP.Capacity),
			peakCell(site.TCP), capacityCell(site.TCP.Capacity),
			site.UDP.Dropped + site.TCP.Dropped, overloadCell(max(site.UDP.OverloadedSeconds, site.TCP.OverloadedSeconds))})
	}
	v.table([]string{"site", ">UDP peak", ">capacity", ">TCP peak", ">capacity", ">dropped", "overloaded"}, rows)
	if slices.ContainsFunc(phase.Sites, func(s report.Site) bool { return estimated(s.UDP) || estimated(s.TCP) }) {
		v.line(faint("  ~ is a mean rate, where no single second was counted above it."))
	}
	v.steadyLoad(phase.Sites)
	v.bursts(busiestSite(phase))
	v.strainedGroups(phase)
}

// steadyLoad shows the retries of failing resolvers and any floods, which peaks and bursts leave out.
func (v reportView) steadyLoad(sites []report.Site) {
	var rows [][]any
	for _, site := range sites {
		saturated := max(site.UDP.SaturatedSeconds, site.TCP.SaturatedSeconds)
		if saturated > 0 || site.UDP.Sustained+site.TCP.Sustained > 0 {
			rows = append(rows, []any{site.Name, site.UDP.Sustained, site.TCP.Sustained, overloadCell(saturated)})
		}
	}
	if len(rows) > 0 {
		v.line()
		v.table([]string{"steady retries and floods at", ">UDP", ">TCP", "overloaded by them"}, rows)
	}
}

func overloadCell(seconds int64) any {
	if seconds == 0 {
		return "no"
	}
	return bad(display.Duration(seconds))
}

// bursts shows when a site was under strain: in a storm, and often again one TTL later.
func (v reportView) bursts(site report.Site) {
	var rows [][]any
	add := func(transport string, bursts []report.Burst) {
		highest := slices.SortedStableFunc(slices.Values(bursts), func(a, b report.Burst) int {
			return cmp.Compare(b.Peak, a.Peak)
		})
		for _, b := range top(v, highest, burstsInOverview) {
			rows = append(rows, []any{
				b.From.Format(time.DateTime), transport, display.Duration(b.Seconds), b.Peak, alarming(b.Dropped, bad),
			})
		}
	}
	add("UDP", site.UDP.Bursts)
	add("TCP", site.TCP.Bursts)
	if len(rows) > 0 {
		slices.SortStableFunc(rows, func(a, b []any) int { return cmp.Compare(a[0].(string), b[0].(string)) })
		v.line()
		v.table([]string{"burst on " + site.Name, "over", ">lasting", ">peak", ">dropped"}, rows)
	}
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

func capacityCell(capacity *int64) any {
	if capacity == nil {
		return "no limit"
	}
	return *capacity
}

// strainedGroups shows who fell back to TCP, who could not, and whom overload failed for how long.
func (v reportView) strainedGroups(phase report.Phase) {
	overload := verdict.Overload.String()
	groups := slices.DeleteFunc(slices.Clone(phase.Groups), func(g report.Group) bool {
		return g.FellBackToTCP+g.Causes[overload]+failedOnSize(g.Causes) == 0
	})
	slices.SortStableFunc(groups, func(a, b report.Group) int {
		return cmp.Or(cmp.Compare(b.Causes[overload], a.Causes[overload]), cmp.Compare(b.FellBackToTCP, a.FellBackToTCP))
	})
	var rows [][]any
	for _, g := range top(v, groups, groupsInOverview) {
		mean, longest := "", ""
		if failed := g.Causes[overload]; failed > 0 {
			mean, longest = display.Duration(g.Durations[overload].Seconds/failed), display.Duration(g.Durations[overload].Longest)
		}
		rows = append(rows, []any{
			g.Name, g.FellBackToTCP, failedOnSize(g.Causes), alarming(g.Causes[overload], bad), mean, longest,
		})
	}
	if len(rows) > 0 {
		v.line()
		v.table([]string{
			"group", ">fell back to TCP", ">failed on size", ">failed by overload", ">for, on average", ">at most",
		}, rows)
	}
}
