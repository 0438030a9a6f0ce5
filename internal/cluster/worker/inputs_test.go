package worker

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func TestAFetchWaitsForAsLongAsBytesFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinatorEnd, entrance := net.Pipe()
		exit, workerEnd := net.Pipe()
		go wiretest.Trickle(exit, entrance, 20_000)
		go func() { _, _ = io.Copy(io.Discard, exit) }()
		coordinator, worker := link.Over(coordinatorEnd), link.Over(workerEnd)
		defer coordinator.Close()
		defer worker.Close()
		in, data := newInputs(), make([]byte, 2<<20)
		in.use(worker)
		coordinator.Send(link.Message{Blob: &link.Blob{Hash: journal.Hash(data), Data: data}})
		go func() {
			if m, err := worker.Receive(); err == nil {
				in.deliver(m.Blob)
			}
		}()
		if _, err := in.Blob(t.Context(), journal.Hash(data)); err != nil {
			t.Errorf("a blob that takes 105 s: %v", err)
		}
		began := time.Now()
		_, err := in.Blob(t.Context(), journal.Hash(nil))
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != fetchTimeout {
			t.Errorf("a blob that never comes: %v after %v", err, time.Since(began))
		}
	})
}
