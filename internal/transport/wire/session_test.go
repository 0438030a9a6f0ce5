package wire_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func TestASessionAsksForNoLessThanItHasSeen(t *testing.T) {
	cluster := wiretest.New(t)
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if visit := wire.VisitOf(r.Context()); visit != nil {
			visit.Quorate.Store(r.URL.Path == "/read")
			_, _ = fmt.Fprint(w, visit.Seen, visit.Confirmed)
		}
	})
	at := func(index uint64) string {
		return cluster.Serve("replica", pki.Replica, wire.Sessions(func() uint64 { return index }, echo))
	}
	behind, ahead := at(5), at(9)
	older := cluster.Serve("replica", pki.Replica, echo)
	client, session := cluster.Client("ann", pki.Operator, pki.Replica), wire.WithSession(t.Context())
	for i, call := range []struct {
		ctx                 context.Context
		address, path, want string
	}{
		{session, ahead, "/write", "0 false"},
		{session, behind, "/read", "9 false"},
		{session, behind, "/read", "9 true"},
		{wire.WithoutSession(session), older, "/read", ""},
		{wire.WithSession(t.Context()), ahead, "/read", "0 false"},
		{session, ahead, "/read", "9 true"},
		{session, older, "/read", ""},
		{session, ahead, "/read", "9 false"},
		{session, ahead, "/read", "9 false"},
	} {
		if got := must.Have(client.Bytes(call.ctx, "GET", call.address, call.path, nil)); string(got) != call.want {
			t.Errorf("call %d asked for %q, want %q", i, got, call.want)
		}
	}
}
