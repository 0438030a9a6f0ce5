// Package wiretest runs real mutual-TLS servers and clients on loopback for tests.
package wiretest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// A Cluster is a throwaway authority. Whatever it starts ends with the test.
type Cluster struct {
	t         testing.TB
	authority *pki.Authority
}

// New creates a cluster with an identity of its own.
func New(t testing.TB) *Cluster {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{t, authority}
}

// Identity issues a certificate.
func (c *Cluster) Identity(name string, role pki.Role) *pki.Identity {
	c.t.Helper()
	id, err := c.authority.Issue(pki.Peer{Name: name, Role: role})
	if err != nil {
		c.t.Fatal(err)
	}
	return id
}

// Client returns a client with a new certificate.
func (c *Cluster) Client(name string, role pki.Role, serverRoles ...pki.Role) *wire.Client {
	c.t.Helper()
	client := wire.NewClient(c.Identity(name, role), serverRoles...)
	c.t.Cleanup(client.Close)
	return client
}

// Serve runs handler on a free loopback port and returns its address.
func (c *Cluster) Serve(name string, role pki.Role, handler http.Handler) string {
	c.t.Helper()
	return c.ServeAs(c.Identity(name, role), handler)
}

// ServeAs is Serve with a given certificate.
func (c *Cluster) ServeAs(id *pki.Identity, handler http.Handler) string {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- wire.Serve(ctx, listener, id, handler, slog.New(slog.DiscardHandler)) }()
	c.t.Cleanup(func() {
		stop()
		if err := <-done; err != nil {
			c.t.Errorf("serving as %s: %v", id.Name, err)
		}
	})
	return listener.Addr().String()
}
