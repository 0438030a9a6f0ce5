package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/pki"
)

// ErrRevoked is what a member is told once its certificate has been revoked.
func ErrRevoked(name string) error {
	return fault.New(fault.Forbidden, "the certificate of %s was revoked", name).
		WithFix("get a new one from `rollcall cluster issue`")
}

// revokedHeader marks that refusal.
const revokedHeader = "Rollcall-Revoked"

// connKey finds the connection in the context of a request that [Serve] took.
type connKey struct{}

// A LastWord may answer a revoked caller in place of the refusal, and reports whether it did.
type LastWord func(http.ResponseWriter, *http.Request) bool

// ShutOut refuses callers whose keys are revoked, and hangs up on one whose key is revoked during
// a call or a stream. Before it looks at the list, it lets refresh bring that up to date or fail the call.
// The last word may be nil.
func ShutOut(revoked *pki.Revoked, refresh func(*http.Request) error, last LastWord, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cert := r.TLS.PeerCertificates[0]
		key := pki.KeyID(cert)
		var err error
		if !revoked.Has(key) {
			err = refresh(r)
		}
		if revoked.Has(key) {
			w.Header().Set(revokedHeader, "true")
			if last != nil && last(w, r) {
				return
			}
			err = ErrRevoked(cert.Subject.CommonName)
		}
		if err != nil {
			WriteError(w, err)
			return
		}
		conn := r.Context().Value(connKey{}).(*tls.Conn).NetConn()
		defer revoked.AfterFunc(key, func() { _ = conn.Close() })() // The caller is owed nothing.
		next.ServeHTTP(w, r)
	})
}

// A transport takes no answer from a revoked key, whose connection may not have been closed yet.
type transport struct {
	*http.Transport
	id *pki.Identity
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := t.checkKey(response); err != nil {
		_ = response.Body.Close() // Nobody reads it.
		return nil, err
	}
	return response, nil
}

func (t transport) checkKey(response *http.Response) error {
	if cert := response.TLS.PeerCertificates[0]; t.id.Revoked.Has(pki.KeyID(cert)) {
		return fmt.Errorf("%w: %s", pki.ErrRevoked, cert.Subject.CommonName)
	}
	return nil
}

// dialTLS returns a dialer whose connections end when the server's key is revoked, or id is renewed.
func dialTLS(
	id *pki.Identity, config *tls.Config,
) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		raw, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		watched := &watchedConn{Conn: raw, stop: make(chan func(), 1)}
		conn, term := tls.Client(watched, config), id.Term()
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = raw.Close() // The handshake's error says more.
			return nil, err
		}
		key := pki.KeyID(conn.ConnectionState().PeerCertificates[0])
		hangUp := func() { _ = raw.Close() } // Its users see the failure.
		stopRevoked, stopRenewed := id.Revoked.AfterFunc(key, hangUp), context.AfterFunc(term, hangUp)
		watched.stop <- func() {
			stopRevoked()
			stopRenewed()
		}
		return conn, nil
	}
}

// A watchedConn stops waiting for a revocation once it is closed.
type watchedConn struct {
	net.Conn
	stop chan func()
}

func (c *watchedConn) Close() error {
	select {
	case stop := <-c.stop:
		stop()
	default:
	}
	return c.Conn.Close()
}
