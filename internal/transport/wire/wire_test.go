package wire_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func whoami(w http.ResponseWriter, r *http.Request) error {
	return wire.WriteJSON(w, wire.Caller(r.Context()))
}

func serve(t *testing.T, rule wire.Rule, handler wire.Handler) (cluster *wiretest.Cluster, address string) {
	t.Helper()
	mux := wire.NewMux()
	mux.Handle("POST /", rule, handler)
	cluster = wiretest.New(t)
	return cluster, cluster.Serve("replica-1", pki.Replica, mux)
}

func TestRouteAdmitsOnlyItsRoles(t *testing.T) {
	for _, rule := range []wire.Rule{{}, wire.Allow(pki.Operator), wire.Allow(pki.Replica, pki.Viewer)} {
		cluster, address := serve(t, rule, whoami)
		for _, role := range pki.Roles() {
			var got pki.Peer
			err := cluster.Client("ada", role, pki.Replica).JSON(t.Context(), http.MethodPost, address, "/", nil, &got)
			if !slices.Contains(rule.Roles, role) {
				if fault.KindOf(err) != fault.Forbidden {
					t.Errorf("%s on a route for %v: got %v, want forbidden", role, rule.Roles, err)
				}
			} else if err != nil || got != (pki.Peer{Name: "ada", Role: role}) {
				t.Errorf("%s on a route for %v: got %v, %v", role, rule.Roles, got, err)
			}
		}
	}
}

func TestClientRefusesStrangers(t *testing.T) {
	cluster, address := serve(t, wire.Allow(pki.Roles()...), whoami)
	for name, client := range map[string]*wire.Client{
		"another role":    cluster.Client("ada", pki.Operator, pki.Coordinator),
		"another cluster": wiretest.New(t).Client("ada", pki.Operator, pki.Replica),
	} {
		if _, err := client.Bytes(t.Context(), http.MethodPost, address, "/", nil); !errors.Is(err, pki.ErrStranger) {
			t.Errorf("a server of %s: got %v", name, err)
		}
	}
}

func TestServerRefusesStrangers(t *testing.T) {
	cluster, address := serve(t, wire.Allow(pki.Roles()...), whoami)
	stranger := wiretest.New(t).Identity("ada", pki.Operator).ClientTLS()
	for name, holder := range map[string]*tls.Config{"no certificate": {}, "another cluster's certificate": stranger} {
		config := cluster.Identity("ada", pki.Operator).ClientTLS(pki.Replica)
		config.GetClientCertificate = holder.GetClientCertificate
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config}}
		if response, err := client.Post("https://"+address, "", nil); err == nil {
			response.Body.Close()
			t.Errorf("a client with %s got %s", name, response.Status)
		}
	}
}

func TestErrorKeepsKindPlaceAndFix(t *testing.T) {
	sent := fault.BadInputf("no such key").At("plan.yaml", 7).WithFix("add it to keys")
	cluster, address := serve(t, wire.Allow(pki.Operator),
		func(http.ResponseWriter, *http.Request) error { return sent })
	_, err := cluster.Client("ada", pki.Operator, pki.Replica).Bytes(t.Context(), http.MethodPost, address, "/", nil)
	if fault.KindOf(err) != fault.BadInput || err.Error() != sent.Error() {
		t.Errorf("got %v, want %v", err, sent)
	}
}

func TestLargeRequestIsRefused(t *testing.T) {
	cluster, address := serve(t, wire.Allow(pki.Operator).Limit(10),
		func(_ http.ResponseWriter, r *http.Request) error {
			_, err := wire.ReadBytes(r)
			return err
		})
	client := cluster.Client("ada", pki.Operator, pki.Replica)
	if _, err := client.Bytes(t.Context(), http.MethodPost, address, "/", make([]byte, 10)); err != nil {
		t.Errorf("a request at the limit: %v", err)
	}
	for name, body := range map[string]io.Reader{
		"stated":   bytes.NewReader(make([]byte, 11)),
		"unstated": io.MultiReader(bytes.NewReader(make([]byte, 11))),
	} {
		_, err := client.Stream(t.Context(), http.MethodPost, address, "/", body)
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), "limit of 10 bytes") {
			t.Errorf("a request of %s length: got %v", name, err)
		}
	}
}

func TestReadJSONIsStrict(t *testing.T) {
	cluster, address := serve(t, wire.Allow(pki.Operator), func(_ http.ResponseWriter, r *http.Request) error {
		return wire.ReadJSON(r, &struct{ Step string }{})
	})
	client := cluster.Client("ada", pki.Operator, pki.Replica)
	for body, want := range map[string]fault.Kind{
		`{"step": "revoke"}`: "", `{"stpe": "revoke"}`: fault.BadInput, `{} {}`: fault.BadInput, ``: fault.BadInput,
	} {
		if _, err := client.Bytes(t.Context(), http.MethodPost, address, "/", []byte(body)); fault.KindOf(err) != want {
			t.Errorf("%q: got %v, want kind %q", body, err, want)
		}
	}
}

func TestHalfAnAnswerIsNoAnswer(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		cluster, address := serve(t, wire.Allow(pki.Operator), func(w http.ResponseWriter, _ *http.Request) error {
			w.WriteHeader(status)
			return errors.Join(wire.WriteBytes(w, []byte(`{"err`)), http.NewResponseController(w).Flush(),
				errors.New("the power failed"))
		})
		_, err := cluster.Client("ada", pki.Operator, pki.Replica).
			Bytes(t.Context(), http.MethodPost, address, "/", nil)
		if !errors.Is(err, wire.ErrUnreachable) {
			t.Errorf("status %d: got %v", status, err)
		}
	}
}

// freezer is a listener whose connections can fall silent, like those of a
// paused process.
type freezer struct {
	net.Listener
	frozen atomic.Bool
}

type freezableConn struct {
	net.Conn
	frozen *atomic.Bool
}

func (f *freezer) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return freezableConn{conn, &f.frozen}, err
}

func (c freezableConn) Write(data []byte) (int, error) {
	if c.frozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentServerIsNoticedAndReachedAgain(t *testing.T) {
	testsize.Long(t)
	cluster := wiretest.New(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener, mux := &freezer{Listener: inner}, wire.NewMux()
	mux.Handle("GET /", wire.Allow(pki.Viewer), whoami)
	id := cluster.Identity("replica-1", pki.Replica)
	var server sync.WaitGroup
	server.Go(func() { _ = wire.Serve(t.Context(), listener, id, mux, slog.New(slog.DiscardHandler)) })
	t.Cleanup(server.Wait)

	client := cluster.Client("ada", pki.Viewer, pki.Replica)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, frozen := range []bool{false, true, false} {
		listener.frozen.Store(frozen)
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() {
				_, err := client.Bytes(ctx, http.MethodGet, inner.Addr().String(), "/", nil)
				if errors.Is(err, wire.ErrUnreachable) != frozen || ctx.Err() != nil {
					t.Errorf("frozen=%v: got %v", frozen, err)
				}
			})
		}
		calls.Wait()
	}
}

func TestUpgradedStreamOutlivesItsDial(t *testing.T) {
	mux := wire.NewMux()
	mux.Handle("GET /echo", wire.Allow(pki.Worker), wire.Accept(func(_ context.Context, stream io.ReadWriteCloser) {
		_, _ = io.Copy(stream, stream)
	}))
	cluster := wiretest.New(t)
	address := cluster.Serve("coordinator-1", pki.Coordinator, mux)
	if _, err := cluster.Client("ada", pki.Viewer, pki.Coordinator).
		Upgrade(t.Context(), address, "/echo", nil); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("a viewer: got %v, want forbidden", err)
	}

	dial, cancel := context.WithCancel(t.Context())
	stream, err := cluster.Client("worker", pki.Worker, pki.Coordinator).Upgrade(dial, address, "/echo", nil)
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	sent, got := bytes.Repeat([]byte("rollcall"), wire.DefaultLimit), make([]byte, 8*wire.DefaultLimit)
	go func() { _, _ = stream.Write(sent) }()
	if _, err := io.ReadFull(stream, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the echo differs: %v", err)
	}
}

func TestPeerClientChecksTheName(t *testing.T) {
	cluster, address := serve(t, wire.Allow(pki.Replica), whoami)
	for name, stranger := range map[string]bool{"replica-1": false, "replica-2": true} {
		client := wire.PeerClient(cluster.Identity("replica-3", pki.Replica), pki.Peer{Name: name, Role: pki.Replica})
		response, err := client.Post("https://"+address, "", nil)
		if err == nil {
			response.Body.Close()
		}
		if errors.Is(err, pki.ErrStranger) != stranger {
			t.Errorf("expecting %s: got %v", name, err)
		}
	}
}

func TestUpgradeKeepsTheFirstByteOfAQuickClient(t *testing.T) {
	mux := wire.NewMux()
	mux.Handle("GET /echo", wire.Allow(pki.Worker), wire.Accept(func(_ context.Context, stream io.ReadWriteCloser) {
		_, _ = io.Copy(stream, stream)
	}))
	cluster := wiretest.New(t)
	address := cluster.Serve("coordinator-1", pki.Coordinator, mux)
	client := cluster.Client("worker", pki.Worker, pki.Coordinator)
	var crowd sync.WaitGroup
	for range 16 {
		crowd.Go(func() {
			for range 30 {
				stream, err := client.Upgrade(t.Context(), address, "/echo", nil)
				if err != nil {
					t.Error(err)
					return
				}
				first := make([]byte, 1)
				_, _ = io.WriteString(stream, "ab")
				if _, err := io.ReadFull(stream, first); err != nil || string(first) != "a" {
					t.Errorf("the echo of \"ab\" begins with %q (%v)", first, err)
				}
				stream.Close()
			}
		})
	}
	crowd.Wait()
}
