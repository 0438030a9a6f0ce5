package lead

import (
	"testing"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func TestAnyFigureOfAReportCanContradictItsSeal(t *testing.T) {
	seals := []journal.Seal{{Report: report.Phase{Digest: "same"}}}
	sealed := &journal.Sealed{Digest: "same", Report: journal.ResultOf(seals[0].Report)}
	run := journal.Run{Phases: []journal.Phase{{Seal: sealed}}}
	if alarm := contradiction(run, seals); alarm != "" {
		t.Error(alarm)
	}
	seals[0].Report.UsersFailing++
	if contradiction(run, seals) == "" {
		t.Error("another report with the same digest passes")
	}
}
