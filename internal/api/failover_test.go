package api

import (
	"context"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

// A fakeNode answers probes and calls as it is told to.
type fakeNode struct {
	probe, call wire.Handler
	calls       atomic.Int32
}

func healthy(w http.ResponseWriter, _ *http.Request) error { return wire.WriteBytes(w, []byte("done")) }

func frozen(_ http.ResponseWriter, r *http.Request) error {
	<-r.Context().Done()
	return r.Context().Err()
}

func failing(err error) wire.Handler {
	return func(http.ResponseWriter, *http.Request) error { return err }
}

// serveFakes returns peers that ask the first node first.
func serveFakes(t *testing.T, nodes ...*fakeNode) *peers {
	t.Helper()
	cluster := wiretest.New(t)
	var addresses []string
	for _, node := range nodes {
		mux := wire.NewMux()
		mux.Handle("GET /ready", wire.Allow(pki.Operator), node.probe)
		mux.Handle("POST /call", wire.Allow(pki.Operator), func(w http.ResponseWriter, r *http.Request) error {
			node.calls.Add(1)
			return node.call(w, r)
		})
		addresses = append(addresses, cluster.Serve("replica", pki.Replica, mux))
	}
	p := newPeers(cluster.Client("ann", pki.Operator, pki.Replica), addresses, "replica", "/ready")
	p.preferred.Store(0)
	return p
}

func TestCallPassesFrozenAndUnavailableNodes(t *testing.T) {
	p := serveFakes(t,
		&fakeNode{probe: frozen, call: frozen},
		&fakeNode{probe: healthy, call: failing(fault.Unavailablef("no quorum"))},
		&fakeNode{probe: healthy, call: healthy})
	if body, err := p.call(t.Context(), http.MethodPost, "/call", nil); err != nil || string(body) != "done" {
		t.Fatalf("got %q, %v", body, err)
	}
	if next := p.preferred.Load(); next != 2 {
		t.Errorf("the next call would begin at node %d, not at the one that answered", next)
	}
}

func TestCallKeepsTryingUntilANodeRecovers(t *testing.T) {
	recovering := &fakeNode{probe: frozen}
	recovering.call = func(w http.ResponseWriter, r *http.Request) error {
		if recovering.calls.Load() < 4 {
			return fault.Unavailablef("catching up")
		}
		return healthy(w, r)
	}
	p := serveFakes(t, &fakeNode{probe: frozen, call: frozen}, recovering)
	if _, err := p.call(t.Context(), http.MethodPost, "/call", nil); err != nil {
		t.Fatal(err)
	}
}

func TestRefusalIsFinal(t *testing.T) {
	refusing := func() *fakeNode {
		return &fakeNode{probe: healthy, call: failing(fault.Refusedf("the gate is closed"))}
	}
	p := serveFakes(t, refusing(), refusing())
	if _, err := p.call(t.Context(), http.MethodPost, "/call", nil); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v, want the refusal", err)
	}
}

func TestNoQuorumEndsWithTheContext(t *testing.T) {
	p := serveFakes(t, &fakeNode{probe: frozen, call: frozen}, &fakeNode{probe: frozen, call: frozen})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := p.call(ctx, http.MethodPost, "/call", nil); fault.ExitCode(err) != 4 {
		t.Errorf("got %v, want exit code 4", err)
	}
}

func TestACoordinatorOfAnotherModelIsPassedOver(t *testing.T) {
	old := func() *fakeNode {
		return &fakeNode{probe: healthy, call: failing(fault.Refusedf("this release has model 1"))}
	}
	for want, second := range map[fault.Kind]*fakeNode{"": {probe: healthy, call: healthy}, fault.Refused: old()} {
		p := serveFakes(t, old(), second)
		p.relayed = true
		if _, err := p.call(t.Context(), http.MethodPost, "/call", nil); fault.KindOf(err) != want {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARemovedReplicaDoesNotHandItsOwnRefusalOn(t *testing.T) {
	p := serveFakes(t, &fakeNode{probe: healthy, call: failing(fault.New(fault.Forbidden, "replica-2 was revoked"))})
	p.relayed = true
	if _, err := p.call(t.Context(), http.MethodPost, "/call", nil); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("got %v of kind %q, which sends no client to another replica", err, fault.KindOf(err))
	}
}

func TestACallIsNotGivenUpBeforeEveryNodeHasHadIt(t *testing.T) {
	p := serveFakes(t,
		&fakeNode{probe: healthy, call: failing(fault.Unavailablef("no coordinator could answer"))},
		&fakeNode{probe: healthy, call: healthy})
	p.patience = 0 // As if the first had taken all of it.
	if _, err := p.call(t.Context(), http.MethodPost, "/call", nil); err != nil {
		t.Error(err)
	}
}

// dropping returns a node that passes its probes, and gives no whole answer to its first calls.
func dropping(calls int32) *fakeNode {
	probed := make(chan struct{})
	node := &fakeNode{}
	node.probe = func(w http.ResponseWriter, r *http.Request) error {
		select {
		case probed <- struct{}{}:
		default:
		}
		return healthy(w, r)
	}
	node.call = func(w http.ResponseWriter, r *http.Request) error {
		if node.calls.Load() > calls {
			return healthy(w, r)
		}
		for range 2 { // By the second probe, the caller has heard of the first.
			select {
			case <-probed:
			case <-r.Context().Done():
			}
		}
		_ = healthy(w, r)
		return context.Canceled
	}
	return node
}

func TestACallThatHealthyNodesKeepDroppingIsGivenUp(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	first := dropping(math.MaxInt32)
	p := serveFakes(t, first, dropping(math.MaxInt32))
	p.patience = 0
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(giveUpAfter, cancel).Stop()
	_, err := p.call(ctx, http.MethodPost, "/call", nil)
	if ctx.Err() != nil || fault.KindOf(err) != fault.Unavailable {
		t.Errorf("got %v after %d rounds, and had to be ended: %v", err, first.calls.Load(), ctx.Err() != nil)
	}
}

func TestACallOutlastsRestartsOfItsNodes(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	p := serveFakes(t, dropping(4), dropping(4))
	p.patience = 0
	if _, err := p.call(t.Context(), http.MethodPost, "/call", nil); err != nil {
		t.Error(err)
	}
}
