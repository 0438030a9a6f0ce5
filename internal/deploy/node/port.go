package node

import (
	"context"
	"net/http"

	"halvard.example/rollcall/internal/transport/wire"
)

// A port takes a node's calls, which wait until the node has routes.
type port struct {
	routes        http.Handler
	ready, closed chan struct{}
	stop          context.CancelFunc
	err           error // set before closed is
}

func openPort(ctx context.Context, cfg Config) *port {
	p := &port{ready: make(chan struct{}), closed: make(chan struct{})}
	ctx, p.stop = context.WithCancel(ctx)
	go func() {
		defer close(p.closed)
		p.err = wire.Serve(ctx, cfg.Listener, cfg.Identity, p, cfg.Log)
	}()
	return p
}

func (p *port) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-p.ready:
		p.routes.ServeHTTP(w, r)
	case <-r.Context().Done():
		panic(http.ErrAbortHandler) // Or else the caller would get an empty answer with status 200.
	}
}

// serve answers by the routes until ctx ends.
func (p *port) serve(ctx context.Context, routes http.Handler) error {
	p.routes = routes
	close(p.ready)
	defer context.AfterFunc(ctx, p.stop)()
	<-p.closed
	return p.err
}

func (p *port) close() {
	p.stop()
	<-p.closed
}
