package service_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

const (
	limitedPlan = servicetest.Plan + "limits: {users_failing: 2%, peak: 20%, after: 72h}\n"
	// The clinic has 4% of the users. It lacks K2 from the switch on day 60, and has it only from day 81.
	lateClinic = `groups:
  - {name: isp, count: 24, users: 4}
  - {name: clinic, count: 1, users: 4, updates: manual, observed_at: 5d, installs: [{at: 81d, anchors: [K1, K2]}]}
`
)

// realRollover returns a cluster whose record "real" has saved some of its steps, on their planned dates.
func realRollover(t *testing.T, resolvers string, steps int) *servicetest.Cluster {
	t.Helper()
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(limitedPlan), Population: text(resolvers), Actual: true,
	}))
	for i, step := range []string{"publish", "switch"}[:steps] {
		must.Have(c.Step(t.Context(), performed(step, 10+50*i)))
	}
	c.Compute(t, "real")
	return c
}

func performed(step string, day int) service.StepRequest {
	return service.StepRequest{Run: "real", Step: step, Note: "done", PerformedAt: planDay(day)}
}

// edited replaces some text, given as "old|new". An empty edit changes nothing.
func edited(original, edit string) service.Document {
	old, replacement, _ := strings.Cut(edit, "|")
	return text(strings.Replace(original, old, replacement, 1))
}

func shownChanges(r report.Report) string {
	var changes []string
	for _, amendment := range r.Amendments {
		changes = append(changes, amendment.Changes...)
	}
	return strings.Join(changes, "; ")
}

func TestAGoForWantOfUsersOpensNoGate(t *testing.T) {
	c := realRollover(t, "groups: [{name: stuck, count: 5, users: 0, updates: manual}]", 2)
	said := must.Have(c.Run(t.Context(), "real")).Assumptions
	if len(said) != 1 || !strings.Contains(said[0], "users") {
		t.Errorf("the assumptions are %q", said)
	}
	if err := revokeWithoutReason(t, c); err == nil || !strings.Contains(err.Error(), "undecided") {
		t.Errorf("got %v", err)
	}
}

func revokeWithoutReason(t *testing.T, c *servicetest.Cluster) error {
	t.Helper()
	step := performed("revoke", 80)
	step.Approval = c.Compute(t, "real").Approval
	_, err := c.Step(t.Context(), step)
	return err
}

func TestDroppingThoseInDoubtOpensNoGate(t *testing.T) {
	const sound = "groups:\n  - {name: isp, count: 24, users: 4}\n"
	const clinic = sound + "  - {name: clinic, count: 1, users: 4, "
	const promised = clinic + "updates: manual}\nmends: [{owners: [clinic], from: 30d, add_keys: [K2]}]"
	const observed = clinic + "updates: manual, anchors: [K1, K2], observed_at: 40d}"
	for _, c := range []struct {
		before, after string
		want          fault.Kind
	}{
		{before: promised, after: sound, want: fault.Refused},
		{before: clinic + "assumed: [updates]}", after: sound, want: fault.Refused},
		{before: promised, after: observed + "\nmends: [{owners: [clinic], from: 30d, add_keys: [K2]}]"},
	} {
		cluster := realRollover(t, c.before, 2)
		must.Have(cluster.Amend(t.Context(), service.AmendRequest{Run: "real", Population: text(c.after)}))
		if err := revokeWithoutReason(t, cluster); fault.KindOf(err) != c.want {
			t.Errorf("from %s\nto %s\ngot %v", c.before, c.after, err)
		}
	}
}

func TestOnlyDatesAndNewerObservationsMayTurnAPhaseUnmarked(t *testing.T) {
	testsize.Long(t)
	const seen = "observed_at: 5d|anchors: [K1, K2], observed_at: "
	const kept = ", seen_before: [{at: 5d}]"
	const later = "60d, sign: [K2]}\n  - {id: revoke, at: 80d|85d, sign: [K2]}\n  - {id: revoke, at: 99d"
	for _, c := range []struct{ name, plan, resolvers, shown string }{
		{"later dates", later, "", ""},
		{"a newer observation", "", seen + "9d" + kept, ""},
		{"both", later, seen + "9d" + kept, ""},
		{"one that erases the first", "", seen + "9d", "changed the anchors, observed_at of 1 resolver"},
		{"an observation of the same date", "", seen + "5d", "changed the anchors of 1 resolver"},
		{"an older observation", "", seen + "4d", "changed the anchors, observed_at of 1 resolver"},
		{"an observation that also says more", "", seen + "9d, repair_after: 1h", "repair_after of 1 resolver"},
		{"later dates, and a newcomer", later, "count: 24|count: 25", ""},
		{"padding", "", "groups:|groups:\n  - {name: giant, count: 1, users: 900}",
			"added 1 resolver; raised the users from 100 to 1,000"},
		{"more users for the sound", "", "24, users: 4|24, users: 40", "changed the users of 24 resolvers"},
		{"a hopeful install", "", "at: 81d|at: 30d", "changed the installs of 1 resolver"},
		{"another id", "", "clinic, count: 1, users: 4, updates: manual|hospice, count: 1, users: 4",
			"(the largest is clinic-1)"},
		{"a higher limit", "users_failing: 2%|users_failing: 4%", "", "raised the limit users_failing from 2% to 4%"},
		{"a switch that does nothing", "[K2]}\n  - {id: revoke, at: 80d|[K1, K2]}\n  - {id: revoke, at: 90d", "",
			"changed what switch does"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			cluster := realRollover(t, lateClinic, 1)
			if before := must.Have(cluster.Report(t.Context(), "real")); before.Forecast[0].Decision != report.NoGo {
				t.Fatalf("at first the switch is %s", before.Forecast[0].Decision)
			}
			must.Have(cluster.Amend(t.Context(), service.AmendRequest{
				Run: "real", Plan: edited(limitedPlan, c.plan), Population: edited(lateClinic, c.resolvers),
			}))
			run := cluster.Compute(t, "real")
			after := must.Have(cluster.Report(t.Context(), "real"))
			shown, marked := shownChanges(after), c.shown != ""
			if after.Decision != report.Go {
				t.Fatal(after.Reason)
			}
			turned := strings.Contains(shown, "turned switch from no-go into a go")
			if !strings.Contains(shown, c.shown) || turned != marked {
				t.Errorf("the report shows %q", shown)
			}
			must.Have(cluster.Step(t.Context(), performed("switch", int(run.Phases[2].From.Sub(planDay(0)).Hours()/24))))
			run = cluster.Compute(t, "real")
			if (objections(t, cluster, run) != "") != marked {
				t.Errorf("the gate says %q", objections(t, cluster, run))
			}
		})
	}
}

func TestALoosenedLimitIsShownWhateverComesOfIt(t *testing.T) {
	for edit, want := range map[string]string{
		"peak: 20%|peak: 30%":                      "raised the limit peak from 20% to 30%",
		"after: 72h|after: 4d":                     "raised the limit after from 3d to 4d",
		"after: 72h|after: 72h, for: 1h":           "raised the limit for from 0s to 1h",
		"after: 72h|after: 72h, except: [offline]": "changed the limits not to count offline",
		"end: 120d|end: 110d":                      "brought the end forward from 2027-07-30 to 2027-07-20",
		"peak: 20%|peak: 10%":                      "",
	} {
		c := realRollover(t, lateClinic, 0)
		must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Plan: edited(limitedPlan, edit)}))
		if got := shownChanges(must.Have(c.Report(t.Context(), "real"))); got != want {
			t.Errorf("%s is shown as %q", edit, got)
		}
	}
}

func TestNewcomersDoNotHideThoseWhoLeave(t *testing.T) {
	c := realRollover(t, lateClinic, 0)
	swapped := edited(lateClinic, "isp, count: 24|isp, count: 21, users: 4}\n  - {name: new, count: 50")
	_, err := c.Amend(t.Context(), service.AmendRequest{Run: "real", Population: swapped})
	wantKind(t, err, fault.Refused, "would leave 22 of 25 resolvers, and 88 of 100 users")
}

func TestNewcomersDoNotHideTheUsersThatOthersLose(t *testing.T) {
	const header = "id,users\n"
	for update, want := range map[string]string{
		"bank,0\nnew,2000":    "would leave 2 of 2 resolvers, and 8,000 of 10,000 users",
		"bank,100\nnew,950":   "would leave 2 of 2 resolvers, and 8,100 of 10,000 users",
		"bank,1500\nnew,2000": "dropped 500 of 10,000 users",
		"bank,0\nisp,10000":   "",
		"bank,2500\nnew,2000": "",
	} {
		c := servicetest.New()
		must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(limitedPlan), Population: inventory(header + "isp,8000\nbank,2000"), Actual: true,
		}))
		_, err := c.Amend(t.Context(), service.AmendRequest{Run: "real", Update: inventory(header + update)})
		got := shownChanges(must.Have(c.Report(t.Context(), "real")))
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("%q gives %q, want %q", update, got, want)
		}
	}
}

func TestAPromiseNeedsAReasonUntilItIsSeenKept(t *testing.T) {
	const mend = "mends: [{owners: [clinic], installs: [{at: 30d, anchors: [K1, K2]}]}]\n"
	c := realRollover(t, lateClinic+mend, 2)
	revoke := func() (journal.Run, error) {
		request := performed("revoke", 80)
		request.Approval = must.Have(c.Run(t.Context(), "real")).Approval
		return c.Step(t.Context(), request)
	}
	r := must.Have(c.Report(t.Context(), "real"))
	if r.Decision != report.Go || !strings.Contains(r.Reason, "rests on promises") {
		t.Errorf("the run is %s: %s", r.Decision, r.Reason)
	}
	_, err := revoke()
	wantKind(t, err, fault.Refused, "the go rests on promises")

	backdated := edited(lateClinic+mend, "at: 30d|at: 59d")
	_, err = c.Amend(t.Context(), service.AmendRequest{Run: "real", Population: backdated})
	wantKind(t, err, fault.BadInput, "before 2027-05-31, which has passed")

	kept := edited(lateClinic+mend, "observed_at: 5d|anchors: [K1, K2], observed_at: 40d")
	must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Population: kept}))
	c.Compute(t, "real")
	if run, err := revoke(); err != nil || run.Promised {
		t.Errorf("once the promise is seen kept, revoke gives %v (promised: %t)", err, run.Promised)
	}
}

func TestAnAssumptionCannotJustBeDeleted(t *testing.T) {
	const seen = "groups: [{name: seen, count: 7, assumed: [updates]}]"
	for answer, want := range map[string]string{
		"tcp: true":          "deleted what was assumed of 7 resolvers, without an answer",
		"updates: automatic": "",
		"observed_at: 3d":    "",
	} {
		c := realRollover(t, seen, 2)
		request := service.AmendRequest{Run: "real", Population: edited(seen, "assumed: [updates]|"+answer)}
		must.Have(c.Amend(t.Context(), request))
		needs := objections(t, c, c.Compute(t, "real"))
		shown := shownChanges(must.Have(c.Report(t.Context(), "real")))
		if !strings.HasPrefix(shown, want) || strings.Contains(needs, "deleted an assumption") != (want != "") {
			t.Errorf("with %s, the report shows %q and the gate says %q", answer, shown, needs)
		}
	}
}

func TestTheGateNamesEveryCause(t *testing.T) {
	const mend = "mends: [{owners: [seen], installs: [{at: 30d, anchors: [K1, K2]}]}]"
	c := realRollover(t, "groups: [{name: seen, count: 7, assumed: [upstream]}]\n"+mend, 2)
	needs := objections(t, c, must.Have(c.Run(t.Context(), "real")))
	if !strings.Contains(needs, "promises") || !strings.Contains(needs, "assumed") {
		t.Errorf("the gate says %q", needs)
	}
}

func TestAssumptionsStandBesideTheDecision(t *testing.T) {
	const guessed = "the go rests on what was assumed for want of input"
	for assumed, gate := range map[string]string{"users": "", "upstream": guessed} {
		c := realRollover(t, "groups: [{name: seen, count: 7, assumed: ["+assumed+"]}]", 2)
		r := must.Have(c.Report(t.Context(), "real"))
		r.Overdue = nil // That depends on today's date.
		caveats := r.Caveats()
		needs := objections(t, c, must.Have(c.Run(t.Context(), "real")))
		if len(caveats) != 1 || !strings.Contains(caveats[0], "7 resolvers") || needs != gate {
			t.Errorf("with %s assumed, the caveats are %q and the gate says %q", assumed, caveats, needs)
		}
	}
}
