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

func TestASearchThatIsCancelledShowsWhatItHasAndMayBeBegunAgain(t *testing.T) {
	for kind, people := range map[string]string{"remedy": slowBank, "size": "groups: [{name: sound, count: 20}]"} {
		cluster := servicetest.New()
		rehearse(t, cluster, "first", limited, people)
		address := serve(t, &cancellingService{Eager: servicetest.Eager{Cluster: cluster}})
		page := submit(t, address+kind, "run=first", "")
		for strings.Contains(page.body, `name="stop"`) {
			page = ask(t, http.MethodGet, address+kind+"?run=first", "")
		}
		demand(t, kind, page.body, "The search was stopped after", "Search again")
	}
}

func TestAComputingRehearsalIsStoppedButNoRealRollover(t *testing.T) {
	cluster := servicetest.New()
	address := serve(t, cluster)
	for name, actual := range map[string]bool{"trial": false, "real": true} {
		register(t, cluster, service.RehearseRequest{Run: name, Actual: actual}, limited, servicetest.Population)
		offered := strings.Contains(get(t, address+"run?run="+name), `id="stop"`)
		submit(t, address+"stop", "of=another&run="+name, "")
		if !must.Have(cluster.Run(t.Context(), name)).Computing() {
			t.Errorf("an old form has stopped %s", name)
		}
		submit(t, address+"stop", "run="+name, "")
		if stopped := !must.Have(cluster.Run(t.Context(), name)).Computing(); offered == actual || stopped == actual {
			t.Errorf("%s has the button: %v, and has stopped: %v", name, offered, stopped)
		}
	}
}
