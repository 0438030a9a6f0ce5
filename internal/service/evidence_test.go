package service_test

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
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
