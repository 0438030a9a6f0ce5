package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestANodeThatIsCutOffAdmitsNobodyByAnOldList(t *testing.T) {
	for _, c := range []struct {
		age      time.Duration
		path     string
		admitted bool
	}{{0, "/v1/runs", true}, {RevokedWithin, "/v1/runs", false}, {time.Hour, "/healthz", true}} {
		d := doorkeeper{
			id:   must.Have(must.Have(pki.NewAuthority()).Issue(pki.Peer{Name: "replica-1", Role: pki.Replica})),
			read: func(context.Context) ([]string, error) { return nil, fault.Unavailablef("no quorum") },
		}
		d.readAt.Store(new(time.Now().Add(-c.age)))
		admitted := false
		handler := d.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { admitted = true }))
		handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, c.path, nil))
		if admitted != c.admitted {
			t.Errorf("by a list %s old, a call to %s is admitted: %t", c.age, c.path, admitted)
		}
	}
}
