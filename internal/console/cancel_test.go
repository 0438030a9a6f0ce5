package console

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// A cancellingService cancels a sweep once its first run has been computed.
type cancellingService struct {
	servicetest.Eager
	runs atomic.Int64
}

func (s *cancellingService) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	if s.runs.Add(1) == 2 {
		must.Have(s.Cancel(ctx, service.RunRequest{Run: request.Sweep}))
	}
	if s.runs.Load() > 1 {
		parallel.Sleep(ctx, 5*time.Second)
	}
	return s.Eager.Rehearse(ctx, request)
}

func TestASearchIsCancelledBetweenItsRehearsals(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address := serve(t, &cancellingService{Eager: servicetest.Eager{Cluster: cluster}})
	page := submit(t, address+"sensitivity", "run=first", "")
	for strings.Contains(page.body, `name="stop"`) {
		page = ask(t, http.MethodGet, address+"sensitivity?run=first", "")
	}
	demand(t, "the page", page.body, "was cancelled")
}
