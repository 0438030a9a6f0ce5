package wire_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestHTTP10GetsOnlyAnswersWhoseEndShows(t *testing.T) {
	for kind, want := range map[string]int{"text/csv": 400, "application/x-ndjson": 400, "application/json": 200} {
		mux := wire.NewMux()
		mux.Handle("GET /", wire.Allow(pki.Viewer), func(w http.ResponseWriter, _ *http.Request) error {
			w.Header().Set("Content-Type", kind)
			_, err := io.WriteString(w, "{}")
			return err
		})
		for minor, want := range []int{want, 200} {
			request := httptest.NewRequestWithContext(wire.WithCaller(t.Context(), pki.Peer{Role: pki.Viewer}), http.MethodGet, "/", nil)
			request.ProtoMinor = minor
			answer := httptest.NewRecorder()
			mux.ServeHTTP(answer, request)
			if answer.Code != want {
				t.Errorf("%s over HTTP/1.%d got status %d", kind, minor, answer.Code)
			}
		}
	}
}
