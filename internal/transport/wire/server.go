package wire

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"halvard.example/rollcall/internal/transport/pki"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 5 * time.Minute
)

// Serve answers members of id's cluster on listener until ctx ends, and closes
// listener. It then hangs up without draining: every call is safe to repeat, and
// a caller is served sooner by another node than by one that is stopping.
func Serve(ctx context.Context, listener net.Listener, id *pki.Identity, handler http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler:     remembering(id, handler),
		TLSConfig:   id.ServerTLS(),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		HTTP2:             serverHTTP2(),
		// What is logged here is failed handshakes and panics in handlers.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // ServeTLS reports what matters.
	if err := server.ServeTLS(termListener{listener, id}, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// A termListener hangs up when its identity is renewed, so that each caller is judged by the new authorities.
type termListener struct {
	net.Listener
	id *pki.Identity
}

func (l termListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	watched := &watchedConn{Conn: raw, stop: make(chan func(), 1)}
	stop := context.AfterFunc(l.id.Term(), func() { _ = raw.Close() }) // The caller dials again.
	watched.stop <- func() { stop() }
	return watched, nil
}

// serverHTTP2 is patient, since a server only frees resources by hanging up,
// and its ping waits behind the megabytes that a slow reader has yet to take.
func serverHTTP2() *http.HTTP2Config {
	config := http2Config(5*time.Second, 3*time.Minute)
	config.WriteByteTimeout, config.MaxReceiveBufferPerConnection = time.Minute, 4<<20-1
	return config
}

// http2Config pings a connection that has been quiet, and gives it up if the
// answer takes longer than patience. The windows are large enough
// for a megabyte result to cross in one round trip. A client limits only its streams,
// so that an answer which nobody reads holds up no other.
func http2Config(quiet, patience time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		SendPingTimeout:           quiet,
		PingTimeout:               patience,
		WriteByteTimeout:          quiet + patience,
		MaxConcurrentStreams:      2000,
		MaxReadFrameSize:          frameBytes,
		MaxReceiveBufferPerStream: 2 << 20,
	}
}
