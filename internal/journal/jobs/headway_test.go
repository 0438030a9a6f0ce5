package jobs

import (
	"testing"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func TestAnOutlookIsOnlyOfAReportThatIsAwaited(t *testing.T) {
	h := Headway{Outlook: &report.Outlook{Step: "switch"}, Key: "k"}
	for name, c := range map[string]struct {
		phase  journal.Phase
		target int
		want   bool
	}{
		"awaited":           {journal.Phase{Key: "k"}, 1, true},
		"amended since":     {journal.Phase{Key: "other"}, 1, false},
		"sealed":            {journal.Phase{Key: "k", Seal: new(journal.Sealed)}, 1, false},
		"beyond the target": {journal.Phase{Key: "k"}, 0, false},
	} {
		run := journal.Run{Phases: []journal.Phase{{Key: "baseline"}, c.phase}, Target: c.target}
		if shown := h.OutlookFor(run) != nil; shown != c.want {
			t.Errorf("%s: it is shown: %t", name, shown)
		}
	}
}
