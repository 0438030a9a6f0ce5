package wire_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestHTTP10GetsOnlyAnswersWhoseEndShows(t *testing.T) {
	for kind, want := range map[string]int{"text/csv": 400, "application/x-ndjson": 400, "application/json": 200, "text/plain": 200} {
		mux, size := wire.NewMux(), 2<<20
		if kind == "text/plain" {
			size = 5000
		}
		mux.Handle("GET /", wire.Allow(pki.Viewer), func(w http.ResponseWriter, _ *http.Request) error {
			w.Header().Set("Content-Type", kind)
			_, _ = w.Write(make([]byte, size))
			return nil
		})
		for minor, want := range []int{want, 200} {
			request := httptest.NewRequestWithContext(wire.WithCaller(t.Context(), pki.Peer{Role: pki.Viewer}), http.MethodGet, "/", nil)
			request.ProtoMinor = minor
			answer := httptest.NewRecorder()
			mux.ServeHTTP(answer, request)
			if answer.Code != want || want == 200 && answer.Body.Len() != size {
				t.Errorf("%s over HTTP/1.%d got status %d", kind, minor, answer.Code)
			}
		}
	}
}
