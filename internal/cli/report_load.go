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

func (v reportView) responses(p report.Phase) {
	if p.ResponseBytes == 0 {
		return
	}
	v.heading("Response size")
	if p.ResponseBytes <= check.CommonBuffer && p.FellBackToTCP == 0 {
		v.textf("  At most %s bytes, which fits the common buffer of %s.",
			display.Count(p.ResponseBytes), display.Count(check.CommonBuffer))
		return
	}
	v.table([]string{"step", ">largest, in bytes", ">fell back to TCP", ">failed on size"},
		[][]any{{p.Step, p.ResponseBytes, p.FellBackToTCP, failedOnSize(p.Causes)}})
}

func failedOnSize(causes map[string]int64) int64 {
	return causes[verdict.ResponseTooLarge.String()] + causes[verdict.FragmentsLost.String()]
}

func busiestSite(phase report.Phase) report.Site { return slices.MaxFunc(phase.Sites, byPeak) }

func byPeak(a, b report.Site) int { return cmp.Compare(a.UDP.Peak+a.TCP.Peak, b.UDP.Peak+b.TCP.Peak) }

func (v reportView) load(phase report.Phase) {
	if len(phase.Sites) == 0 || !phase.Complete {
		return
	}
	phase.Sites = phase.PlayedSites()
	v.heading("Load on the root in " + phase.Step + ", in queries a second")
	var rows [][]any
	for _, site := range phase.Sites {
		rows = append(rows, laneRow(site.Name, "UDP", site.UDP, phase))
		if site.TCP.Peak+site.TCP.Needed > 0 {
			rows = append(rows, laneRow("", "TCP", site.TCP, phase))
		}
	}
	v.table([]string{
		"site", "", ">capacity", ">needed", ">peak", "at", ">queries in all", ">dropped", "overloaded",
	}, rows)
	v.line(faint("  Needed should have dropped nothing, had every site had enough. Each TCP query is a fallback."))
	if slices.ContainsFunc(phase.Sites, func(s report.Site) bool { return isEstimate(s.UDP) || isEstimate(s.TCP) }) {
		v.line(faint("  ~ is an estimate, and may be too low. Outside a burst it can be a mean rate."))
	}
	changes := func(s report.Site) bool { return s.UDP.WhenNeeded != nil || s.TCP.WhenNeeded != nil }
	if slices.ContainsFunc(phase.Sites, changes) {
		v.line(faint("  A capacity that changes is that of the moment at which most was needed."))
	}
	if !phase.PlayedUntil.IsZero() {
		v.line(faint("  Only what is needed goes beyond " + display.Time(phase.PlayedUntil) + ", when the play ended."))
	}
	v.steadyLoad(phase)
	v.bursts(busiestSite(phase))
	v.strainedGroups(phase)
}

// laneRow leaves blank what a report of an earlier model does not have.
func laneRow(site, transport string, load report.Load, phase report.Phase) []any {
	var needed, offered any = "", ""
	if load.Offered+load.Needed > 0 {
		needed, offered = load.Needed, phase.AtLeast(load.Offered)
	}
	capacity := capacityCell(load.CapacityWhenNeeded())
	if then := load.CapacityWhenNeeded(); then != nil && load.Needed > *then {
		needed = bad(display.Count(load.Needed))
	}
	return []any{
		site, transport, capacity, needed, peakCell(load, phase), peakTime(load.Peak, load.PeakAt),
		offered, phase.AtLeast(load.Dropped), overloadCell(load.OverloadedSeconds, phase),
	}
}

// peakTime is blank where there was no load, or an earlier model kept no time.
func peakTime(peak int64, at time.Time) string {
	if peak == 0 || at.IsZero() {
		return ""
	}
	return at.Format(time.DateTime)
}

// steadyLoad shows how much of the load is floods, and the retries of resolvers that fail whatever the root answers.
func (v reportView) steadyLoad(phase report.Phase) {
	var rows [][]any
	for _, site := range phase.Sites {
		saturated := max(site.UDP.SaturatedSeconds, site.TCP.SaturatedSeconds)
		if saturated > 0 || site.UDP.Sustained+site.TCP.Sustained > 0 {
			rows = append(rows,
				[]any{site.Name, site.UDP.Sustained, site.TCP.Sustained, overloadCell(saturated, phase)})
		}
	}
	if len(rows) > 0 {
		v.line()
		v.table([]string{"steady retries and floods at", ">UDP", ">TCP", "overloaded by them"}, rows)
	}
}

func overloadCell(seconds int64, phase report.Phase) any {
	switch played := phase.PlayedUntil.IsZero(); {
	case seconds == 0 && played:
		return "no"
	case seconds == 0:
		return "not known"
	case !played:
		return bad("at least " + display.Duration(seconds))
	}
	return bad(display.Duration(seconds))
}

// bursts shows when a site was under strain: in a storm, and often again one TTL later.
func (v reportView) bursts(site report.Site) {
	var rows [][]any
	var others report.Bursts
	add := func(transport string, load report.Load) {
		for _, b := range load.Bursts {
			rows = append(rows, []any{
				b.From.Format(time.DateTime), transport, display.Duration(b.Seconds), b.Peak,
				peakTime(b.Peak, b.PeakAt),
				alarming(b.Dropped, bad),
			})
		}
		others.Add(load.MoreBursts)
	}
	add("UDP", site.UDP)
	add("TCP", site.TCP)
	slices.SortStableFunc(rows, func(a, b []any) int { return cmp.Compare(a[0].(string), b[0].(string)) })
	if others.Count > 0 {
		rows = append(rows, []any{
			display.Count(others.Count) + " more, in all", "", display.Duration(others.Seconds), others.Peak,
			peakTime(others.Peak, others.PeakAt), alarming(others.Dropped, bad),
		})
	}
	if len(rows) > 0 {
		v.line()
		v.table([]string{"burst on " + site.Name, "transport", ">lasting", ">peak", "at", ">dropped"}, rows)
	}
}

func isEstimate(load report.Load) bool { return !load.PeakExact && load.Peak > 0 }

func peakCell(load report.Load, phase report.Phase) any {
	peak := phase.AtLeast(load.Peak)
	if isEstimate(load) && phase.PlayedUntil.IsZero() {
		peak = "~" + peak
	}
	if load.Dropped > 0 {
		return bad(peak)
	}
	return peak
}

func capacityCell(capacity *int64) any {
	if capacity == nil {
		return "none set"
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
		return cmp.Or(cmp.Compare(b.Causes[overload], a.Causes[overload]),
			cmp.Compare(b.FellBackToTCP, a.FellBackToTCP))
	})
	var rows [][]any
	for _, g := range groups {
		mean, longest := "", ""
		if failed := g.Causes[overload]; failed > 0 {
			mean = display.Duration(g.Durations[overload].Seconds / failed)
			longest = display.Duration(g.Durations[overload].Longest)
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
