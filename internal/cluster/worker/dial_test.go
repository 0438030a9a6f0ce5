package worker

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal/jobs"
)

// A dial takes three round trips, and the coordinator's first word one more.
func TestAFarWorkerSettlesWithOneCoordinator(t *testing.T) {
	for trip := 50 * time.Millisecond; trip < 1200*time.Millisecond; trip += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			w := must.Have(New(Config{Name: "worker", Dir: t.TempDir()}))
			defer w.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			var joins atomic.Int64
			coordinate := func(l *link.Link) {
				defer l.Close()
				if _, err := l.Receive(); err != nil { // The worker only wanted to know who answers.
					return
				}
				joins.Add(1)
				beat := link.Message{Hello: &link.Node{Model: jobs.Model, Protocol: link.Protocol}}
				for pause := trip; parallel.Sleep(ctx, pause); pause = time.Second / 5 {
					l.Send(beat)
				}
			}
			err := w.Run(ctx, []string{"one", "two"}, func(ctx context.Context, _ string) (io.ReadWriteCloser, error) {
				if !parallel.Sleep(ctx, 3*trip) {
					return nil, ctx.Err()
				}
				near, far := net.Pipe()
				go coordinate(link.Over(far))
				return near, nil
			})
			if n := joins.Load(); err != nil || n == 0 || n > 2 {
				t.Errorf("at a round trip of %v it joined %d times, and ended with %v", trip, n, err)
			}
		})
	}
}
