package service_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

func TestEarlyEvidenceNeedsAReasonExceptInADrill(t *testing.T) {
	for name, c := range map[string]struct {
		row string
		// The days on which the record is begun, and on which the gate is asked.
		entered, asked int
		dryRun, want   bool
	}{
		"dated before the plan's start": {row: "K1,-5d", entered: -10, asked: 80, want: true},
		"a timer from before the start": {row: "K1 K2@2027-03-27,", entered: -10, asked: 80, want: true},
		"without a date":                {row: "K1,", entered: -10, asked: 80},
		"dated a day ahead":             {row: "K1,5d", entered: 4, asked: 80},
		"a timely dry run":              {row: "K1 K2,70d", entered: 61, asked: 75, dryRun: true, want: true},
		"a drill":                       {row: "K1 K2,70d", entered: 0, asked: 0},
		"the dry run of a drill":        {row: "K1 K2,70d", entered: 0, asked: 0, dryRun: true},
	} {
		cluster, today := servicetest.New(), c.entered
		cluster.Store.Now = func() time.Time { return planDay(today) }
		must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(limitedPlan), Actual: true,
			Population: inventory("id,users,learned,observed_at\nhost,10," + c.row + "\n"),
		}))
		today = c.asked
		must.Have(cluster.Step(t.Context(), performed("publish", 10)))
		must.Have(cluster.Step(t.Context(), performed("switch", 60)))
		step := performed("revoke", 80)
		step.Approval = cluster.Compute(t, "real").Approval
		var err error
		if c.dryRun {
			_, err = cluster.TryStep(t.Context(), step)
		} else {
			_, err = cluster.Step(t.Context(), step)
		}
		if (err != nil && strings.Contains(err.Error(), "evidence of host")) != c.want {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlySignalsThatWereSeenBeforeTheStepLiftALag(t *testing.T) {
	for name, c := range map[string]struct {
		day, entered int
		lifts        bool
	}{
		"timely":             {day: 75, entered: 76, lifts: true},
		"ahead of its day":   {day: 75, entered: 71},
		"after the ceremony": {day: 82, entered: 83},
	} {
		cluster, today := servicetest.New(), 70
		cluster.Store.Now = func() time.Time { return planDay(today) }
		must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(limitedPlan), Population: text(soundClinic), Actual: true,
		}))
		must.Have(cluster.Step(t.Context(), performed("publish", 10)))
		must.Have(cluster.Step(t.Context(), performed("switch", 60)))
		must.Have(saveFinding(t, cluster, finding(70, 100, "K2")))
		today = c.entered
		must.Have(saveFinding(t, cluster, finding(c.day, 100)))
		err := revokeWithoutReason(t, cluster)
		if (err == nil) != c.lifts || err != nil && !strings.Contains(err.Error(), causeLag) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func finding(day int, sources int64, lagging ...string) report.Signals {
	return report.Signals{Day: planDay(day), Sources: sources, Keys: []string{"K1", "K2"}, Lagging: lagging}
}

func saveFinding(t *testing.T, c *servicetest.Cluster, found report.Signals) (journal.Run, error) {
	t.Helper()
	inputs := must.Have(c.Run(t.Context(), "real")).Inputs
	return c.SaveSignals(t.Context(), service.SignalsRequest{Run: "real", Inputs: inputs, Signals: found, Note: "seen"})
}

func TestAFindingIsOneThatLaterSignalsCouldLift(t *testing.T) {
	c := realRollover(t, soundClinic, 2)
	for _, found := range []report.Signals{finding(120, 10, "K2"), finding(-1, 10), finding(70, 10, "K9")} {
		if _, err := saveFinding(t, c, found); fault.KindOf(err) != fault.BadInput {
			t.Errorf("%v: got %v", found, err)
		}
	}
}

// Earlier releases can then export the record, since its entries have no member that they lack.
func TestEachLagOfOneLogGetsAnEntry(t *testing.T) {
	c := realRollover(t, soundClinic, 2)
	lags := []report.Signals{finding(70, 100, "K2"), finding(71, 60, "K2")}
	for range 2 {
		must.Have(saveFinding(t, c, *report.Standing(lags)))
	}
	var saved []report.Signals
	for _, entry := range must.Have(c.Journal(t.Context(), "real")).Entries {
		if entry.Signals != nil {
			saved = append(saved, *entry.Signals)
		}
	}
	if !slices.EqualFunc(saved, lags, report.Signals.Equal) {
		t.Errorf("the entries have %v", saved)
	}
}
