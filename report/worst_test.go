package report_test

import (
	"testing"
	"time"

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

func TestNobodyRecoversForTheWorstStepAfterThePlaysEnd(t *testing.T) {
	storm := report.Phase{Step: "storm", Decision: report.NoGo}
	storm.Fails, storm.NewlyFailing = 5200, 5200
	stale := report.Phase{Step: "stale", Decision: report.NoGo, PlayedUntil: time.Unix(1e9, 0)}
	stale.Fails, stale.FailingAtEnd = 100, 100
	for want, until := range map[string]time.Time{"stale": {}, "storm": stale.PlayedUntil} {
		storm.PlayedUntil = until
		if worst, _ := (report.Report{Phases: []report.Phase{storm, stale}}).Worst(); worst.Step != want {
			t.Errorf("with a play until %v, the worst is %s, want %s", until, worst.Step, want)
		}
	}
}

func TestTheWorstStepIsOneInWhichUsersFail(t *testing.T) {
	idle, busy := report.Phase{Step: "idle", Decision: report.Go}, report.Phase{Step: "busy", Decision: report.Go}
	idle.Fails, idle.FailingAtEnd = 90, 90
	busy.Fails, busy.FailingAtEnd = 91, 91
	busy.UsersFailing = 5000
	if worst, _ := (report.Report{Phases: []report.Phase{idle, busy}}).Worst(); worst.Step != "busy" {
		t.Errorf("the worst is %s", worst.Step)
	}
}
