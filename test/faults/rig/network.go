//go:build linux

package rig

import (
	"bytes"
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
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// network carries every connection between members, and can hold back what one sends to another.
//
// Each listening node has a relay at its published address. Replicas tell each other that address, so
// a port cannot show who is calling. The relay therefore ends TLS with the node's own certificate,
// reads the caller's name, and calls the node with the caller's certificate.
type network struct {
	site string // the folder of the cluster's authority
	// keys holds the credentials of each certificate that has called, since a new one takes over its folder.
	keys     sync.Map
	repeats  atomic.Pointer[repeats]
	distance Distance

	mu      sync.Mutex
	cuts    []*cut
	taps    []*tap
	changed chan struct{} // closed when a cut ends
}

// A cut stops what some members send to some others, whichever of them opened the connection.
type cut struct {
	from, to []string
	over     int  // it lets messages of up to so many bytes pass, unless they queue behind a larger one
	resets   bool // break the connection; otherwise deliver late, when the cut ends
	// naming, unless empty, lets all pass that does not hold this text.
	naming string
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

// inEachBatch is a part of the sender's title, which every batch of a replica's stream has.
const inEachBatch = " (replica-"

// weight is the size of a message. Only the first batch of a replica's stream describes its types, but each counts as
// if it did, so that one size tells heartbeats from writes.
func weight(data []byte) int {
	const typeBytes = 640
	if bytes.Contains(data, []byte(inEachBatch)) && !bytes.Contains(data, []byte("Messages")) {
		return len(data) + typeBytes
	}
	return len(data)
}

func (n *network) cutBetween(from, to string, data []byte) (*cut, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.cuts {
		if !slices.Contains(c.from, from) || !slices.Contains(c.to, to) || weight(data) <= c.over ||
			!bytes.Contains(data, []byte(c.naming)) {
			continue
		}
		c.ration -= len(data)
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

// A tap sees all that some members send to some others, and holds each piece back until it returns.
type tap struct {
	from, to []string
	see      func(data []byte)
}

// listen adds a tap, and returns the function that removes it.
func (n *network) listen(t tap) (remove func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.taps = append(n.taps, &t)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.taps = slices.DeleteFunc(n.taps, func(other *tap) bool { return other == &t })
	}
}

func (n *network) show(from, to string, data []byte) {
	n.mu.Lock()
	taps := slices.Clone(n.taps)
	n.mu.Unlock()
	for _, t := range taps {
		if slices.Contains(t.from, from) && slices.Contains(t.to, to) {
			t.see(data)
		}
	}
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

	server := to.identity.Load().Clone()
	server.RootCAs = n.authorities(server.RootCAs)
	server.ClientAuth, server.ClientCAs = tls.RequireAndVerifyClientCert, server.RootCAs
	server.NextProtos = []string{"h2", "http/1.1"}
	caller := tls.Server(conn, server)
	if caller.HandshakeContext(ctx) != nil {
		return
	}
	agreed := caller.ConnectionState()
	from := agreed.PeerCertificates[0].Subject.CommonName

	time.Sleep(2 * n.distance.between(from, to.name)) // The handshakes of TCP and TLS.

	certificate, err := n.credentials(agreed.PeerCertificates[0])
	if err != nil {
		to.problem(err)
		return
	}
	client := to.identity.Load().Clone()
	client.Certificates, client.RootCAs = []tls.Certificate{certificate}, server.RootCAs
	client.ServerName, _, _ = net.SplitHostPort(to.listen)
	if agreed.NegotiatedProtocol != "" {
		client.NextProtos = []string{agreed.NegotiatedProtocol}
	}
	callee := tls.Client(direct, client)

	// When one end closes, what it had sent is still delivered, however late.
	var directions sync.WaitGroup
	carry := func(dst *tls.Conn, src io.Reader, from, to string) {
		far, stop := n.distance.delay(from, to, src)
		defer stop()
		_, _ = io.Copy(wire{ctx, n, from, to, n.repeating(from, to, dst)}, far) // any error ends the connection
		_ = dst.NetConn().Close()
	}
	directions.Go(func() { carry(callee, caller, from, to.name) })
	directions.Go(func() { carry(caller, callee, to.name, from) })
	directions.Wait()
}

// authorities adds those of a rotation that is under way, so that a relay turns nobody away whom its node would take.
func (n *network) authorities(known *x509.CertPool) *x509.CertPool {
	text, _ := os.ReadFile(filepath.Join(n.site, "authority", "ca.pem")) // Without it, there are no others.
	pool := known.Clone()
	pool.AppendCertsFromPEM(text)
	return pool
}

// credentials returns a caller's certificate and key.
func (n *network) credentials(caller *x509.Certificate) (tls.Certificate, error) {
	if known, ok := n.keys.Load(string(caller.Raw)); ok {
		return known.(tls.Certificate), nil
	}
	own, err := n.readCredentials(caller)
	if err == nil {
		n.keys.Store(string(caller.Raw), own)
	}
	return own, err
}

// readCredentials looks in a caller's folder. `cluster revoke` makes itself a
// certificate that it never stores, so for that the authority signs a like one.
func (n *network) readCredentials(caller *x509.Certificate) (tls.Certificate, error) {
	folder := filepath.Join(n.site, "members", caller.Subject.CommonName)
	own, err := loadPair(filepath.Join(folder, "cert.pem"), filepath.Join(folder, "key.pem"))
	if !errors.Is(err, fs.ErrNotExist) {
		return own, err
	}
	authority, err := loadPair(filepath.Join(n.site, "authority", "ca.pem"),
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

// loadPair waits a moment for a rotation that has replaced one of the files, and not yet the other.
func loadPair(certFile, keyFile string) (pair tls.Certificate, err error) {
	for range 100 {
		pair, err = tls.LoadX509KeyPair(certFile, keyFile)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return pair, err
}

// wire is one direction of a connection.
type wire struct {
	ctx      context.Context
	network  *network
	from, to string
	dst      io.Writer
}

func (w wire) Write(data []byte) (int, error) {
	w.network.show(w.from, w.to, data)
	for {
		c, healed := w.network.cutBetween(w.from, w.to, data)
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
