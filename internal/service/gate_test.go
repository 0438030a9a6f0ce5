package service_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// The clinic has 4% of the users, and the new key.
const soundClinic = `groups:
  - {name: isp, count: 24, users: 4}
  - {name: clinic, count: 1, users: 4, updates: manual, observed_at: 5d, anchors: [K1, K2]}
`

func amendResolvers(t *testing.T, c *servicetest.Cluster, resolvers service.Document) {
	t.Helper()
	must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Population: resolvers}))
	c.Compute(t, "real")
}

func TestAnIrreversibleActionLeavesThePlanOnlyWithAReason(t *testing.T) {
	c := realRollover(t, lateClinic, 2)
	renamed := service.AmendRequest{Run: "real", Plan: edited(limitedPlan, "id: revoke|id: retire")}
	must.Have(c.Amend(t.Context(), renamed))

	request := service.AmendRequest{Run: "real", Plan: edited(limitedPlan, "revoke: [K1]|remove: [K1]")}
	_, err := c.Amend(t.Context(), request)
	wantKind(t, err, fault.Refused, "no longer revoke K1")
	request.Reason = "the key is lost"
	must.Have(c.Amend(t.Context(), request))
	if shown := shownChanges(must.Have(c.Report(t.Context(), "real"))); !strings.Contains(shown, "not to revoke K1") {
		t.Errorf("the report shows %q", shown)
	}
}

func TestEvidenceFromAfterAStepIsNoEvidenceForIt(t *testing.T) {
	for date, want := range map[string]fault.Kind{"79d": "", "81d": fault.Refused} {
		const automatic = "groups: [{name: isp, count: 24, learned: [K1, K2], observed_at: 50d}]"
		c := realRollover(t, automatic, 2)
		amendResolvers(t, c, edited(automatic, "50d|"+date+", seen_before: [{at: 50d, learned: [K1, K2]}]"))
		err := revokeWithoutReason(t, c)
		if fault.KindOf(err) != want || err != nil && !strings.Contains(err.Error(), "evidence") {
			t.Errorf("observed on %s: got %v", date, err)
		}
	}
}

func TestAnInstallThatIsStillToComeIsAPromise(t *testing.T) {
	// The plan ends on day 120, but that can be put off.
	for date, promised := range map[string]bool{"50d": false, "70d": true, "130d": true} {
		c := realRollover(t, soundClinic, 2)
		amendResolvers(t, c, edited(soundClinic, "manual|manual, installs: [{at: "+date+", anchors: [K2]}]"))
		shown, err := shownChanges(must.Have(c.Report(t.Context(), "real"))), revokeWithoutReason(t, c)
		if strings.Contains(shown, "promised installs") != promised ||
			strings.Contains(err.Error(), "rests on promises") != promised {
			t.Errorf("an install on %s: the report shows %q, and the step gives %v", date, shown, err)
		}
	}
}

func TestAddedUsersAreMarkedOnceAGoNeedsThem(t *testing.T) {
	const badNews = "5d, anchors: [K1, K2]|65d, anchors: [K1]"
	for _, c := range []struct {
		name, users, news string
		marked            bool
	}{
		{"no bad news", "4", "", false},
		{"bad news that the old population could not bear", "4", badNews, true},
		{"bad news that it could", "1", badNews, false},
	} {
		before := strings.Replace(soundClinic, "count: 1, users: 4", "count: 1, users: "+c.users, 1)
		padded := before + "  - {name: giant, count: 1, users: 900}\n"
		cluster := realRollover(t, before, 2)
		amendResolvers(t, cluster, text(padded))
		amendResolvers(t, cluster, edited(padded, c.news))
		shown, err := shownChanges(must.Have(cluster.Report(t.Context(), "real"))), revokeWithoutReason(t, cluster)
		if strings.Contains(shown, "added users without whom") != c.marked || (err != nil) != c.marked {
			t.Errorf("%s: the report shows %q, and the step gives %v", c.name, shown, err)
		}
	}
}

func TestAddedUsersAreMarkedOnceTheyCoverADoubtInAGrace(t *testing.T) {
	const before = "groups:\n- {name: isp, count: 7, users: 10}\n- {name: bank, count: 1, users: 30}\n"
	const doubt = "users: 30|users: 30, updates: opaque, candidates: [{updates: manual, repair_after: 2h}, {}]"
	padded, c := before+"- {name: giant, count: 1, users: 900}\n", realRollover(t, before, 2)
	amendResolvers(t, c, text(padded))
	amendResolvers(t, c, edited(padded, doubt))
	wantKind(t, revokeWithoutReason(t, c), fault.Refused, "switch may be a go only because amendments added 900 users")
}

// Seed 2 draws two automatic resolvers, and seed 3 does not.
const lucky = "groups: [{name: all, count: 2, " +
	"updates: {mix: [{share: 70%, value: automatic}, {share: 30%, value: manual}]}}]"

func TestARealRolloverNeedsAGoOnEverySeed(t *testing.T) {
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(limitedPlan), Population: text(lucky), Actual: true, Seeds: []uint64{2, 3},
	}))
	must.Have(c.Step(t.Context(), performed("publish", 10)))
	must.Have(c.Step(t.Context(), performed("switch", 60)))
	c.Compute(t, "real")
	insisting := performed("revoke", 80)
	insisting.Reason = "no flag overrides a missing report"
	_, err := c.Step(t.Context(), insisting)
	wantKind(t, err, fault.Refused, "not complete")

	must.Have(c.Cancel(t.Context(), service.RunRequest{Run: "real"}))
	wantKind(t, must.Have(c.Run(t.Context(), "real")).Stopped(), fault.Refused, "cancelled")
	must.Have(c.Step(t.Context(), performed("switch", 60)))
	c.Compute(t, "real-seed-3")
	wantKind(t, revokeWithoutReason(t, c), fault.Refused, "no-go with seed 3")

	// An amendment reaches every seed, and what it turns on any of them is marked.
	amendResolvers(t, c, text("groups: [{name: all, count: 2}]"))
	if must.Have(c.Run(t.Context(), "real")).Complete() {
		t.Error("the other seed's old reports still count")
	}
	c.Compute(t, "real-seed-3")
	wantKind(t, revokeWithoutReason(t, c), fault.Refused, "an amendment turned switch")
}

func TestNoObsoleteDecisionIsLeftUnmarked(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	must.Have(c.Rehearse(ctx, service.RehearseRequest{
		Run: "real", Plan: text(limitedPlan), Population: text(soundClinic), Actual: true, Seeds: []uint64{2, 3},
	}))
	c.Compute(t, "real")
	c.Compute(t, "real-seed-3")
	must.Have(c.Step(ctx, performed("publish", 10)))
	for _, users := range []string{"5", "6"} {
		must.Have(c.Amend(ctx, service.AmendRequest{Run: "real", Population: edited(soundClinic, "users: 4|users: "+users)}))
	}
	history := must.Have(c.Journal(ctx, "real"))
	by, amendment := history.SupersededBy(), history.Entries[len(history.Entries)-2]
	for _, entry := range history.Entries {
		if entry.Seal != nil && by[entry.Seq] != amendment.Seq {
			t.Errorf("the %s entry of %s is superseded by %d", entry.Kind, entry.Step, by[entry.Seq])
		}
	}
}

func TestASeedsEntryStandsWhileItsPhasesDo(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	longer := strings.NewReplacer("end: 120d", "end: 130d", "[K1]}\nlimits", "[K1]}\n  - {id: look, at: 120d}\nlimits")
	must.Have(c.Rehearse(ctx, service.RehearseRequest{
		Run: "real", Plan: text(longer.Replace(limitedPlan)), Population: text(soundClinic), Actual: true,
		Seeds: []uint64{2, 3},
	}))
	c.Compute(t, "real")
	c.Compute(t, "real-seed-3")
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "real", Plan: text(limitedPlan)}))
	history := must.Have(c.Journal(ctx, "real"))
	inForce := func(e journal.Entry) bool { return e.Kind == journal.KindSeed && history.SupersededBy()[e.Seq] == 0 }
	if !slices.ContainsFunc(history.Entries, inForce) {
		t.Error("no entry is in force for the other seed")
	}
}

func TestQuickAmendmentsOfARehearsalHideNoTurn(t *testing.T) {
	for name, harmless := range map[string]service.AmendRequest{
		"exempt": {Plan: edited(limitedPlan, "at: 80d|at: 81d")},
		"other":  {Population: edited(servicetest.Population, "isp|carrier")},
	} {
		c := servicetest.New()
		must.Have(c.Rehearse(t.Context(), request("r", limitedPlan, "switch")))
		c.Compute(t, "r")
		harmless.Run = "r"
		must.Have(c.Amend(t.Context(), harmless))
		decisive := service.AmendRequest{Run: "r", Population: edited(servicetest.Population, "manual|automatic")}
		must.Have(c.Amend(t.Context(), decisive))
		shown := c.Compute(t, "r").Amendments
		for i, a := range shown {
			changes, last := strings.Join(a.Changes, "; "), i == len(shown)-1
			if strings.Contains(changes, "updates") != last || strings.Contains(changes, "; turned switch") != last {
				t.Errorf("%s: amendment %d shows %q", name, i, changes)
			}
		}
		if len(shown) == 0 {
			t.Errorf("%s: no amendment is shown", name)
		}
	}
}

func TestASeedAndItsBranchesShowTheRunsAmendments(t *testing.T) {
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(limitedPlan), Population: text(lucky), Actual: true, Seeds: []uint64{2, 3},
	}))
	c.Compute(t, "real")
	c.Compute(t, "real-seed-3")
	amendResolvers(t, c, text("groups: [{name: all, count: 2}]"))
	branch := func(name string) {
		must.Have(c.Branch(t.Context(),
			service.BranchRequest{Run: "real-seed-3", At: "publish", Name: name, Rehearse: true}))
		c.Compute(t, name)
	}
	branch("before-the-turn")
	c.Compute(t, "real-seed-3")
	branch("after-it")
	for _, name := range []string{"real-seed-3", "before-the-turn", "after-it"} {
		if shown := shownChanges(must.Have(c.Report(t.Context(), name))); !strings.Contains(shown, "turned switch") {
			t.Errorf("%s shows %q", name, shown)
		}
	}
}

func TestARehearsalTakesNoDateThatItWouldNotUse(t *testing.T) {
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), request("real", limitedPlan, "baseline")))
	_, err := c.Step(t.Context(), performed("publish", 50))
	wantKind(t, err, fault.BadInput, "keeps its planned date, 2027-04-11")
	must.Have(c.Step(t.Context(), performed("publish", 10)))
}
