package service_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

var (
	text        = servicetest.Text
	laterRevoke = strings.Replace(servicetest.Plan, "at: 80d", "at: 90d", 1)
)

func wantKind(t *testing.T, err error, kind fault.Kind, words string) {
	t.Helper()
	if fault.KindOf(err) != kind || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v (%s), want %s with %q", err, fault.KindOf(err), kind, words)
	}
}

func request(name, plan, through string) service.RehearseRequest {
	return service.RehearseRequest{
		Run: name, Plan: text(plan), Population: text(servicetest.Population), Seed: 1, Through: through,
	}
}

// atSwitch returns a cluster whose run "r" stands before revoke with a complete report.
func atSwitch(t *testing.T) *servicetest.Cluster {
	t.Helper()
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), request("r", servicetest.Plan, "switch")))
	c.Compute(t, "r")
	return c
}

func completeness(r report.Report) (complete []bool) {
	for _, phase := range r.Phases {
		complete = append(complete, phase.Complete)
	}
	return complete
}

func TestReportAccountsForEverybodyBeforeAndAfterTheSeal(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	must.Have(c.Rehearse(ctx, request("", servicetest.Plan, "")))
	partial := must.Have(c.Report(ctx, "short"))
	if p := partial.Phases[0]; len(partial.Phases) != 1 || p.Complete || p.Unknown != 40 ||
		p.Validates != 0 || p.Decision == report.Go {
		t.Errorf("before the seal: %+v", partial)
	}
	c.Compute(t, "short")
	whole := must.Have(c.Report(ctx, "short"))
	if p := whole.Phases[2]; len(whole.Phases) != 4 || whole.Resolvers != 40 || whole.Users != 70 ||
		p.Validates != 30 || p.Fails != 10 {
		t.Errorf("after the seal: %+v", whole)
	}
}

func TestBadInputSavesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*service.RehearseRequest)
		words string
	}{
		"no plan": {func(r *service.RehearseRequest) { r.Plan = nil }, "needs a plan"},
		"unknown field": {
			func(r *service.RehearseRequest) { r.Plan = text(servicetest.Plan + "limts: {}\n") }, "plan:17",
		},
		"unknown key": {func(r *service.RehearseRequest) {
			r.Population = text("groups:\n  - {name: a, count: 1, anchors: [K9]}\n")
		}, "K9"},
		"key file": {func(r *service.RehearseRequest) {
			r.Plan = text(strings.Replace(servicetest.Plan, "K2: {algorithm: RSASHA256, bits: 2048}",
				"K2: {file: k2.key}", 1))
		}, "file"},
		"no manifest": {
			func(r *service.RehearseRequest) { r.Population = service.Document(`{"groups": 7}`) }, "not a manifest",
		},
		"unknown step": {func(r *service.RehearseRequest) { r.Through = "swich" }, `did you mean "switch"`},
		"name":         {func(r *service.RehearseRequest) { r.Run = "a/b" }, "cannot name a run"},
		"sweep":        {func(r *service.RehearseRequest) { r.Sweep = strings.Repeat("s", 201) }, "cannot name a sweep"},
		"note":         {func(r *service.RehearseRequest) { r.Note = strings.Repeat("n", 5000) }, "limit is 4000"},
	} {
		t.Run(name, func(t *testing.T) {
			c, spoiled := servicetest.New(), request("r", servicetest.Plan, "")
			test.spoil(&spoiled)
			_, err := c.Rehearse(t.Context(), spoiled)
			wantKind(t, err, fault.BadInput, test.words)
			if runs := must.Have(c.Runs(t.Context())); len(runs) > 0 {
				t.Errorf("saved %v", runs)
			}
		})
	}
}

func TestAmendedAndBranchedRunsEqualFreshOnes(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	must.Have(c.Branch(ctx, service.BranchRequest{Run: "r", At: "revoke", Name: "branch", Plan: text(laterRevoke)}))
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "r", Plan: text(laterRevoke)}))
	must.Have(c.Rehearse(ctx, request("fresh", laterRevoke, "")))
	c.Compute(t, "fresh")
	for _, name := range []string{"r", "branch"} {
		if got := completeness(must.Have(c.Report(ctx, name))); !slices.Equal(got, []bool{true, true, false}) {
			t.Errorf("%s: complete phases %v, want all but the one that grew", name, got)
		}
		_, err := c.Step(ctx, service.StepRequest{Run: name, Step: "revoke"})
		wantKind(t, err, fault.Refused, "not complete")
		must.Have(c.Rehearse(ctx, request(name, laterRevoke, "")))
		c.Compute(t, name)
		diff := cmp.Diff(must.Have(c.Report(ctx, "fresh")).Phases, must.Have(c.Report(ctx, name)).Phases)
		if diff != "" {
			t.Errorf("%s differs from a fresh run:\n%s", name, diff)
		}
	}
}

func TestNewLimitsDecideAnewAndOldSealsStayReadable(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	old := must.Have(c.Run(ctx, "r")).Phases[2].Seal
	must.Have(c.Amend(ctx, service.AmendRequest{
		Run: "r", Plan: text(servicetest.Plan + "limits: {users_failing: 1%, after: 72h}\n"),
	}))
	if len(must.Have(c.Blocks(ctx, "r", "switch", old.Digest))) == 0 {
		t.Error("the superseded seal has no blocks")
	}
	_, err := c.Blocks(ctx, "r", "publish", old.Digest+"0")
	wantKind(t, err, fault.Refused, "never sealed")
	if got := c.Compute(t, "r").Phases[2].Seal.Decision; got != report.NoGo {
		t.Errorf("the decision under the new limits is %s", got)
	}
	if got := must.Have(c.SealedReport(ctx, old.Report)).Decision; got != old.Decision || got == report.NoGo {
		t.Errorf("the superseded decision reads %s", got)
	}
}

func TestRepeatedAmendmentSucceedsAfterTheRunMovedOn(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	first := service.AmendRequest{Run: "r", Plan: text(laterRevoke), RequestID: "first"}
	must.Have(c.Amend(ctx, first))
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "r", Plan: text(servicetest.Plan)}))
	c.Compute(t, "r")
	head := must.Have(c.Step(ctx, service.StepRequest{Run: "r", Step: "revoke"})).Head
	if again := must.Have(c.Amend(ctx, first)); again.Head != head {
		t.Error("the repeat saved something")
	}
	first.RequestID = "second"
	_, err := c.Amend(ctx, first)
	wantKind(t, err, fault.Refused, "already saved")
}

func TestStepAndAmendmentNeverBothWin(t *testing.T) {
	for range 20 {
		c, ctx := atSwitch(t), t.Context()
		var stepErr, amendErr error
		var racers sync.WaitGroup
		racers.Go(func() { _, amendErr = c.Amend(ctx, service.AmendRequest{Run: "r", Plan: text(laterRevoke)}) })
		racers.Go(func() { _, stepErr = c.Step(ctx, service.StepRequest{Run: "r", Step: "revoke"}) })
		racers.Wait()
		if (stepErr == nil) == (amendErr == nil) {
			t.Fatalf("the step gave %v and the amendment %v", stepErr, amendErr)
		}
	}
}

func TestStepThatNamesOtherInputsIsRefused(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	read := must.Have(c.Run(ctx, "r")).Inputs
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "r", Plan: text(laterRevoke)}))
	c.Compute(t, "r")
	_, err := c.Step(ctx, service.StepRequest{Run: "r", Step: "revoke", Inputs: &read})
	wantKind(t, err, fault.Refused, "no longer has the inputs")
}

func TestStepWhenReady(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "r", Plan: text(laterRevoke)}))
	revoke := service.StepRequest{Run: "r", Step: "revoke"}
	_, err := service.StepWhenReady(ctx, c, revoke, service.Wait{Patience: 1})
	wantKind(t, err, fault.Refused, "not complete")

	computeMeanwhile := service.Wait{Show: func(service.Progress) { c.Compute(t, "r") }}
	if run := must.Have(service.StepWhenReady(ctx, c, revoke, computeMeanwhile)); run.Saved != 3 {
		t.Errorf("%d steps are saved", run.Saved)
	}
}

// longRound is a cluster whose report shows no progress.
type longRound struct {
	service.Service
	look func() (computing bool)
}

func (l longRound) Computing(context.Context) bool {
	leader := service.Node{Role: "coordinator", Up: true, Leader: true, Computing: l.look()}
	return service.Status{Nodes: []service.Node{leader}}.Computing()
}

func TestALongRoundIsNoStall(t *testing.T) {
	for name, story := range map[string]struct {
		// For so many looks the leader is computing, and during the next it may finish.
		looks    int
		finishes bool
		want     error
	}{
		"it is computing":      {1, true, nil},
		"it has just finished": {0, true, nil},
		"it is idle":           {0, false, service.ErrStalled},
	} {
		c, ctx := atSwitch(t), t.Context()
		run := must.Have(c.Amend(ctx, service.AmendRequest{Run: "r", Plan: text(laterRevoke)}))
		look := func() bool {
			story.looks--
			if story.looks == -1 && story.finishes {
				c.Compute(t, "r")
			}
			return story.looks >= 0
		}
		_, err := service.Await(ctx, longRound{c, look}, run, service.Wait{Patience: 1})
		if !errors.Is(err, story.want) || story.looks >= 0 {
			t.Errorf("%s: got %v with %d looks to go, want %v", name, err, story.looks+1, story.want)
		}
	}
}

func TestALateStepOfAnotherModelIsToldHowToMoveOn(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	r := must.Have(c.Run(ctx, "r"))
	outline := journal.Outline{Inputs: r.Inputs, Resolvers: r.Resolvers, Phases: r.Phases}
	outline.Model = "earlier"
	register := journal.Register{Outline: outline, Actual: true}
	r = must.Have(c.Store.Write(ctx, journal.Command{Run: "old", Register: &register}))
	late := journal.Step{ID: "publish", After: r.Position(), PerformedAt: planDay(65)}
	must.Have(c.Store.Write(ctx, journal.Command{Run: "old", Note: "late", Step: &late}))
	_, err := c.Amend(ctx, service.AmendRequest{Run: "old", NewModel: true})
	wantKind(t, err, fault.Refused, "PLAN --new-model")
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "old", NewModel: true, Plan: edited(servicetest.Plan, "60d|70d")}))
}

func TestRunOfAnotherModel(t *testing.T) {
	c, ctx := atSwitch(t), t.Context()
	r := must.Have(c.Run(ctx, "r"))
	outline := journal.Outline{Inputs: r.Inputs, Resolvers: r.Resolvers, Phases: r.Phases}
	outline.Model = "earlier"
	must.Have(c.Store.Write(ctx, journal.Command{Run: "old", Register: &journal.Register{Outline: outline}}))

	must.Have(c.Report(ctx, "old"))
	_, err := c.Step(ctx, service.StepRequest{Run: "old", Step: "publish"})
	wantKind(t, err, fault.Refused, "--new-model")
	_, err = c.Explain(ctx, "old", "stuck-1")
	wantKind(t, err, fault.Refused, "--new-model")
	_, err = c.Amend(ctx, service.AmendRequest{Run: "old", Plan: text(laterRevoke)})
	wantKind(t, err, fault.Refused, "--new-model")

	must.Have(c.Amend(ctx, service.AmendRequest{Run: "old", NewModel: true}))
	entries := must.Have(c.Journal(ctx, "old")).Entries
	if entries[1].Kind != journal.KindModelChange || entries[1].Model != r.Model {
		t.Errorf("the entries are %+v", entries)
	}
}

func TestExplain(t *testing.T) {
	c := atSwitch(t)
	story := must.Have(json.Marshal(must.Have(c.Explain(t.Context(), "r", "stuck-1"))))
	if !strings.Contains(string(story), "stale-anchor") {
		t.Errorf("the story lacks its cause: %s", story)
	}
}

// counting counts the chunks that are uploaded.
type counting struct {
	service.Service
	chunks atomic.Int64
}

func (c *counting) PutBlobs(ctx context.Context, blobs [][]byte) error {
	c.chunks.Add(int64(len(blobs)))
	return c.Service.PutBlobs(ctx, blobs)
}

func TestInventoryIsUploadedOnceAndBeforeItsRun(t *testing.T) {
	rows := []string{"id,users"}
	for i := range 5000 {
		rows = append(rows, fmt.Sprintf("r%d,3", i))
	}
	inventory := must.Have(population.Parse("inventory.csv", []byte(strings.Join(rows, "\n"))))
	c, ctx := &counting{Service: servicetest.New()}, t.Context()
	rehearse := service.RehearseRequest{Plan: text(servicetest.Plan), Population: inventory.Manifest.Encode()}
	_, err := c.Rehearse(ctx, rehearse)
	wantKind(t, err, fault.BadInput, "not uploaded")

	must.Have(service.Upload(ctx, c, inventory))
	rehearse.Population = must.Have(service.Upload(ctx, c, inventory))
	if got, want := c.chunks.Load(), int64(len(inventory.Chunks)); got != want {
		t.Errorf("%d chunks were uploaded, want %d", got, want)
	}
	if run := must.Have(c.Rehearse(ctx, rehearse)); run.Resolvers != 5000 || run.Users != 15000 {
		t.Errorf("registered %d resolvers and %d users", run.Resolvers, run.Users)
	}
}

func TestAForecastStaysReadableWhenStepsComeAndGo(t *testing.T) {
	withoutRevoke, _, _ := strings.Cut(servicetest.Plan, "  - {id: revoke")
	reviewed := strings.Replace(servicetest.Plan, "  - {id: switch", "  - {id: review, at: 50d}\n  - {id: switch", 1)
	for _, amended := range []string{withoutRevoke, reviewed} {
		c, actual := servicetest.New(), request("r", servicetest.Plan, "")
		actual.Actual = true
		must.Have(c.Rehearse(t.Context(), actual))
		digest := c.Compute(t, "r").Phases[3].Forecast.Digest
		want := must.Have(c.Blocks(t.Context(), "r", "revoke", digest))
		must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "r", Plan: text(amended), Reason: "why"}))
		if got, err := c.Blocks(t.Context(), "r", "revoke", digest); err != nil || !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("the blocks differ: %v", err)
		}
	}
}

func TestASupersededForecastStaysReadable(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	actual := request("r", servicetest.Plan, "")
	actual.Actual = true
	must.Have(c.Rehearse(ctx, actual))
	old := c.Compute(t, "r").Phases[2].Forecast
	must.Have(c.Amend(ctx, service.AmendRequest{Run: "r", Update: text("id,users\nnew,1\n")}))
	if blocks, err := c.Blocks(ctx, "r", "switch", old.Digest); err != nil || len(blocks) == 0 {
		t.Errorf("got %d blocks: %v", len(blocks), err)
	}
}
