package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

type countedBlocks struct {
	observe.Coordinator
	reads atomic.Int64
}

func (c *countedBlocks) Blocks(
	ctx context.Context, inputs journal.Inputs, phase int, digest string, shares []string,
) ([][]byte, error) {
	c.reads.Add(1)
	return c.Coordinator.Blocks(ctx, inputs, phase, digest, shares)
}

func TestReadersShareAnAnswerUntilTheRunChanges(t *testing.T) {
	cluster, _ := mounted()
	compute, mux := &countedBlocks{Coordinator: cluster.Coordinator()}, wire.NewMux()
	api.MountQuestions(mux, cluster, api.AnswerFrom(cluster, compute))
	read := func(mux *wire.Mux, path string) string {
		got := ask(mux, pki.Viewer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if got.Code != http.StatusOK {
			t.Errorf("%s: status %d, with %s", path, got.Code, got.Body)
		}
		return got.Body.String()
	}
	const owners = "/v1/runs/r/owners"
	must.Have(cluster.Rehearse(t.Context(), rehearsal("r")))
	cluster.Compute(t, "r")
	want := read(mux, owners)
	once := compute.reads.Load()
	var readers sync.WaitGroup
	for range 5 {
		readers.Go(func() {
			if got := read(mux, owners); got != want {
				t.Errorf("a later reader got %s, and the first %s", got, want)
			}
		})
	}
	readers.Wait()
	if once == 0 || compute.reads.Load() != once {
		t.Errorf("one reader took %d phases, and six took %d", once, compute.reads.Load())
	}
	if read(mux, owners+"?examples=3") == want {
		t.Error("another question got the same answer")
	}

	must.Have(cluster.Delete(t.Context(), service.RunRequest{Run: "r"}))
	other := rehearsal("r")
	other.Seed += 7
	must.Have(cluster.Rehearse(t.Context(), other))
	cluster.Compute(t, "r")
	_, room := memo.Shared.Load()
	defer memo.Shared.Resize(room)
	memo.Shared.Resize(400) // No answer fits now.
	large := read(mux, owners)
	memo.Shared.Resize(room)
	if again := read(mux, owners); large == want || again != large {
		t.Errorf("a new run of the name gave %s, and then %s", large, again)
	}
}

func TestACoordinatorKnowsWhoseSignalsLackAKey(t *testing.T) {
	cluster, mux := mounted()
	ctx, request := t.Context(), rehearsal("first")
	request.Plan = servicetest.Text(servicetest.Plan + "limits: {users_failing: 50%}")
	must.Have(cluster.Rehearse(ctx, request))
	run := must.Have(records.Open(ctx, cluster, cluster.Compute(t, "first")))
	log := must.Have(signals.Parse("log", strings.NewReader("2027-05-20 modern-1 1,2\n2027-05-20 modern-2 1\n")))
	given := observe.Signals{Log: log, Tags: map[string]string{"1": "K1", "2": "K2"}, SaveIn: cluster}
	if saved := must.Have(must.Have(observe.Compare(ctx, run, given)).Save(ctx, cluster, "")); saved.Signals.Lags() {
		t.Fatal("one small resolver has made a lag")
	}
	got := ask(mux, pki.Viewer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/runs/first/owners", nil))
	const want = `"owner":"isp","status":"contradicted","concerned":{"resolvers":1,`
	if !strings.Contains(got.Body.String(), want) {
		t.Errorf("status %d with %s, want %s", got.Code, got.Body, want)
	}
}
