package service_test

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// whileComputing computes the branches that a request waits for, and returns the name of the last.
func whileComputing(t *testing.T, c *servicetest.Cluster, request func() error) (branch string) {
	t.Helper()
	ended := make(chan error, 1)
	go func() { ended <- request() }()
	for {
		select {
		case err := <-ended:
			if err != nil {
				t.Fatal(err)
			}
			return branch
		case <-time.After(time.Millisecond):
		}
		for _, run := range must.Have(c.Runs(t.Context())) {
			if run.Parent != "" && run.Pending() {
				branch = c.Compute(t, run.Name).Name
			}
		}
	}
}

func TestAnAmendedForecastDoesNotBlockItsStep(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	request := shortRehearsal("real")
	request.Actual = true
	must.Have(c.Rehearse(ctx, request))
	must.Have(c.Step(ctx, performed("publish", 10)))
	must.Have(c.Step(ctx, performed("switch", 60)))
	late := performed("revoke", 81)
	late.Approval, late.Reason = c.Compute(t, "real").Approval, "agreed"
	tried := whileComputing(t, c, func() error {
		_, err := c.TryStep(ctx, late)
		return err
	})
	must.Have(c.Amend(ctx, service.AmendRequest{Run: tried, Update: text("id,users\nwhat-if,1\n")}))
	c.Compute(t, tried)
	used := whileComputing(t, c, func() error {
		_, err := c.Step(ctx, late)
		return err
	})
	if used == "" || used == tried {
		t.Errorf("the step rests on %q, after %s was amended", used, tried)
	}
}
