package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"
)

// serveHealth answers the probes of a load balancer or an orchestrator, which have no certificate. Anybody who
// reaches the port may ask, so an answer holds only the node's condition, and no name, path or address.
func (f *frame) serveHealth(ctx context.Context) error {
	const timeout = 5 * time.Second
	mux := http.NewServeMux()
	alive := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") }
	mux.HandleFunc("GET /livez", alive)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if condition := f.report().Condition; condition != "" {
			http.Error(w, string(condition), http.StatusServiceUnavailable)
			return
		}
		alive(w, r)
	})
	server := &http.Server{
		Handler: mux, ReadTimeout: timeout, WriteTimeout: timeout, MaxHeaderBytes: 8 << 10,
		ErrorLog: slog.NewLogLogger(f.Log.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports what matters.
	if err := server.Serve(f.Health); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
