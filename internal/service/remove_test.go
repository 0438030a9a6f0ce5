package service_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func shortRehearsal(name string) service.RehearseRequest {
	return service.RehearseRequest{
		Run: name, Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
	}
}

func TestCancelHoldsUntilTheRunIsAskedForAgain(t *testing.T) {
	c, ctx := servicetest.New(), service.WithActor(t.Context(), "ann")
	must.Have(c.Rehearse(ctx, shortRehearsal("run")))
	cancel := service.RunRequest{Run: "run", RequestID: "once"}
	run := must.Have(c.Cancel(ctx, cancel))
	if _, err := service.Await(ctx, c, run, service.Wait{}); fault.KindOf(err) != fault.Refused ||
		!strings.Contains(err.Error(), "cancelled by ann") {
		t.Errorf("waiting for it: %v", err)
	}
	if _, err := c.Store.Claim(ctx, journal.Claim{Run: "run", Coordinator: "c"}); err == nil {
		t.Error("a coordinator claimed it")
	}
	must.Have(c.Rehearse(ctx, shortRehearsal("run")))
	if !must.Have(c.Cancel(ctx, cancel)).Pending() {
		t.Error("a late copy of the request cancelled it again")
	}
	if run := c.Compute(t, "run"); !run.Complete() ||
		must.Have(c.Cancel(ctx, service.RunRequest{Run: "run"})).Head != run.Head {
		t.Error("it did not finish, or cancelling changed a finished run")
	}
}

func TestAClosedGateSaysHowToResumeACancelledRun(t *testing.T) {
	c, ctx := servicetest.New(), service.WithActor(t.Context(), "ann")
	request := shortRehearsal("run")
	request.Through = "baseline"
	must.Have(c.Rehearse(ctx, request))
	step := func(id string) error {
		_, err := c.Step(ctx, service.StepRequest{Run: "run", Step: id})
		return err
	}
	if err := errors.Join(step("publish"), step("switch")); err != nil {
		t.Fatal(err)
	}
	must.Have(c.Cancel(ctx, service.RunRequest{Run: "run"}))
	if err := step("revoke"); fault.KindOf(err) != fault.Refused ||
		!strings.Contains(err.Error(), "(it was cancelled by ann), so resume it with `rollcall step run switch`") {
		t.Errorf("revoke: %v", err)
	}
	if err := step("switch"); err != nil || !c.Compute(t, "run").Complete() || step("revoke") != nil {
		t.Errorf("following the advice did not open the gate: %v", err)
	}
}

func TestDeleteFreesOnlyWhatNoOtherRunNeeds(t *testing.T) {
	c, ctx := servicetest.New(), service.WithActor(t.Context(), "ann")
	inventory := must.Have(population.Parse("inventory.csv", []byte("id\na\nb\n")))
	var runs []journal.Run
	for seed := range uint64(2) {
		request := shortRehearsal(fmt.Sprint("run-", seed))
		request.Seed, request.Population = seed, must.Have(service.Upload(ctx, c, inventory))
		runs = append(runs, c.Compute(t, must.Have(c.Rehearse(ctx, request)).Name))
	}
	shared := []string{runs[0].Plan, runs[0].Population, fmt.Sprintf("%x", inventory.Manifest.ChunkHashes()[0])}

	first := service.RunRequest{Run: "run-0", RequestID: "once"}
	must.Have(c.Delete(ctx, first))
	if missing := must.Have(c.MissingBlobs(ctx, shared)); len(missing) > 0 {
		t.Errorf("the other run lost %v", missing)
	}
	must.Have(c.Explain(ctx, "run-1", "a"))
	if _, err := c.Report(ctx, "run-0"); fault.KindOf(err) != fault.NotFound ||
		!strings.Contains(err.Error(), "deleted by ann") {
		t.Errorf("its report: %v", err)
	}

	must.Have(c.Delete(ctx, service.RunRequest{Run: "run-1"}))
	for _, hash := range append(shared, runs[1].Phases[2].Seal.Report) {
		if _, err := c.Blob(ctx, hash); fault.KindOf(err) != fault.NotFound {
			t.Errorf("blob %.8s: %v", hash, err)
		}
	}

	again := must.Have(c.Rehearse(ctx, shortRehearsal("run-0")))
	must.Have(c.Delete(ctx, first))
	if _, err := c.Run(ctx, "run-0"); err != nil || again.Epoch <= runs[0].Epoch {
		t.Errorf("the new run of that name has epoch %d, and after a late copy of the request: %v", again.Epoch, err)
	}
}

func TestASweepIsCancelledAndDeletedAsOne(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	for name, sweep := range map[string]string{"a": "dates", "b": "dates", "adopted": "dates", "c": "seeds"} {
		request := shortRehearsal(name)
		request.Background, request.Sweep = true, sweep
		must.Have(c.Rehearse(ctx, request))
	}
	must.Have(c.Rehearse(ctx, shortRehearsal("adopted")))
	pending := func() (names []string) {
		for _, run := range must.Have(c.Runs(ctx)) {
			names = append(names, fmt.Sprint(run.Name, " ", run.Pending()))
		}
		slices.Sort(names)
		return names
	}
	must.Have(c.Cancel(ctx, service.RunRequest{Run: "dates"}))
	if got, want := pending(), []string{"a false", "adopted true", "b false", "c true"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	must.Have(c.Delete(ctx, service.RunRequest{Run: "dates"}))
	if got, want := pending(), []string{"adopted true", "c true"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheRecordOfARealRolloverIsNeverDeleted(t *testing.T) {
	c, request := servicetest.New(), shortRehearsal("real")
	request.Actual = true
	must.Have(c.Rehearse(t.Context(), request))
	if _, err := c.Delete(t.Context(), service.RunRequest{Run: "real"}); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
}

func runNames(t *testing.T, c *servicetest.Cluster) string {
	t.Helper()
	var names []string
	for _, run := range must.Have(c.Runs(t.Context())) {
		names = append(names, fmt.Sprintf("%s %t", run.Name, run.Pending()))
	}
	return strings.Join(names, ", ")
}

func TestARunThatOnlyGivesWayIsNobodysScratch(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	for _, name := range []string{"parent", "nightly", "real", "of-a-sweep"} {
		request := shortRehearsal(name)
		request.Background, request.Actual = name != "parent", name == "real"
		if name == "real" || name == "of-a-sweep" {
			request.Sweep = "dates"
		}
		if run := must.Have(c.Rehearse(ctx, request)); run.Listed() == (name == "of-a-sweep") {
			t.Errorf("%s is listed: %t", name, run.Listed())
		}
	}
	for _, name := range []string{"mine", "back-out-0123456789"} {
		must.Have(c.Branch(ctx, service.BranchRequest{Run: "parent", At: "publish", Name: name, Background: true}))
	}
	for _, name := range []string{"parent", service.AllSweeps} {
		must.Have(c.Cancel(ctx, service.RunRequest{Run: name}))
		must.Have(c.Delete(ctx, service.RunRequest{Run: name}))
	}
	if got := runNames(t, c); got != "nightly true, real true, mine true" {
		t.Errorf("left are %s", got)
	}
}

func TestARunOfTwoSweepsStaysUntilBothAreDeleted(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	for _, member := range [][2]string{{"both", "dates"}, {"both", "seeds"}, {"both", "third"}, {"own", "dates"}} {
		request := shortRehearsal(member[0])
		request.Background, request.Sweep = true, member[1]
		must.Have(c.Rehearse(ctx, request))
	}
	for _, step := range []struct {
		do          func(context.Context, service.RunRequest) (journal.Run, error)
		sweep, left string
	}{
		{c.Cancel, "dates", "both true, own false"},
		{c.Delete, "third", "both true, own false"},
		{c.Delete, "dates", "both true"},
		{c.Cancel, "seeds", "both false"},
		{c.Delete, "seeds", ""},
	} {
		must.Have(step.do(ctx, service.RunRequest{Run: step.sweep}))
		if got := runNames(t, c); got != step.left {
			t.Errorf("after %s, want %q and not %q", step.sweep, step.left, got)
		}
	}
}

func TestARunOfTwoSweepsStopsOnceNeitherWantsIt(t *testing.T) {
	for script, want := range map[string]string{
		"cancel a, cancel b":         "both false, both-seed-2 false",
		"cancel a, delete b":         "both false, both-seed-2 false",
		"cancel a, join a, cancel b": "both true, both-seed-2 true",
	} {
		c := servicetest.New()
		for step := range strings.SplitSeq("join a, join b, "+script, ", ") {
			switch verb, sweep, _ := strings.Cut(step, " "); verb {
			case "join":
				request := shortRehearsal("both")
				request.Background, request.Sweep = true, sweep
				request.Seeds = []uint64{1, 2}
				must.Have(c.Rehearse(t.Context(), request))
			case "cancel":
				must.Have(c.Cancel(t.Context(), service.RunRequest{Run: sweep}))
			default:
				must.Have(c.Delete(t.Context(), service.RunRequest{Run: sweep}))
			}
		}
		if got := runNames(t, c); got != want {
			t.Errorf("%s: got %q", script, got)
		}
	}
}

// An overtaking context lets a rival act just before one of the calls that a write makes to the log.
type overtaking struct {
	context.Context
	calls int
	rival func()
}

func (o *overtaking) Err() error {
	o.calls--
	if o.calls == 0 {
		o.rival()
	}
	return o.Context.Err()
}

func TestASweepIsCancelledWhileItsFirstRunIsDeleted(t *testing.T) {
	for call := 1; call <= 3; call++ {
		c := servicetest.New()
		for _, name := range []string{"first", "second"} {
			request := shortRehearsal(name)
			request.Background, request.Sweep = true, "sweep"
			must.Have(c.Rehearse(t.Context(), request))
		}
		ctx := &overtaking{t.Context(), call, func() { must.Have(c.Delete(t.Context(), service.RunRequest{Run: "first"})) }}
		_, err := c.Cancel(ctx, service.RunRequest{Run: "sweep"})
		if err != nil || ctx.calls > 0 || must.Have(c.Run(t.Context(), "second")).Halted == "" {
			t.Errorf("with the deletion before call %d, the sweep goes on: %v", call, err)
		}
	}
}
