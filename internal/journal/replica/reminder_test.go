package replica

import (
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// A farWay opens a new connection for each request, over a round trip of a second.
type farWay struct{ arrived chan struct{} }

func (w farWay) RoundTrip(r *http.Request) (*http.Response, error) {
	defer r.Body.Close()
	time.Sleep(time.Second)
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil {
		trace.ConnectDone("tcp", r.Host, nil)
	}
	if !parallel.Sleep(r.Context(), 3*time.Second/2) {
		return nil, r.Context().Err()
	}
	close(w.arrived)
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestAReminderReachesAFarReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		way := farWay{make(chan struct{})}
		client := func(string) *http.Client { return &http.Client{Transport: way} }
		r := newRoute(Config{Client: client, Herald: client}, "far", slog.New(slog.DiscardHandler), func() {})
		r.moveTo("https://far")
		go r.reminders.run(t.Context())
		r.enqueue(Message{reminder: true})
		select {
		case <-way.arrived:
		case <-time.After(time.Minute):
			t.Error("it was given up on its way")
		}
	})
}
