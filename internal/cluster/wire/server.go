package wire

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"halvard.example/rollcall/internal/cluster/pki"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 5 * time.Minute
	stopGrace     = 250 * time.Millisecond
)

// Serve answers members of id's cluster on listener until ctx ends. That also
// ends every request's context, so long waits return at once. It closes listener.
func Serve(ctx context.Context, listener net.Listener, id *pki.Identity, handler http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         id.ServerTLS(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		// A server only frees resources by hanging up, so it is the patient side.
		HTTP2: http2Config(5*time.Second, 10*time.Second),
		// What is logged here is failed handshakes and panics in handlers.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.ServeTLS(listener, "", "") }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close() // Its only error is the listener's, which is closed already.
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// http2Config pings a connection that has been quiet, and gives it up if the
// answer takes longer than patience. The frames and windows are large enough
// for a megabyte result to cross in one round trip.
func http2Config(quiet, patience time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		SendPingTimeout:               quiet,
		PingTimeout:                   patience,
		WriteByteTimeout:              quiet + patience,
		MaxConcurrentStreams:          2000,
		MaxReadFrameSize:              256 << 10,
		MaxReceiveBufferPerStream:     2 << 20,
		MaxReceiveBufferPerConnection: 4<<20 - 1,
	}
}
