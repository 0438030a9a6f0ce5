package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

type tooSmallToExplain struct{ service.Service }

func (tooSmallToExplain) Explain(context.Context, string, string) (*engine.Story, error) {
	return nil, fault.Refusedf("%w", memory.ErrTooLarge)
}

func TestACoordinatorExplainsWhatDoesNotFitAReplica(t *testing.T) {
	cluster, large := mounted()
	small := wire.NewMux()
	api.Mount(small, tooSmallToExplain{cluster})
	api.MountQuestions(small, tooSmallToExplain{cluster}, api.AnswerFrom(cluster, cluster.Coordinator()))
	must.Have(cluster.Rehearse(t.Context(), rehearsal("r")))
	cluster.Compute(t, "r")
	for resolver, status := range map[string]int{"stuck-1": http.StatusOK, "nobody": http.StatusNotFound} {
		path := "/v1/runs/r/explain?resolver=" + resolver
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
		got, want := ask(small, pki.Viewer, request), ask(large, pki.Viewer, request)
		if got.Code != status || got.Body.String() != want.Body.String() {
			t.Errorf("%s: status %d, with %s in place of %s", resolver, got.Code, got.Body, want.Body)
		}
	}
}
