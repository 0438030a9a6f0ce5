package service_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestCancelEndsASweepThatIsBetweenTwoRuns(t *testing.T) {
	servicetest.InBubble(t, func(t *testing.T) {
		c := servicetest.New()
		add := func(ctx context.Context, s service.Service, run, sweep string) {
			request := shortRehearsal(run)
			request.Background, request.Sweep = true, sweep
			must.Have(s.Rehearse(ctx, request))
		}
		add(t.Context(), c, "shared", "other")
		c.Compute(t, "shared")
		// Each turn also takes up a sweep that was cancelled before.
		for _, name := range []string{"mine", service.AllSweeps, "mine"} {
			err := service.Cancellable(t.Context(), c, func(ctx context.Context, s service.Service) error {
				add(ctx, s, "shared", "mine")
				must.Have(c.Cancel(t.Context(), service.RunRequest{Run: "other"}))
				select {
				case <-ctx.Done():
					t.Error("it ended with a sweep that shares a run")
				case <-time.After(time.Minute):
				}
				must.Have(c.Cancel(t.Context(), service.RunRequest{Run: name}))
				add(t.Context(), s, "late", "mine")
				select {
				case <-ctx.Done():
				case <-time.After(time.Minute):
				}
				return ctx.Err()
			})
			if fault.KindOf(err) != fault.Refused || !strings.Contains(err.Error(), "mine was cancelled") {
				t.Errorf("cancel %s: %v", name, err)
			}
			if must.Have(c.Run(t.Context(), "late")).Pending() {
				t.Errorf("cancel %s: a run that joined late is still computed", name)
			}
		}
	})
}

func TestDeletingASweepEndsItsClient(t *testing.T) {
	servicetest.InBubble(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			// The sweep adds these runs, and then its own client or somebody else deletes something.
			runs      []string
			deleted   string
			own, ends bool
		}{
			"all its runs are shared":   {runs: []string{"shared"}, deleted: "mine", ends: true},
			"its first run is its own":  {runs: []string{"first", "shared"}, deleted: "mine", ends: true},
			"all sweeps":                {runs: []string{"shared"}, deleted: service.AllSweeps, ends: true},
			"the other sweep":           {runs: []string{"shared"}, deleted: "other"},
			"only a run":                {runs: []string{"first"}, deleted: "first"},
			"the client clears up":      {runs: []string{"first"}, deleted: "mine", own: true},
			"it clears up a shared run": {runs: []string{"shared"}, deleted: "mine", own: true},
		} {
			c := servicetest.New()
			add := func(s service.Service, run, sweep string) {
				request := shortRehearsal(run)
				request.Background, request.Sweep = true, sweep
				must.Have(s.Rehearse(t.Context(), request))
			}
			add(c, "shared", "other")
			err := service.Cancellable(t.Context(), c, func(ctx context.Context, s service.Service) error {
				for _, run := range test.runs {
					add(s, run, "mine")
				}
				if !test.own {
					s = c
				}
				must.Have(s.Delete(t.Context(), service.RunRequest{Run: test.deleted}))
				select {
				case <-ctx.Done():
				case <-time.After(time.Minute):
				}
				return ctx.Err()
			})
			if (err != nil) != test.ends || err != nil && !strings.Contains(err.Error(), "mine was deleted") {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}

func TestDeleteRemovesTheChunksOfARefusedWriteAndSparesAnUpload(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	upload := func(run, rows string) (request service.RehearseRequest, held func() bool) {
		p := must.Have(population.Parse("a.csv", []byte("id\n"+rows)))
		request = shortRehearsal(run)
		request.Population = must.Have(service.Upload(ctx, c, p))
		return request, func() bool {
			_, err := c.Blob(ctx, string(must.Have(p.Manifest.Inventory[0].Hash.MarshalText())))
			return err == nil
		}
	}
	must.Have(c.Rehearse(ctx, shortRehearsal("doomed")))
	saved, savedHeld := upload("kept", "a\n")
	must.Have(c.Rehearse(ctx, saved))
	refused, refusedHeld := upload("kept", "b\n")
	if _, err := c.Rehearse(ctx, refused); fault.KindOf(err) != fault.Refused {
		t.Fatal(err)
	}
	_, waitingHeld := upload("next", "c\n")
	must.Have(c.Delete(ctx, service.RunRequest{Run: "doomed"}))
	if !savedHeld() || refusedHeld() || !waitingHeld() {
		t.Errorf("held: saved %v, refused %v, waiting %v", savedHeld(), refusedHeld(), waitingHeld())
	}
}
