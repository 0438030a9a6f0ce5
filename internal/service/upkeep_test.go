package service_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// In each case the forecast is no go, since the bank was last seen without K2, until one amendment brings better news.
func TestAMixedAmendmentIsJudgedByItsParts(t *testing.T) {
	const columns = "id,users,assumed,anchors,observed_at\n"
	const sound = "bank,30,volume,K1 K2,50d\n"
	for _, c := range []struct{ name, plan, rows, want string }{
		{"another assumed count", "", "bank,10,volume,K1 K2,50d\nisp,990,volume,,\n", ""},
		{"far more assumed users", "", sound + "isp,5000,volume,,\n", ""},
		{"a newcomer", "", sound + "new,5000,,,\n", ""},
		{"a later end", "end: 120d|end: 150d", sound, ""},
		{"a stricter limit", "users_failing: 2%|users_failing: 1%", sound, ""},
		{"a newcomer that the go needs", "", "isp,,,K1 K2,50d\nnew,5000,,,\n", "amendments added 5,000 users"},
		{"such a one from a capture", "", "isp,,,K1 K2,50d\nnew,5000,volume,,\n", "amendments added 5,000 users"},
		{"a larger total for the same capture", "", "isp,5000,volume,,\n", "amendments added 4,030 users"},
		{"a stated count that it needs", "at: 80d|at: 81d", "bank,10,,,\nisp,990,,,\n", "amendments took 20 users"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			cluster := servicetest.New()
			must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
				Run: "real", Plan: text(limitedPlan), Actual: true, Population: inventory(
					"id,users,assumed,updates,observed_at\nbank,30,volume,manual,5d\nisp,970,volume,,\n"),
			}))
			must.Have(cluster.Step(t.Context(), performed("publish", 10)))
			if was := cluster.Compute(t, "real").DecisionOf(2); was != report.NoGo {
				t.Fatalf("at first the switch is %s", was)
			}
			must.Have(cluster.Amend(t.Context(), service.AmendRequest{
				Run: "real", Plan: edited(limitedPlan, c.plan), Update: inventory(columns + c.rows),
			}))
			cluster.Compute(t, "real")
			must.Have(cluster.Step(t.Context(), performed("switch", 60)))
			got := objections(t, cluster, cluster.Compute(t, "real"))
			if !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestANewcomerThatIsSentWhileReportsAreAwaitedTurnsNothing(t *testing.T) {
	c := switched(t, inventory("id,users\nisp,1000"))
	for i := range 2 {
		must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Update: inventory(fmt.Sprintf("id,users\nn%d,5", i))}))
	}
	if err := revokeWithoutReason(t, c); err != nil {
		t.Error(err)
	}
}

func TestAStolenKeyIsHeldToEveryEnd(t *testing.T) {
	stolen := strings.NewReplacer("sign: [K2]", "sign: [K2], compromise: [K1]", "120d", "150d", "revoke: [K1]}",
		"revoke: [K1]}\n  - {id: remove, at: 135d, remove: [K1]}\n  - {id: destroy, at: 145d, destroy: [K1]}").Replace(limitedPlan)
	for keys, want := range map[string]string{"K2": "", "K1 K2": "put off the end"} {
		c := servicetest.New()
		must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: text(stolen), Actual: true,
			Population: inventory("id,users,software,installs\nisp,900,unbound,\n" +
				"bank,100,dnsmasq,at 20d anchors K1 K2; at 100d anchors K2; at 200d anchors K2"),
		}))
		for i, day := range []int{10, 60, 80, 135} {
			run := c.Compute(t, "real")
			step := performed(run.Phases[i+1].Step, day)
			step.Approval = run.Approval
			must.Have(c.Step(t.Context(), step))
		}
		for _, request := range []service.AmendRequest{
			{Run: "real", Plan: edited(stolen, "end: 150d|end: 400d")},
			{Run: "real", Update: inventory("id,anchors,observed_at\nbank," + keys + ",140d")},
		} {
			c.Compute(t, "real")
			must.Have(c.Amend(t.Context(), request))
		}
		c.Compute(t, "real")
		shown := must.Have(c.Report(t.Context(), "real"))
		got := fmt.Sprint([]string(shown.Objections))
		if !strings.Contains(got, want) || (got == "[]") != (want == "") ||
			strings.Contains(shownChanges(shown), "put off an end") != (want != "") {
			t.Errorf("with %s: %s, and the report shows %q", keys, got, shownChanges(shown))
		}
	}
}

func TestAReasonAnswersForAddedUsersOnlyIfTheGoNeededThem(t *testing.T) {
	destroying := strings.Replace(limitedPlan, "revoke: [K1]}",
		"revoke: [K1]}\n  - {id: destroy, at: 170d, remove: [K1], destroy: [K1]}", 1)
	for _, newsFirst := range []bool{true, false} {
		c := switched(t, inventory("id,users\nisp,970\nbank,30"))
		amend := func(request service.AmendRequest) {
			request.Run = "real"
			must.Have(c.Amend(t.Context(), request))
			c.Compute(t, "real")
		}
		news := service.AmendRequest{Update: inventory("id,learned,observed_at\nbank,K1,70d")}
		amend(service.AmendRequest{Plan: edited(destroying, "120d|200d"), Update: inventory("id,users\nnew,9000")})
		if newsFirst {
			amend(news)
		}
		step := performed("revoke", 80)
		step.Approval, step.Reason = c.Compute(t, "real").Approval, "agreed"
		must.Have(c.Step(t.Context(), step))
		amend(news)
		shown := must.Have(c.Report(t.Context(), "real"))
		if (len(shown.Objections) == 0) != newsFirst || !strings.Contains(shownChanges(shown), "added users without whom") {
			t.Errorf("with the news first %t: %q, and the report shows %q", newsFirst, shown.Objections, shownChanges(shown))
		}
	}
}

func TestAPromiseThatWasSeenKeptEarlyIsKept(t *testing.T) {
	const promise = "}\nmends: [{owners: [bank], from: 55d, add_keys: [K2]}]"
	for bank, promised := range map[string]bool{
		"updates: manual, observed_at: 40d, anchors: [K1, K2]":                                       false,
		"updates: manual, observed_at: 40d, anchors: [K1]":                                           true,
		"updates: manual, anchors: [K1, K2]":                                                         true,
		"updates: manual, observed_at: 40d, anchors: [K1, K2], installs: [{at: 45d, anchors: [K1]}]": true,
		"observed_at: 50d, learned: [K1, K2]":                                                        false,
		"observed_at: 50d, learned: [K1, K2], state: lost":                                           true,
	} {
		c := realRollover(t, "groups:\n- {name: bank, count: 1, "+bank+promise, 0)
		if run := c.Compute(t, "real"); run.Promised != promised {
			t.Errorf("with %s, the run rests on a promise: %t", bank, run.Promised)
		}
	}
}

func TestAPromiseOfNobodysOwnerIsRefused(t *testing.T) {
	const groups = "groups: [{name: isp, count: 2}, {name: hosts, count: 2, owner: Bänk}]\n"
	for owners, want := range map[string]fault.Kind{
		"Bänk": "", "Ba\u0308nk, isp": "", "bänk": fault.BadInput, "isp, hosts": fault.BadInput,
	} {
		_, err := realRollover(t, groups, 1).Amend(t.Context(), service.AmendRequest{
			Run: "real", Population: text(groups + "mends: [{owners: [" + owners + "], from: 30d, add_keys: [K2]}]"),
		})
		if fault.KindOf(err) != want {
			t.Errorf("for %s: %v", owners, err)
		}
	}
}

func TestNoReportCoversTheTimeThatAnEarlierEndCutOff(t *testing.T) {
	c := switched(t, inventory("id,users\nisp,1000"))
	for i, request := range []service.AmendRequest{
		{Run: "real", Plan: edited(limitedPlan, "120d|110d")},
		{Run: "real", Update: inventory("id,users,offline\nbank,1000,at 112d for 5d")},
	} {
		must.Have(c.Amend(t.Context(), request))
		if got := objections(t, c, c.Compute(t, "real")); strings.Contains(got, "brought its end forward") != (i == 1) {
			t.Errorf("after amendment %d: %s", i+1, got)
		}
	}
}

// The bank validates either way, and only one of its candidates keeps the stolen key.
func TestLostUsersCountIfTheyMayBeExposed(t *testing.T) {
	const groups = "groups: [{name: isp, count: 1, users: 1000}, {name: bank, count: 1, users: %d, anchors: [K1, K2], " +
		"updates: opaque, candidates: [{updates: automatic}, {updates: manual}]}]"
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: edited(limitedPlan, "sign: [K2]|sign: [K2], compromise: [K1]"), Actual: true,
		Population: text(fmt.Sprintf(groups, 100)),
	}))
	must.Have(c.Step(t.Context(), performed("publish", 10)))
	must.Have(c.Step(t.Context(), performed("switch", 60)))
	amendResolvers(t, c, text(fmt.Sprintf(groups, 10)))
	if got := objections(t, c, c.Compute(t, "real")); !strings.Contains(got, "90 users from resolvers that may trust") {
		t.Errorf("got %q", got)
	}
}

func TestAStatedCountOutlastsThoseFromCaptures(t *testing.T) {
	c := switched(t, inventory("id,users\nisp,950\nbank,50"))
	for _, rows := range []string{"bank,60,volume,K1 K2,62d", "bank,5,volume,K1 K2,64d", "bank,,,K1,70d"} {
		update := inventory("id,users,assumed,learned,observed_at\n" + rows)
		must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Update: update}))
	}
	if got := objections(t, c, c.Compute(t, "real")); !strings.Contains(got, "amendments took 45 users") {
		t.Errorf("got %q", got)
	}
}
