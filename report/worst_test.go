package report_test

import (
	"testing"

	"halvard.example/rollcall/report"
)

func TestTheWorstStepIsOneThatBreaksTheLimits(t *testing.T) {
	many, few := report.Phase{Step: "many", Decision: report.Go}, report.Phase{Step: "few"}
	many.Fails, many.FailingAtEnd = 90, 90
	few.Fails, few.FailingAtEnd = 91, 91
	for decision, want := range map[report.Decision]string{
		report.Go: "many", report.Undecided: "few", report.NoGo: "few",
	} {
		few.Decision = decision
		if worst, _ := (report.Report{Phases: []report.Phase{many, few}}).Worst(); worst.Step != want {
			t.Errorf("with the second %s, the worst is %s, want %s", decision, worst.Step, want)
		}
	}
}
