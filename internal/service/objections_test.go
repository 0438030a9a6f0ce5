package service_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// In bothSign, K1 signs until it is revoked.
var bothSign = strings.NewReplacer("60d, sign: [K2]", "60d, sign: [K1, K2]", "revoke: [K1]", "revoke: [K1], sign: [K2]").
	Replace(limitedPlan)

// A guarded record stands before its revocation, which needs one approval.
type guarded struct {
	*servicetest.Cluster
	t *testing.T
}

func newGuarded(t *testing.T, plan, hosts string) guarded {
	return newGuardedWith(t, plan, inventory(hosts))
}

func newGuardedWith(t *testing.T, plan string, resolvers service.Document) guarded {
	c := servicetest.New()
	c.Store.Now = func() time.Time { return planDay(78) }
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(plan), Population: resolvers, Actual: true, Approvals: 1,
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
	g := newGuarded(t, bothSign,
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

func TestAGoIsHeldToTheLimitsThatTheRunHasHad(t *testing.T) {
	const stuck, late = "id,updates\nbank,manual\n", "id,updates,installs\nbank,manual,at 66d anchors K1 K2\n"
	for loose, news := range map[string]string{
		"users_failing: 15%, peak: 20%, after: 72h":          stuck,
		"users_failing: 2%, peak: 20%, after: 10d":           late,
		"users_failing: 2%, peak: 20%, after: 72h, for: 10d": late,
	} {
		g := newGuarded(t, limitedPlan, "id,users\nisp,900\nbank,100\n")
		g.amend(service.AmendRequest{Plan: text(servicetest.Plan + "limits: {" + loose + "}")})
		if got := g.objections(); got != "an amendment is not routine (it changed the limits)" {
			t.Errorf("%s, without bad news: %s", loose, got)
		}
		g.update(news)
		if !strings.Contains(g.objections(), "loosened") {
			t.Errorf("%s, with bad news: %q", loose, g.objections())
		}
	}
}

func TestASettingFromAnySourceHasItsDate(t *testing.T) {
	for _, source := range []string{"operator", "configuration"} {
		g := newGuarded(t, limitedPlan, "id,learned,observed_at,source\nbank,K1 K2,50d,files\n")
		rows := "id,edns,observed_at,source\nbank,1400,85d," + source + "\n"
		g.update(rows)
		if got := g.objections(); !strings.Contains(got, "after the step") || !strings.Contains(got, "entered before") {
			t.Errorf("%s: %q", source, got)
		}
		g.amend(service.AmendRequest{Retract: inventory(rows), Reason: "a slip"})
		if got := g.objections(); strings.Contains(got, "evidence") {
			t.Errorf("%s, retracted: %s", source, got)
		}
	}
}

func TestAReasonForSomethingElseAnswersForNoEarlierLoss(t *testing.T) {
	hosts := func(from int) (rows string) {
		for i := from; i < 100; i++ {
			rows += fmt.Sprintf("host-%d\n", i)
		}
		return "id\n" + rows
	}
	g := newGuarded(t, limitedPlan, hosts(0))
	g.amend(service.AmendRequest{Population: inventory(hosts(8))})
	g.amend(service.AmendRequest{Population: inventory(hosts(9)), Reason: "it was listed twice"})
	g.amend(service.AmendRequest{Population: inventory(hosts(10))})
	more := service.AmendRequest{Run: "real", Population: inventory(hosts(13))}
	if _, err := g.Amend(t.Context(), more); fault.KindOf(err) != fault.Refused {
		t.Errorf("twelve of 100 left without a reason: %v", err)
	}
	more.Reason = "they were all retired"
	g.amend(more)
	g.amend(service.AmendRequest{Population: inventory(hosts(18))})
}

func TestACorrectionToAWorseDateNeedsTheApprovalsToo(t *testing.T) {
	g := newGuarded(t, bothSign, "id,users,updates,installs\nisp,1000,,\nbank,300,package,at 75d anchors K1 K2\n")
	step := performed("revoke", 80)
	step.Approval = g.run().Approval
	must.Have(0, g.approve(step.Approval, ""))
	must.Have(g.Step(t.Context(), step))
	correct := func(day int) error {
		request := performed("revoke", day)
		request.Run, request.Correct = g.run().Name, true
		request.Reason = "see the minutes"
		return computing(t, g.Cluster, func() error {
			_, err := g.Step(t.Context(), request)
			return err
		})
	}
	must.Have(0, correct(79))
	seal := regexp.MustCompile(`\w{16}-\w{8}`).FindString(fmt.Sprint(correct(65)))
	if seal == "" {
		t.Fatal("one operator moved the step to a no-go")
	}
	must.Have(0, g.approve(seal, "see the minutes"))
	if other, same := correct(64), correct(65); other == nil || same != nil {
		t.Errorf("another date got %v, and the approved one %v", other, same)
	}
}

func TestAReasonWithoutASealAnswersNoLaterObjection(t *testing.T) {
	g := newGuarded(t, limitedPlan, "id,users\nisp,1000\nbank,300\n")
	unsealed := func() error {
		step := performed("revoke", 80)
		step.Approval, step.Reason = g.run().Approval, "agreed"
		step.SealUnread = true
		must.Have(0, g.approve(step.Approval, step.Reason))
		_, err := g.TryStep(t.Context(), step)
		return err
	}
	g.update("id,updates\nbank,manual\n")
	if err := unsealed(); err != nil {
		t.Errorf("the first objection: %v", err)
	}
	seal := g.update("id,tcp,observed_at\nisp,true,81d\n").Approval
	if err := unsealed(); !strings.Contains(fmt.Sprint(err), seal) || g.try(80, seal, "agreed") != nil {
		t.Errorf("the second: %v", err)
	}
}

func TestCorrectingAnEarlierStepCannotWorsenAnApprovedOne(t *testing.T) {
	g := newGuarded(t, bothSign, "id,users\nisp,1000\n")
	step := performed("revoke", 80)
	step.Approval = g.run().Approval
	must.Have(0, g.approve(step.Approval, ""))
	must.Have(g.Step(t.Context(), step))
	late := service.StepRequest{Run: g.run().Name, Step: "publish", PerformedAt: planDay(59), Correct: true, Reason: "so"}
	correct := func() error {
		_, err := g.Step(t.Context(), late)
		return err
	}
	err := computing(t, g.Cluster, correct)
	if !strings.Contains(fmt.Sprint(err), "needs the approval") {
		t.Fatalf("got %v", err)
	}
	seal := regexp.MustCompile("--seal ([^`]+)").FindStringSubmatch(fault.From(err).Fix)[1]
	approval := service.ApproveRequest{Run: late.Run, Step: late.Step, Seal: seal, Reason: late.Reason}
	if _, err := g.Approve(service.WithActor(t.Context(), "colleague"), approval); err != nil {
		t.Fatalf("the approval that was asked for: %v", err)
	}
	if err := computing(t, g.Cluster, correct); err != nil {
		t.Errorf("the approved correction: %v", err)
	}
}

func TestAReasonForSomethingElseKeepsTheEarlierLimits(t *testing.T) {
	plan := servicetest.Plan + "  - {id: destroy, at: 100d, remove: [K1], destroy: [K1]}\nlimits: {users_failing: "
	g := newGuarded(t, plan+"2%}", "id,users\nisp,900\nbank,100\n")
	step := performed("revoke", 80)
	step.Approval, step.Reason = g.amend(service.AmendRequest{Plan: text(plan + "50%}")}).Approval, "as the board said"
	must.Have(0, g.approve(step.Approval, step.Reason))
	must.Have(g.Step(t.Context(), step))
	g.update("id,updates\nbank,manual\n")
	if !strings.Contains(g.objections(), "loosened") {
		t.Errorf("got %q", g.objections())
	}
}

func TestAReasonWithoutASealAnswersNoObjectionThatReplacedAnother(t *testing.T) {
	g := newGuarded(t, limitedPlan, "id,users\nisp,10000\nbank,500\n")
	g.update("id,users\nbank,10\n")
	const seen = "id,updates,observed_at,source,stated\nbank,manual,5d,files,none\n"
	for i, rows := range []string{seen, "id,users\nbank,500\n"} {
		step := performed("revoke", 80)
		step.Approval, step.Reason = g.update(rows).Approval, "agreed"
		step.SealUnread = true
		must.Have(0, g.approve(step.Approval, step.Reason))
		if _, err := g.TryStep(t.Context(), step); strings.Contains(fmt.Sprint(err), "--seal") != (i > 0) {
			t.Errorf("%s: %v", g.objections(), err)
		}
		g.amend(service.AmendRequest{
			Plan: text(servicetest.Plan + "limits: {users_failing: 15%}"), Update: inventory("id,users\nbank,500\n"),
		})
	}
}
