package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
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
