package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestANodeThatIsCutOffAdmitsNobodyByAnOldList(t *testing.T) {
	for _, c := range []struct {
		age      time.Duration
		path     string
		admitted bool
	}{{0, "/v1/runs", true}, {RevokedWithin, "/v1/runs", false}, {time.Hour, "/healthz", true}} {
		d := revocationList{
			id:   new(pki.Identity),
			read: func(context.Context) ([]string, error) { return nil, fault.Unavailablef("no quorum") },
		}
		d.readAt.Store(new(time.Now().Add(-c.age)))
		err := d.admit(httptest.NewRequestWithContext(t.Context(), http.MethodGet, c.path, nil))
		if (err == nil) != c.admitted {
			t.Errorf("by a list %s old, a call to %s gives %v", c.age, c.path, err)
		}
	}
}
