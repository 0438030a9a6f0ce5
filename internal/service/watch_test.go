package service_test

import (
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

func objections(t *testing.T, s service.Service, run journal.Run) string {
	t.Helper()
	return must.Have(s.Report(t.Context(), run.Name)).Objections.String()
}

func TestADepartureStandsUntilAsGoodALookLiftsIt(t *testing.T) {
	c := servicetest.Eager{Cluster: servicetest.New()}
	run := c.Start(t, service.RehearseRequest{Run: "real", Actual: true},
		servicetest.Plan+"limits: {users_failing: 50%, after: 72h}", servicetest.Groups(servicetest.Population))
	first := run.Position()
	for _, step := range []service.StepRequest{performed("publish", 10), performed("switch", 60)} {
		must.Have(c.Step(t.Context(), step))
		run = c.Compute(t, "real")
	}
	now, stale := time.Now(), []report.Departure{{Kind: "signers", Message: "it is stale"}}
	for _, step := range []struct {
		what             string
		look             report.Look
		departs, newSeal bool
	}{
		{"good news", report.Look{Site: "north", At: now}, false, false},
		{"bad news", report.Look{Site: "north", At: now, Departures: stale}, true, true},
		{"the same a second later", report.Look{Site: "north", At: now.Add(time.Second), Departures: stale}, true, false},
		{"another site", report.Look{Site: "south", At: now.Add(time.Minute)}, true, false},
		{"an older look", report.Look{Site: "north", At: now}, true, false},
		{"an unsure look", report.Look{Site: "north", At: now.Add(time.Minute), Unsure: true}, true, false},
		{"a look from the future", report.Look{Site: "north", At: now.AddDate(0, 1, 0)}, true, false},
		{"the mended site", report.Look{Site: "north", At: now.Add(time.Minute)}, false, true},
		{"a jump", report.Look{At: now, Sources: 100, Departures: stale}, true, true},
		{"few sources", report.Look{At: now, Sources: 49}, true, false},
		{"half of the sources", report.Look{At: now, Sources: 50}, false, true},
		{"older bad news", report.Look{At: now.Add(-time.Hour), Departures: stale}, false, false},
		{"a fast clock", report.Look{At: now.Add(time.Hour)}, false, false},
		{"bad news by a right one", report.Look{At: now.Add(30 * time.Minute), Departures: stale}, true, true},
	} {
		was, request := run, service.WatchRequest{Run: "real", Of: run.Position(), Looks: report.Watch{step.look}, Note: step.what}
		run = must.Have(c.SaveWatch(t.Context(), request))
		if (objections(t, c, run) != "") != step.departs || (run.Approval != was.Approval) != step.newSeal || run.Head == was.Head {
			t.Fatalf("after %s: the gate says %q, and the seal went from %s to %s", step.what, objections(t, c, run), was.Approval, run.Approval)
		}
		if entries := must.Have(c.Journal(t.Context(), "real")).Entries; entries[len(entries)-1].Note != step.what {
			t.Errorf("the note of %s is lost", step.what)
		}
		if must.Have(c.SaveWatch(t.Context(), request)).Head != run.Head {
			t.Errorf("repeating %s made another entry", step.what)
		}
	}

	good := report.Watch{{At: now.Add(time.Minute)}}
	if _, err := c.SaveWatch(t.Context(), service.WatchRequest{Run: "real", Of: first, Looks: good}); fault.KindOf(err) != fault.Refused {
		t.Errorf("a look from before the last step: got %v", err)
	}
	revoke := performed("revoke", 80)
	revoke.Approval = run.Approval
	if _, err := c.Step(t.Context(), revoke); fault.KindOf(err) != fault.Refused || !strings.Contains(err.Error(), "it is stale") {
		t.Errorf("without a reason: got %v", err)
	}
	revoke.Reason = "The source is a test of our own"
	must.Have(c.Step(t.Context(), revoke))
}
