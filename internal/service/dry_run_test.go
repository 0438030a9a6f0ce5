package service_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/journaltest"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// raced has a colleague write between each two reads of a request in turn, on a cluster of its own for each.
func raced(t *testing.T, setUp func(*servicetest.Cluster) (request, colleague func(context.Context))) {
	for before := 1; ; before++ {
		c := servicetest.New()
		c.Follow(t)
		request, colleague := setUp(c)
		reads := 0
		request(journaltest.BeforeReads(t.Context(), func() {
			reads++
			if reads == before {
				colleague(t.Context())
			}
		}))
		if reads < before {
			return
		}
	}
}

func settled(t *testing.T, c *servicetest.Cluster, name string) journal.Run {
	run := must.Have(c.Run(t.Context(), name))
	return must.Have(service.Await(t.Context(), c, run, service.Wait{Patience: service.Patience}))
}

func TestADryRunThatPassesListsNoLaterObjection(t *testing.T) {
	raced(t, func(c *servicetest.Cluster) (request, colleague func(context.Context)) {
		rollover := shortRehearsal("real")
		rollover.Actual = true
		rollover.Plan = servicetest.Text(servicetest.Plan + "limits: {users_failing: 50%}\n")
		must.Have(c.Rehearse(t.Context(), rollover))
		must.Have(c.Step(t.Context(), performed("publish", 10)))
		must.Have(c.Step(t.Context(), performed("switch", 60)))
		revoke := performed("revoke", 80)
		revoke.Approval = settled(t, c, "real").Approval
		must.Have(c.TryStep(t.Context(), revoke))
		return func(ctx context.Context) {
				trial, err := c.TryStep(ctx, revoke)
				if len(trial.Objections) > 0 && err == nil || err != nil && fault.KindOf(err) != fault.Refused {
					t.Errorf("got %v, with the objections %q", err, trial.Objections)
				}
			}, func(ctx context.Context) {
				looser := servicetest.Text(servicetest.Plan + "limits: {users_failing: 60%}\n")
				must.Have(c.Amend(ctx, service.AmendRequest{Run: "real", Plan: looser, Reason: "agreed"}))
				settled(t, c, "real")
			}
	})
}

// requestsOf returns each write that builds on what run "a" holds, in earnest and as a dry run.
func requestsOf(c *servicetest.Cluster, sent service.Delivery) []func(context.Context) error {
	step := service.StepRequest{Run: "a", Step: "publish", Delivery: sent}
	amend := service.AmendRequest{Run: "a", Update: servicetest.Text("id,users\nnew,5\n"), Delivery: sent}
	branch := service.BranchRequest{Run: "a", Name: "b", At: "publish", Delivery: sent}
	failure := func(_ any, err error) error { return err }
	return []func(context.Context) error{
		func(ctx context.Context) error { return failure(c.Step(ctx, step)) },
		func(ctx context.Context) error { return failure(c.TryStep(ctx, step)) },
		func(ctx context.Context) error { return failure(c.Amend(ctx, amend)) },
		func(ctx context.Context) error { return failure(c.TryAmend(ctx, amend)) },
		func(ctx context.Context) error { return failure(c.Branch(ctx, branch)) },
	}
}

func rehearseBaseline(t *testing.T, c *servicetest.Cluster) {
	request := shortRehearsal("a")
	request.Through = "baseline"
	must.Have(c.Rehearse(t.Context(), request))
}

func TestNoRequestReachesALaterRunOfTheSameName(t *testing.T) {
	c := servicetest.New()
	c.Follow(t)
	rehearseBaseline(t, c)
	sent := service.Delivery{Since: must.Have(c.Version(t.Context()))}
	must.Have(c.Delete(t.Context(), service.RunRequest{Run: "a"}))
	rehearseBaseline(t, c)
	for i, request := range requestsOf(c, sent) {
		if err := request(t.Context()); fault.KindOf(err) != fault.NotFound {
			t.Errorf("request %d gave %v", i, err)
		}
	}
}

func TestARequestThatADeletionOvertakesNamesIt(t *testing.T) {
	for i := range requestsOf(nil, service.Delivery{}) {
		var c servicetest.Cluster
		var armed atomic.Bool
		c.Store = journaltest.BeforeBlobs(func() {
			if armed.CompareAndSwap(true, false) {
				must.Have(c.Delete(t.Context(), service.RunRequest{Run: "a"}))
			}
		})
		c.Local = service.NewLocal(service.Config{Store: c.Store, Compute: c.Coordinator()})
		rehearseBaseline(t, &c)
		armed.Store(true)
		err := requestsOf(&c, service.Delivery{})[i](t.Context())
		if !armed.Load() && (err == nil || !strings.HasPrefix(err.Error(), "a was deleted")) {
			t.Errorf("request %d gave %v", i, err)
		}
	}
}
