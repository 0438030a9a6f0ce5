package service_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// computing makes a call, and meanwhile computes every run that it waits for.
func computing(t *testing.T, c *servicetest.Cluster, call func() error) error {
	t.Helper()
	ctx, done := context.WithCancel(t.Context())
	var err error
	go func() {
		defer done()
		err = call()
	}()
	for version := uint64(0); ctx.Err() == nil; {
		changes, _ := c.Store.Changes(ctx, version) // It fails only once the call has ended.
		version = changes.Version
		for _, run := range changes.Runs {
			if run.Pending() {
				c.Compute(t, run.Name)
			}
		}
	}
	return err
}

// The clinic installs K2 on day 70, so the revocation is a go from then on.
func TestOtherDatesHideNoAmendment(t *testing.T) {
	const clinic = "groups: [{name: clinic, count: 1, users: 4, updates: manual, installs: [{at: 70d, anchors: [K1, K2]}]}]"
	planFor := func(id string, day int) service.Document {
		const steps = "60d, sign: [K2]}\n  - {id: revoke, at: 80d, revoke: [K1]}"
		return edited(limitedPlan, fmt.Sprintf("switch, at: %s|%s, at: %dd, sign: [K2], revoke: [K1]}\n"+
			"  - {id: after-%s, at: %dd, remove: [K1]}", steps, id, day, id, day+15))
	}
	for name, test := range map[string]struct {
		// The step is planned for some days in turn, and tried on one. Then comes the amendment, and any later plan.
		// The step after it moves with each plan.
		planned             []int
		tried, later, taken int
		tidied, amended     bool
		renamed             string
	}{
		"refused in a dry run":          {planned: []int{80}, tried: 60, amended: true, taken: 60},
		"a day beside that":             {planned: []int{80}, tried: 60, amended: true, taken: 61},
		"postponed and brought back":    {planned: []int{60, 80}, amended: true, later: 60, taken: 60},
		"postponed and done early":      {planned: []int{60, 80}, amended: true, taken: 60},
		"a day beside the plan":         {planned: []int{80}, tried: 60, amended: true, taken: 79},
		"postponed twice":               {planned: []int{60, 80}, amended: true, later: 90, taken: 90},
		"nearer to the far plan":        {planned: []int{50, 80}, amended: true, taken: 68},
		"on the planned day":            {planned: []int{80}, tried: 60, amended: true, taken: 80},
		"postponed and done then":       {planned: []int{60, 80}, amended: true, taken: 80},
		"never seen to fail":            {planned: []int{80, 90}, amended: true, taken: 79},
		"postponed, without amendments": {planned: []int{60, 90}, later: 72, taken: 72},

		"tidied":  {planned: []int{80}, tried: 60, tidied: true, amended: true, taken: 60},
		"renamed": {planned: []int{60, 80}, amended: true, later: 60, renamed: "last", taken: 60},
	} {
		id := "revoke"
		c, ctx := servicetest.New(), t.Context()
		amend := func(request service.AmendRequest) {
			request.Run = "real"
			must.Have(c.Amend(ctx, request))
			c.Compute(t, "real")
		}
		revoke := func(day int, reason string) error {
			step := performed(id, day)
			step.Approval, step.Reason = must.Have(c.Run(ctx, "real")).Approval, reason
			return computing(t, c, func() error {
				_, err := c.Step(ctx, step)
				return err
			})
		}
		must.Have(c.Rehearse(ctx, service.RehearseRequest{
			Run: "real", Plan: planFor(id, test.planned[0]), Population: text(clinic), Actual: true,
		}))
		must.Have(c.Step(ctx, performed("publish", 10)))
		c.Compute(t, "real")
		for _, day := range test.planned[1:] {
			amend(service.AmendRequest{Plan: planFor(id, day)})
		}
		if test.tried > 0 && revoke(test.tried, "") == nil {
			t.Fatalf("%s: the step is a go before the install", name)
		}
		for _, run := range must.Have(c.Runs(ctx)) {
			if test.tidied && run.Parent == "real" {
				must.Have(c.Delete(ctx, service.RunRequest{Run: run.Name}))
			}
		}
		if test.amended {
			amend(service.AmendRequest{Population: edited(clinic, "manual|automatic")})
		}
		if test.later > 0 {
			id = cmp.Or(test.renamed, id)
			amend(service.AmendRequest{Plan: planFor(id, test.later)})
		}
		if err := revoke(test.taken, ""); strings.Contains(fmt.Sprint(err), "not routine") != test.amended ||
			(err != nil) != test.amended {
			t.Errorf("%s: got %v", name, err)
		}
		if test.amended {
			must.Have(journal.Run{}, revoke(test.taken, "agreed"))
			if shown := shownChanges(must.Have(c.Report(ctx, "real"))); !strings.Contains(shown, "changed the updates") {
				t.Errorf("%s: the report shows %q", name, shown)
			}
		}
	}
}

func TestAnAmendmentOfLaterPhasesHidesNoTurnOnOtherDates(t *testing.T) {
	const outage = "{from: %dd, for: 5d, transport: tcp}"
	planFor := func(revoke int, outages string) service.Document {
		return edited(limitedPlan+"sites: [{name: a, outages: ["+outages+"]}]",
			fmt.Sprintf("80d, revoke: [K1]}|%dd, revoke: [K1]}\n  - {id: remove, at: %dd, remove: [K1]}", revoke, revoke+15))
	}
	first, second := fmt.Sprintf(outage, 82), fmt.Sprintf(outage, 102)
	for outages, turned := range map[string]bool{first: false, first + ", " + second: true} {
		c, ctx := servicetest.New(), t.Context()
		must.Have(c.Rehearse(ctx, service.RehearseRequest{
			Run: "real", Plan: planFor(80, outages), Population: text("groups: [{name: isp, count: 24, edns: 1232}]"),
			Actual: true,
		}))
		must.Have(c.Step(ctx, performed("publish", 10)))
		must.Have(c.Step(ctx, performed("switch", 60)))
		for _, revoke := range []int{80, 100} {
			c.Compute(t, "real")
			must.Have(c.Amend(ctx, service.AmendRequest{Run: "real", Plan: planFor(revoke, first)}))
		}
		c.Compute(t, "real")
		step := performed("revoke", 100)
		step.Approval = must.Have(c.Run(ctx, "real")).Approval
		if _, err := c.Step(ctx, step); (err != nil) != turned {
			t.Errorf("with the outages %s at first, the step gives %v", outages, err)
		}
	}
}

func TestPuttingOffTheEndToPostponeAStepIsNoTurn(t *testing.T) {
	c, ctx := realRollover(t, lateClinic, 1), t.Context()
	tooLittle := strings.Replace(limitedPlan, "at: 60d", "at: 62d", 1)
	longer := strings.Replace(tooLittle, "end: 120d", "end: 160d", 1)
	postponed := strings.NewReplacer("at: 62d", "at: 90d", "at: 80d", "at: 130d").Replace(longer)
	for _, plan := range []string{tooLittle, longer, postponed} {
		must.Have(c.Amend(ctx, service.AmendRequest{Run: "real", Plan: text(plan)}))
		c.Compute(t, "real")
	}
	if run := must.Have(c.Run(ctx, "real")); run.DecisionOf(2) != report.Go || slices.Contains(run.Turned, "switch") {
		t.Errorf("the switch is %s, and these are turned: %v", run.DecisionOf(2), run.Turned)
	}
}
