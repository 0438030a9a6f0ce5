package service_test

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// whileComputing computes each branch that a request waits for, after calling before.
func whileComputing(t *testing.T, c *servicetest.Cluster, request func() error, before func(branch string)) error {
	t.Helper()
	ended := make(chan error, 1)
	go func() { ended <- request() }()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(time.Millisecond):
		}
		for _, run := range must.Have(c.Runs(t.Context())) {
			if run.Parent != "" && run.Pending() {
				before(run.Name)
				c.Compute(t, run.Name)
			}
		}
	}
}

// A lateRevocation is a real rollover whose irreversible step comes a day late, and so needs a forecast.
type lateRevocation struct {
	*servicetest.Cluster
	*testing.T
	step service.StepRequest
}

func newLateRevocation(t *testing.T) lateRevocation {
	c, request := servicetest.New(), shortRehearsal("real")
	request.Actual = true
	must.Have(c.Rehearse(t.Context(), request))
	must.Have(c.Step(t.Context(), performed("publish", 10)))
	must.Have(c.Step(t.Context(), performed("switch", 60)))
	late := performed("revoke", 81)
	late.Approval, late.Reason = c.Compute(t, "real").Approval, "agreed"
	return lateRevocation{c, t, late}
}

func (r lateRevocation) try() error {
	_, err := r.TryStep(r.Context(), r.step)
	return err
}

func (r lateRevocation) save() error {
	_, err := r.Step(r.Context(), r.step)
	return err
}

func (r lateRevocation) amend(branch string) {
	must.Have(r.Amend(r.Context(), service.AmendRequest{Run: branch, Update: text("id,users\nwhat-if,1\n")}))
}

func TestAnAmendedForecastDoesNotBlockItsStep(t *testing.T) {
	r := newLateRevocation(t)
	var tried, used string
	must.Have(0, whileComputing(t, r.Cluster, r.try, func(branch string) { tried = branch }))
	r.amend(tried)
	r.Compute(t, tried)
	if err := whileComputing(t, r.Cluster, r.save, func(branch string) { used = branch }); err != nil || used == "" {
		t.Errorf("after %s was amended, the step rests on %q: %v", tried, used, err)
	}
}

func TestADryRunDoesNotAnswerForAnAmendedForecast(t *testing.T) {
	r := newLateRevocation(t)
	err := whileComputing(t, r.Cluster, r.try, r.amend)
	if err == nil || !strings.Contains(err.Error(), "has just been amended") {
		t.Errorf("got %v", err)
	}
}
