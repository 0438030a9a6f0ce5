package service_test

import (
	"fmt"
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
		day, entered  int
		oneLog, lifts bool
	}{
		"timely":                     {day: 75, entered: 76, lifts: true},
		"ahead of its day":           {day: 75, entered: 71},
		"after the ceremony":         {day: 82, entered: 83},
		"timely, in one log":         {day: 75, entered: 76, oneLog: true, lifts: true},
		"ahead of its day, in one":   {day: 75, entered: 71, oneLog: true},
		"after the ceremony, in one": {day: 82, entered: 83, oneLog: true},
	} {
		cluster, today := servicetest.New(), 70
		cluster.Store.Now = func() time.Time { return planDay(today) }
		must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(limitedPlan), Population: text(soundClinic), Actual: true,
		}))
		must.Have(cluster.Step(t.Context(), performed("publish", 10)))
		must.Have(cluster.Step(t.Context(), performed("switch", 60)))
		lag, news := finding(70, 100, "K2"), finding(c.day, 100)
		if c.oneLog {
			news = *report.Summarize([]report.Signals{lag, news})
		} else {
			must.Have(saveFinding(t, cluster, lag))
		}
		today = c.entered
		must.Have(saveFinding(t, cluster, news))
		err := revokeWithoutReason(t, cluster)
		if (err == nil) != c.lifts || err != nil && !strings.Contains(err.Error(), causeLag) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAGrowingLogSavesEachDayOnce(t *testing.T) {
	c := realRollover(t, soundClinic, 2)
	before := len(must.Have(c.Journal(t.Context(), "real")).Entries)
	var days []report.Signals
	for day := range 4 {
		days = append(days, finding(70+day, 100, "K2"))
		for range 2 {
			must.Have(saveFinding(t, c, *report.Summarize(days)))
		}
	}
	if added := len(must.Have(c.Journal(t.Context(), "real")).Entries) - before; added != len(days) {
		t.Errorf("%d days have %d entries", len(days), added)
	}
}

func TestMisdatedEvidenceHidesNoPromise(t *testing.T) {
	const header = "id,users,learned,observed_at,installs\n"
	for name, c := range map[string]struct {
		// The evidence of day 75 is entered on one day, and an install of day 70 on another.
		entered, added int
		promised       bool
	}{
		"timely":                    {entered: 76, added: 76},
		"a drill":                   {entered: 0, added: 0},
		"still ahead":               {entered: 65, added: 71, promised: true},
		"ahead when it was entered": {entered: 65, added: 76, promised: true},
	} {
		cluster, today := servicetest.New(), c.entered
		cluster.Store.Now = func() time.Time { return planDay(today) }
		rows := header + "host,10,K1 K2,75d,\n"
		must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(limitedPlan), Actual: true, Population: inventory(rows),
		}))
		must.Have(cluster.Step(t.Context(), performed("publish", 10)))
		today = c.added
		rows += "bank,10,,,at 70d anchors K1 K2\n"
		run := must.Have(cluster.Amend(t.Context(), service.AmendRequest{Run: "real", Population: inventory(rows)}))
		if run.PromisedInstalls != c.promised {
			t.Errorf("%s: promised is %v", name, run.PromisedInstalls)
		}
	}
}

func TestACorrectedDateUncoversThePromiseThatItHid(t *testing.T) {
	const header, promise = "id,users,learned,observed_at,installs\n", "bank,10,,,at 30d anchors K1 K2\n"
	for name, c := range map[string]struct {
		// The publication is entered for one day and corrected to another, and the updates come in between.
		// Each first retracts what it has before a ">".
		published, corrected int
		updates              []string
		promised             bool
	}{
		"a step":               {35, 10, []string{promise}, true},
		"a step, by a little":  {35, 33, []string{promise}, false},
		"another's evidence":   {10, 10, []string{"host,,K1,35d,\n", promise, "host,,K1,35d,\n>host,,K1,12d,\n"}, true},
		"its own evidence":     {10, 10, []string{"bank,10,K1,35d,at 30d anchors K1 K2\n", "bank,,K1,35d,\n>bank,,K1,12d,\n"}, true},
		"that, by a little":    {10, 10, []string{"host,,K1,35d,\n", promise, "host,,K1,35d,\n>host,,K1,33d,\n"}, false},
		"its own, by a little": {10, 10, []string{"bank,10,K1,35d,at 30d anchors K1 K2\n", "bank,,K1,35d,\n>bank,,K1,33d,\n"}, false},
		"two rows in turn": {10, 10, []string{
			"host,,K1,35d,\nnew,1,K1,35d,\n", promise, "host,,K1,35d,\n>host,,K1,12d,\n", "host,,K1,40d,\n", "new,,K1,35d,\n>new,,K1,12d,\n",
		}, true},
		"struck from seen_before": {
			10, 10, []string{"host,,K1,35d,\n", promise, "host,,K1,40d,\n", "host,,K1,35d,\n>host,,K1,40d,\n"}, true,
		},
		"after newer evidence": {
			10, 10, []string{"host,,K1,35d,\n", promise, "new,1,K1,40d,\n", "host,,K1,35d,\n>host,,K1,12d,\n"}, true,
		},
		"other evidence stands":             {10, 10, []string{"host,,K1,35d,\nnew,1,K1,33d,\n", promise, "host,,K1,35d,\n>host,,K1,12d,\n"}, false},
		"an install of the first inventory": {10, 10, []string{"old,,K1,35d,\n", "old,,K1,35d,\n>old,,K1,12d,\n"}, false},
	} {
		cluster := servicetest.New()
		cluster.Store.Now = func() time.Time { return planDay(50) }
		must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(limitedPlan), Actual: true,
			Population: inventory(header + "host,10,,,\nold,10,,,at 30d anchors K1 K2\n"),
		}))
		run := must.Have(cluster.Step(t.Context(), performed("publish", c.published)))
		for _, rows := range c.updates {
			request := service.AmendRequest{Run: "real", Update: text(header + rows)}
			if wrong, right, corrects := strings.Cut(rows, ">"); corrects {
				request.Retract, request.Update = text(header+wrong), text(header+right)
				if _, err := cluster.Amend(t.Context(), request); fault.KindOf(err) != fault.BadInput {
					t.Errorf("%s: a retraction without a reason gives %v", name, err)
				}
				request.Reason = "mistyped"
			}
			run = must.Have(cluster.Amend(t.Context(), request))
		}
		if c.corrected != c.published {
			correction := performed("publish", c.corrected)
			correction.Correct, correction.Reason = true, "mistyped"
			run = must.Have(cluster.Step(t.Context(), correction))
		}
		if run.PromisedInstalls != c.promised {
			t.Errorf("%s: promised is %v", name, run.PromisedInstalls)
		}
	}
}

func TestAPromiseOnAnySeedCounts(t *testing.T) {
	const bank = "groups: [{name: bank, count: 1, owner: bank, updates: manual%s}]\n"
	for _, amended := range []string{
		fmt.Sprintf(bank, "") + "mends: [{owners: [bank], from: 30d, add_keys: [K2], share: 50%}]",
		fmt.Sprintf(bank, ", installs: [{at: {uniform: [0d, 20d]}, anchors: [K1, K2]}]"),
	} {
		promised := func(seeds ...uint64) bool {
			cluster := servicetest.New()
			must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
				Run: "real", Plan: text(limitedPlan), Actual: true, Population: text(fmt.Sprintf(bank, "")), Seeds: seeds,
			}))
			must.Have(cluster.Step(t.Context(), performed("publish", 10)))
			run := must.Have(cluster.Amend(t.Context(), service.AmendRequest{Run: "real", Population: text(amended)}))
			return run.Promised || run.PromisedInstalls
		}
		seedOf := map[bool]uint64{}
		for seed := range uint64(16) {
			seedOf[promised(seed+1)] = seed + 1
		}
		if len(seedOf) != 2 || !promised(seedOf[false], seedOf[true]) {
			t.Errorf("with the seeds %v of %s", seedOf, amended)
		}
	}
}

func TestEvidenceOnAnySeedDatesThePresent(t *testing.T) {
	const (
		hosts = "groups:\n- {name: hosts, count: 1, owner: bank, learned: [K1], observed_at: {uniform: [20d, 60d]}}\n"
		mend  = "mends: [{owners: [bank], from: 40d, add_keys: [K2]}]"
		added = "- {name: bank, count: 1, updates: manual, installs: [{at: 15d, anchors: [K1, K2]}]}"
	)
	for _, c := range []struct {
		today   int
		amended string
	}{{today: 70, amended: mend}, {today: 40, amended: added}} {
		stopped := func(seeds ...uint64) bool {
			cluster := servicetest.New()
			cluster.Store.Now = func() time.Time { return planDay(c.today) }
			must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
				Run: "real", Plan: text(limitedPlan), Actual: true, Population: text(hosts), Seeds: seeds,
			}))
			must.Have(cluster.Step(t.Context(), performed("publish", 10)))
			run, err := cluster.Amend(t.Context(), service.AmendRequest{Run: "real", Population: text(hosts + c.amended)})
			return fault.KindOf(err) == fault.BadInput || must.Have(run, err).PromisedInstalls
		}
		seedOf := map[bool]uint64{}
		for seed := range uint64(16) {
			seedOf[stopped(seed+1)] = seed + 1
		}
		if len(seedOf) != 2 || !stopped(seedOf[false], seedOf[true]) {
			t.Errorf("with the seeds %v and %s", seedOf, c.amended)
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
