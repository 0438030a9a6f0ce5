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

// underModel4 returns what a release of that model would have registered for a run.
func underModel4(r journal.Run) journal.Register {
	outline := journal.Outline{Inputs: r.Inputs, Resolvers: r.Resolvers, Users: r.Users, Phases: r.Phases}
	outline.Model, outline.Effort = "4", journal.Effort{}
	return journal.Register{Outline: outline}
}

func TestANewerLimitLocksNoStoredRecord(t *testing.T) {
	const restless = "groups: [{name: boxes, count: 2, restarts: [{every: 1m}]}]"
	c, ctx := servicetest.New(), t.Context()
	short := request("short", servicetest.Plan, "baseline")
	short.Population = text(restless)
	long := request("long", servicetest.Plan, "baseline")
	long.Plan = edited(servicetest.Plan, "120d|200d")
	old := underModel4(must.Have(c.Rehearse(ctx, short)))
	old.Plan, old.Actual = must.Have(c.Rehearse(ctx, long)).Plan, true
	must.Have(c.Store.Write(ctx, journal.Command{Run: "old", Register: &old}))

	amendment := service.AmendRequest{Run: "old", NewModel: true, Reason: "an upgrade"}
	_, err := c.Amend(ctx, amendment)
	wantKind(t, err, fault.BadInput, "lengthen the shortest gap")
	amendment.Population = edited(restless, "1m|1h")
	if _, err := c.Amend(ctx, amendment); err != nil {
		t.Error(err)
	}
}

func TestAnOldBranchHasABudgetOnlyIfItsRootHas(t *testing.T) {
	for _, actual := range []bool{true, false} {
		c, ctx := servicetest.New(), t.Context()
		old := underModel4(must.Have(c.Rehearse(ctx, request("r", servicetest.Plan, "baseline"))))
		root := old
		root.Actual = actual
		must.Have(c.Store.Write(ctx, journal.Command{Run: "root", Register: &root}))
		branch := journal.Branch{Register: old, Parent: "root", ParentInputs: old.Inputs}
		must.Have(c.Store.Write(ctx, journal.Command{Run: "branch", Branch: &branch}))

		twig := must.Have(c.Branch(ctx, service.BranchRequest{Run: "branch", At: "publish", Name: "twig"}))
		carried := must.Have(c.Amend(ctx, service.AmendRequest{Run: "branch", NewModel: true}))
		if twig.NoBudget != actual || carried.NoBudget != actual {
			t.Errorf("real: %v, but a new branch has %+v and the old one %+v", actual, twig.Effort, carried.Effort)
		}
	}
}

func TestOnlyALaterModelEndsAnAlarm(t *testing.T) {
	for name, test := range map[string]struct{ onTwin, earlier bool }{
		"this model": {}, "an earlier model": {earlier: true}, "another seed": {onTwin: true, earlier: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := servicetest.New(), t.Context()
			seeds := request("r", servicetest.Plan, "baseline")
			seeds.Seed, seeds.Seeds = 0, []uint64{1, 2}
			r := must.Have(c.Rehearse(ctx, seeds))
			old := underModel4(r)
			old.Actual, old.Seeds = true, r.Seeds
			if !test.earlier {
				old.Model = r.Model
			}
			stopped := must.Have(c.Store.Write(ctx, journal.Command{Run: "real", Register: &old})).Seeds[0].Run
			if !test.onTwin {
				stopped = "real"
			}
			epoch := must.Have(c.Store.Claim(ctx, journal.Claim{Run: stopped, Coordinator: "one"})).Epoch
			must.Have(c.Store.Alarm(ctx, journal.Alarm{Run: stopped, Epoch: epoch, Reason: "a miscount"}))

			r, err := c.Amend(ctx, service.AmendRequest{Run: "real", NewModel: true})
			if !test.earlier {
				wantKind(t, err, fault.Refused, "a miscount")
				return
			}
			c.Compute(t, must.Have(r, err).Seeds[0].Run)
			if r := c.Compute(t, "real"); r.Stopped() != nil || r.Computing() {
				t.Errorf("it does not go on: %v", r.Stopped())
			}
			isAlarm := func(e journal.Entry) bool { return e.Kind == journal.KindAlarm }
			if history := must.Have(c.Journal(ctx, "real")); !slices.ContainsFunc(history.Entries, isAlarm) {
				t.Error("the alarm has left the history")
			}
		})
	}
}

func TestAnOldBranchOfUnknownDescentHasNoBudget(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	old := underModel4(must.Have(c.Rehearse(ctx, request("r", servicetest.Plan, "baseline"))))
	must.Have(c.Store.Write(ctx, journal.Command{Run: "parent", Register: &old}))
	branch := journal.Branch{Register: old, Parent: "parent", ParentInputs: old.Inputs}
	must.Have(c.Store.Write(ctx, journal.Command{Run: "branch", Branch: &branch}))
	must.Have(c.Delete(ctx, service.RunRequest{Run: "parent"}))
	if !must.Have(c.Amend(ctx, service.AmendRequest{Run: "branch", NewModel: true})).NoBudget {
		t.Error("it has one")
	}
}

func TestNoRequestCallsANewKeyOther(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	renamed := text(strings.ReplaceAll(servicetest.Plan, "K2", "Other"))
	first := request("r", servicetest.Plan, "baseline")
	must.Have(c.Rehearse(ctx, first))
	_, err := c.Amend(ctx, service.AmendRequest{Run: "r", Plan: renamed})
	wantKind(t, err, fault.BadInput, "a key that the plan lacks")
	first.Run, first.Plan = "second", renamed
	_, err = c.Rehearse(ctx, first)
	wantKind(t, err, fault.BadInput, "a key that the plan lacks")
}
