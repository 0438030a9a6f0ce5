package service_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// A guarded record stands before its revocation, which needs one approval.
type guarded struct {
	*servicetest.Cluster
	t *testing.T
}

func newGuarded(t *testing.T, plan, hosts string) guarded {
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(plan), Population: inventory(hosts), Actual: true, Approvals: 1,
	}))
	must.Have(c.Step(t.Context(), performed("publish", 10)))
	must.Have(c.Step(t.Context(), performed("switch", 60)))
	return guarded{c, t}
}

func (g guarded) run() journal.Run { return g.Compute(g.t, "real") }

func (g guarded) objections() string { return objections(g.t, g, g.run()) }

func (g guarded) amend(request service.AmendRequest) journal.Run {
	request.Run = g.run().Name
	must.Have(g.Amend(g.t.Context(), request))
	return g.run()
}

func (g guarded) update(rows string) journal.Run {
	return g.amend(service.AmendRequest{Update: inventory(rows)})
}

func (g guarded) approve(seal, reason string) error {
	request := service.ApproveRequest{Run: "real", Step: "revoke", Seal: seal, Reason: reason}
	_, err := g.Approve(service.WithActor(g.t.Context(), "colleague"), request)
	return err
}

func (g guarded) try(day int, seal, reason string) error {
	step := performed("revoke", day)
	step.Approval, step.Reason = seal, reason
	return computing(g.t, g.Cluster, func() error {
		_, err := g.TryStep(g.t.Context(), step)
		return err
	})
}

func TestAnAmendmentThatChangesNoReportChangesTheSeal(t *testing.T) {
	g := newGuarded(t, limitedPlan, "id,users\nisp,1000\nbank,300\n")
	const promise = "id,installs\nbank,at 200d anchors K2\n"
	first, promised := g.run().Approval, g.update(promise).Approval
	back := g.amend(service.AmendRequest{Retract: inventory(promise), Reason: "a slip"}).Approval
	if first == promised || back == promised || back == first {
		t.Errorf("the seals are %s, %s and %s", first, promised, back)
	}
}

func TestTheReportAndAnApprovalKnowWhatTheGateDoes(t *testing.T) {
	g := newGuarded(t, limitedPlan, "id,users\nisp,10000\nbank,500\n")
	g.update("id,users\nbank,10\n")
	seal := g.update("id,updates\nbank,manual\n").Approval
	for _, refusal := range []error{g.try(80, seal, ""), g.approve(seal, "")} {
		if shown := g.objections(); shown == "" || !strings.Contains(fmt.Sprint(refusal), shown) {
			t.Errorf("the report says %q, and the refusal %v", shown, refusal)
		}
	}
}

func TestADateWithFurtherObjectionsHasItsOwnSeal(t *testing.T) {
	plan := strings.NewReplacer("60d, sign: [K2]", "60d, sign: [K1, K2]", "revoke: [K1]", "revoke: [K1], sign: [K2]")
	g := newGuarded(t, plan.Replace(limitedPlan),
		"id,users,updates,installs,assumed\nisp,1000,,,updates\nbank,300,package,at 75d anchors K1 K2,\n")
	seal := g.run().Approval
	must.Have(0, g.approve(seal, "agreed"))
	if err := g.try(79, seal, "agreed"); err != nil {
		t.Errorf("a date without further objections: %v", err)
	}
	refusal := g.try(65, seal, "agreed")
	dated := regexp.MustCompile(seal + `-\w+`).FindString(fmt.Sprint(refusal))
	if dated == "" || fault.KindOf(g.try(65, dated, "agreed")) != fault.Refused {
		t.Fatalf("a reason or an approval for the planned date covers a no-go: %v", refusal)
	}
	must.Have(0, g.approve(dated, "agreed"))
	if err := g.try(65, dated, "agreed"); err != nil {
		t.Error(err)
	}
}
