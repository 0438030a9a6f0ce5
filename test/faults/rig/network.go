//go:build linux

package rig

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"sync"
)

// network carries every connection between members, and can hold back what one sends to another.
//
// Each listening node has a relay at its published address. Replicas tell each other that address, so
// a port cannot show who is calling. The relay therefore ends TLS with the node's own certificate,
// reads the caller's name, and calls the node with the caller's certificate.
type network struct {
	site string // the folder of the cluster's authority

	mu      sync.Mutex
	cuts    []*cut
	changed chan struct{} // closed when a cut ends
}

// A cut stops what some members send to some others, whichever of them opened the connection.
type cut struct {
	from, to []string
	over     int  // it lets messages of up to so many bytes pass, unless they queue behind a larger one
	resets   bool // break the connection; otherwise deliver late, when the cut ends
	// ration is how many bytes of larger messages it still lets pass. It calls spent, unless nil, when it stops one.
	ration int
	spent  func()
}

// sever adds a cut, and returns the function that ends it.
func (n *network) sever(c cut) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, &c)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == &c })
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

func (n *network) cutBetween(from, to string, bytes int) (*cut, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.cuts {
		if !slices.Contains(c.from, from) || !slices.Contains(c.to, to) || bytes <= c.over {
			continue
		}
		c.ration -= bytes
		if c.ration >= 0 {
			continue
		}
		if c.spent != nil {
			c.spent()
		}
		return c, n.changed
	}
	return nil, nil
}

// relay passes connections on to a node until the listener is closed.
func (n *network) relay(ctx context.Context, listener net.Listener, to *node) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go n.connect(ctx, conn, to)
	}
}

func (n *network) connect(ctx context.Context, conn net.Conn, to *node) {
	defer conn.Close()
	direct, err := new(net.Dialer).DialContext(ctx, "tcp", to.listen)
	if err != nil {
		return
	}
	defer direct.Close()

	server := to.identity.Clone()
	server.ClientAuth, server.ClientCAs = tls.RequireAndVerifyClientCert, server.RootCAs
	server.NextProtos = []string{"h2", "http/1.1"}
	caller := tls.Server(conn, server)
	if caller.HandshakeContext(ctx) != nil {
		return
	}
	agreed := caller.ConnectionState()
	from := agreed.PeerCertificates[0].Subject.CommonName

	certificate, err := n.credentials(agreed.PeerCertificates[0])
	if err != nil {
		to.problem(err)
		return
	}
	client := to.identity.Clone()
	client.Certificates = []tls.Certificate{certificate}
	client.ServerName, _, _ = net.SplitHostPort(to.listen)
	if agreed.NegotiatedProtocol != "" {
		client.NextProtos = []string{agreed.NegotiatedProtocol}
	}
	callee := tls.Client(direct, client)

	// When one end closes, what it had sent is still delivered, however late.
	var directions sync.WaitGroup
	carry := func(dst *tls.Conn, src io.Reader, from, to string) {
		_, _ = io.Copy(wire{ctx, n, from, to, dst}, src) // any error ends the connection, as its end does
		_ = dst.NetConn().Close()
	}
	directions.Go(func() { carry(callee, caller, from, to.name) })
	directions.Go(func() { carry(caller, callee, to.name, from) })
	directions.Wait()
}

// credentials returns a caller's certificate and key. `cluster revoke` makes itself
// a certificate that it never stores, so for that the authority signs a like one.
func (n *network) credentials(caller *x509.Certificate) (tls.Certificate, error) {
	folder := filepath.Join(n.site, "members", caller.Subject.CommonName)
	own, err := tls.LoadX509KeyPair(filepath.Join(folder, "cert.pem"), filepath.Join(folder, "key.pem"))
	if !errors.Is(err, fs.ErrNotExist) {
		return own, err
	}
	authority, err := tls.LoadX509KeyPair(filepath.Join(n.site, "authority", "ca.pem"),
		filepath.Join(n.site, "authority", "ca-key.pem"))
	if err != nil {
		return own, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return own, err
	}
	like, err := x509.CreateCertificate(rand.Reader, caller, authority.Leaf, key.Public(), authority.PrivateKey)
	return tls.Certificate{Certificate: [][]byte{like}, PrivateKey: key}, err
}

// wire is one direction of a connection.
type wire struct {
	ctx      context.Context
	network  *network
	from, to string
	dst      io.Writer
}

func (w wire) Write(data []byte) (int, error) {
	for {
		c, healed := w.network.cutBetween(w.from, w.to, len(data))
		if c == nil {
			return w.dst.Write(data)
		}
		if c.resets {
			return 0, net.ErrClosed
		}
		select {
		case <-healed:
		case <-w.ctx.Done():
			return 0, w.ctx.Err()
		}
	}
}
