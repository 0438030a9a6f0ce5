package api_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// A stalledReader takes nothing of its answer until it is resumed.
type stalledReader struct {
	*httptest.ResponseRecorder
	began   func()
	resumed context.Context
}

func (s stalledReader) Write(data []byte) (int, error) {
	s.began()
	<-s.resumed.Done()
	return s.ResponseRecorder.Write(data)
}

func TestDownloadsThatAreNotReadWaitForEachOther(t *testing.T) {
	cluster, mux := mounted()
	must.Have(cluster.Rehearse(t.Context(), rehearsal("r")))
	cluster.Compute(t, "r")
	viewer := wire.WithCaller(t.Context(), pki.Peer{Name: "ann", Role: pki.Viewer})
	resumed, resume := context.WithCancel(t.Context())
	var begun atomic.Int64
	var readers sync.WaitGroup
	const downloads, most = 20, 8
	for range downloads {
		readers.Go(func() {
			reader := stalledReader{httptest.NewRecorder(), sync.OnceFunc(func() { begun.Add(1) }), resumed}
			mux.ServeHTTP(reader, httptest.NewRequestWithContext(viewer, http.MethodGet, "/v1/runs/r/verdicts", nil))
			if reader.Code != http.StatusOK || reader.Body.Len() == 0 {
				t.Errorf("a download got status %d", reader.Code)
			}
		})
	}
	for begun.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Second / 2)
	if held := begun.Load(); held > most {
		t.Errorf("%d downloads are held at once", held)
	}
	resume()
	readers.Wait()
}

// A timedReader notes whether each write to it had a deadline.
type timedReader struct {
	*httptest.ResponseRecorder
	deadline time.Time
	untimed  bool
}

func (r *timedReader) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *timedReader) Write(data []byte) (int, error) {
	r.untimed = r.untimed || r.deadline.IsZero()
	return r.ResponseRecorder.Write(data)
}

type backedUp struct{ service.Service }

func (backedUp) Backup(_ context.Context, w io.Writer) error {
	_, err := io.WriteString(w, "all")
	return err
}

func TestABackupHasAWriteDeadline(t *testing.T) {
	mux := wire.NewMux()
	api.Mount(mux, backedUp{})
	operator := wire.WithCaller(t.Context(), pki.Peer{Name: "ann", Role: pki.Operator})
	reader := &timedReader{ResponseRecorder: httptest.NewRecorder()}
	mux.ServeHTTP(reader, httptest.NewRequestWithContext(operator, http.MethodGet, "/v1/backup", nil))
	if reader.untimed || reader.Body.String() != "all" {
		t.Errorf("untimed is %t, and the answer %q", reader.untimed, reader.Body)
	}
}
