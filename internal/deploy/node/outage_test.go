package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestAWorkersDialWaitsForTheQuorum(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	s.await("replica-1")
	s.stops["replica-2"]()
	s.stops["replica-3"]()
	s.start("coordinator-1", pki.Coordinator)
	client := wire.NewClient(s.member("worker", pki.Worker).Identity, pki.Coordinator)
	dialled := make(chan error, 1)
	go func() {
		stream, err := client.Upgrade(t.Context(), s.address("coordinator-1"), workerPath, nil)
		if err == nil {
			err = stream.Close()
		}
		dialled <- err
	}()
	select {
	case err := <-dialled:
		t.Fatalf("without a quorum, the dial ended with %v", err)
	case <-time.After(settleWithin + time.Second):
	}
	for _, name := range []string{"replica-2", "replica-3"} {
		s.start(name, pki.Replica)
	}
	if err := <-dialled; err != nil {
		t.Error(err)
	}
}

func TestAWorkerHearsTheListThroughItsCoordinatorAlone(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	s.start("coordinator-1", pki.Coordinator)
	worker := s.member("worker", pki.Worker)
	j := majorityJury(worker)
	defer j.dismiss()
	var dialled atomic.Bool
	j.client.Via(func(string) (string, error) {
		dialled.Store(true)
		return "", net.ErrClosed
	})
	s.eventually("a hearing needs no replica", func() bool {
		dialled.Store(false)
		_, err := j.hear(t.Context())
		return err == nil && !dialled.Load()
	})
}

// A farListener takes as long over a handshake as if its callers were half a second away.
type farListener struct{ net.Listener }

func (l farListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	time.Sleep(time.Second)
	return conn, err
}

func TestAWorkerWaitsLongerForTheListIfItsCoordinatorIsFar(t *testing.T) {
	testsize.Long(t)
	s := newEmptySite(t)
	id, port := s.member("coordinator-1", pki.Coordinator).Identity, farListener{s.port("coordinator-1")}
	accept := wire.Accept(func(context.Context, io.ReadWriteCloser) {})
	s.run(id.Name, func(ctx context.Context) error {
		return wire.Serve(ctx, port, id, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if accept(w, r) != nil { // The list is asked for, and never comes.
				<-r.Context().Done()
			}
		}), quiet)
	})
	worker := s.member("worker", pki.Worker)
	j := majorityJury(worker)
	defer j.dismiss()
	j.client.Via(func(string) (string, error) { return "", net.ErrClosed })
	dial := dialCoordinator(&revocationList{id: worker.Identity, read: j.hear}, j, workerPath)
	s.eventually("the dial outlasts the waits of a near network", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), settleWithin)
		defer cancel()
		began := time.Now()
		_, err := dial(ctx, s.address(id.Name))
		return err != nil && time.Since(began) > settleWithin+3*time.Second
	})
}
