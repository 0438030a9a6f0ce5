package wire_test

import (
	"io"
	"net/http"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

// endless begins an answer, and never ends it.
var endless = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush() // The test would notice.
	<-r.Context().Done()
})

func expectCut(t *testing.T, stream io.ReadCloser) {
	t.Helper()
	defer stream.Close()
	if _, err := io.ReadAll(stream); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("the open answer ended with %v, want it cut off", err)
	}
}

func TestAServerShutsOutARevokedCaller(t *testing.T) {
	cluster := wiretest.New(t)
	server := cluster.Identity("replica-1", pki.Replica)
	current := func(*http.Request) error { return nil }
	address := cluster.ServeAs(server, wire.ShutOut(server, current, nil, endless))
	alice := cluster.Identity("alice", pki.Operator)
	client := wire.NewClient(alice, pki.Replica)
	open := must.Have(client.Stream(t.Context(), http.MethodGet, address, "/", nil))

	server.Revoked.Add(alice.KeyID())
	expectCut(t, open)
	if _, err := client.Stream(t.Context(), http.MethodGet, address, "/", nil); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("a new call gives %v, want it forbidden", err)
	}
	must.Have(cluster.Client("alice", pki.Operator, pki.Replica).
		Stream(t.Context(), http.MethodGet, address, "/", nil)).Close()
}

func TestAServerAdmitsNobodyUntilItsListIsFresh(t *testing.T) {
	cluster := wiretest.New(t)
	server := cluster.Identity("replica-1", pki.Replica)
	alice := cluster.Identity("alice", pki.Operator)
	refresh := func(r *http.Request) error {
		if r.URL.Path == "/cut-off" {
			return fault.Unavailablef("no quorum")
		}
		server.Revoked.Add(alice.KeyID())
		return nil
	}
	address := cluster.ServeAs(server, wire.ShutOut(server, refresh, nil, endless))
	client := wire.NewClient(alice, pki.Replica)
	if _, err := client.Stream(t.Context(), http.MethodGet, address, "/cut-off",
		nil); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("without a list: %v", err)
	}
	if _, err := client.Stream(t.Context(), http.MethodGet, address, "/", nil); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("with a list that has just arrived: %v", err)
	}
}

func TestAClientHangsUpOnARevokedServer(t *testing.T) {
	cluster := wiretest.New(t)
	server, caller := cluster.Identity("replica-1", pki.Replica), cluster.Identity("coordinator-1", pki.Coordinator)
	address := cluster.ServeAs(server, endless)
	client := wire.NewClient(caller, pki.Replica)
	open := must.Have(client.Stream(t.Context(), http.MethodGet, address, "/", nil))

	caller.Revoked.Add(server.KeyID())
	expectCut(t, open)
	if _, err := client.Stream(t.Context(), http.MethodGet, address, "/", nil); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("a new call gives %v, want no connection", err)
	}
}

func TestAHeraldReachesARevokedServerButNoOther(t *testing.T) {
	cluster := wiretest.New(t)
	server, caller := cluster.Identity("replica-1", pki.Replica), cluster.Identity("replica-4", pki.Replica)
	address := cluster.ServeAs(server, http.NotFoundHandler())
	caller.Revoked.Add(server.KeyID())
	for _, peer := range []pki.Peer{server.Peer, caller.Peer} {
		request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address, nil))
		response, err := wire.HeraldClient(caller, peer).Do(request)
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != (peer == server.Peer) {
			t.Errorf("a call to %s gave %v", peer.Name, err)
		}
	}
}
