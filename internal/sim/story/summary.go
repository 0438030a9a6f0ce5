package story

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// describe names a behaviour's software, and whatever else could matter to its verdict.
func (n *narrator) describe() string {
	b := n.behaviour
	parts := []string{b.Profile.Name, [...]string{"follows RFC 5011", "updated by package", "updated by hand"}[b.Updates]}
	add := func(applies bool, format string, args ...any) {
		if applies {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(true, "image holds %s", n.keys(b.Anchors))
	add(b.ObservedAt != 0, "observed on %s", n.date(b.ObservedAt))
	add(b.Validation == population.Permissive, "permissive")
	add(b.Validation == population.Off, "validation off")
	add(b.AnchorRefresh.AtStart, "refreshes its anchors at each start")
	add(b.AnchorRefresh.Every > 0, "refreshes its anchors every %s", display.Duration(b.AnchorRefresh.Every))
	add(b.RepairAfter > 0, "repaired after %s", display.Duration(b.RepairAfter))
	add(b.State == population.Lost, "loses its state on restart")
	add(b.State == population.ReadOnly, "state is read-only")
	add(len(n.caches) > 0, "forwards to %s", listed(n.cacheIDs()))
	add(len(n.caches) > 0 && b.ForwardFirst, "falls back to the root")
	if b.Site != population.None {
		add(true, "reaches only the site %s", n.World.Sites[b.Site].Name)
	}
	add(b.ClockOffset > 0, "clock %s ahead", display.Duration(b.ClockOffset))
	add(b.ClockOffset < 0, "clock %s behind", display.Duration(-b.ClockOffset))
	add(b.ClockOffset != 0 && b.ClockSetAfter > 0, "clock set %s after each start", display.Duration(b.ClockSetAfter))
	add(b.ClockDriftPPB != 0, "clock drifts")
	add(b.EDNS != b.Profile.EDNS, "%d-byte buffer", b.EDNS)
	add(!b.TCP, "no TCP")
	add(!b.Fragments, "loses fragments")
	add(b.LossPPB > 0, "%s packet loss", input.FormatShare(b.LossPPB))
	return strings.Join(parts, ", ")
}

func (s Setting) summarise(records []verdict.Record) string {
	last := records[len(records)-1]
	if first := slices.IndexFunc(records, func(r verdict.Record) bool { return r.Verdict == verdict.Fails }); first >= 0 {
		var seconds int64
		for _, r := range records {
			seconds += r.SecondsFailing
		}
		ending := "It is no longer failing at the end."
		if last.FailingAtEnd {
			ending = "It is still failing at the end."
		}
		r := records[first]
		return fmt.Sprintf("It first fails on %s, in phase %s, and fails for %s in all. %s %s",
			s.date(r.FirstFailure), s.World.Phases[first].Step, display.Duration(seconds), r.Cause.Meaning(), ending)
	}
	if last.AtRisk() {
		return fmt.Sprintf("It is at risk: it validates now, but does not trust %s, which will sign next. %s",
			s.keys(s.World.Phases[len(records)-1].NextSigners), last.Risk.Meaning())
	}
	if i := slices.IndexFunc(records, func(r verdict.Record) bool { return r.Verdict == verdict.Unknown }); i >= 0 {
		return fmt.Sprintf("No phase shows it failing, but its verdict is unknown in phase %s. %s",
			s.World.Phases[i].Step, records[i].Cause.Meaning())
	}
	return "It validates in every phase."
}
