package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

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

type holderKey struct{}

// Holder returns the caller's keys, from the context of a request that has passed [ShutOut].
func Holder(ctx context.Context) pki.Holder {
	holder, _ := ctx.Value(holderKey{}).(pki.Holder)
	return holder
}

// A LastWord may answer a revoked caller in place of the refusal, and reports whether it did.
type LastWord func(http.ResponseWriter, *http.Request) bool

// ShutOut refuses callers whose keys are revoked, and hangs up on one whose key is revoked during
// a call or a stream. Before it looks at the list, it lets refresh bring that up to date or fail the call.
// The last word may be nil.
func ShutOut(id *pki.Identity, refresh func(*http.Request) error, last LastWord, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cert := r.TLS.PeerCertificates[0]
		holder := id.HolderOf(r.TLS.PeerCertificates)
		r = r.WithContext(context.WithValue(r.Context(), holderKey{}, holder))
		var err error
		if !id.Revoked.Bars(holder) {
			err = refresh(r)
		}
		if id.Revoked.Bars(holder) {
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
		defer id.Revoked.AfterFunc(holder, func() { _ = conn.Close() })() // The caller is owed nothing.
		next.ServeHTTP(w, r)
	})
}

// A transport takes no answer from a revoked key, whose connection may not have been closed yet.
type transport struct {
	*http.Transport
	id *pki.Identity
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	tellFounded(t.id, request.Header)
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	hearFounded(t.id, response.Header, response.TLS)
	if err := t.checkKey(response); err != nil {
		_ = response.Body.Close() // Nobody reads it.
		return nil, err
	}
	return response, nil
}

func (t transport) checkKey(response *http.Response) error {
	if chain := response.TLS.PeerCertificates; t.id.Revoked.Bars(t.id.HolderOf(chain)) {
		return fmt.Errorf("%w: %s", pki.ErrRevoked, chain[0].Subject.CommonName)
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
		defer noteDialed(address)
		began := time.Now()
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
		noteDistance(address, time.Since(began)/2, nil)
		holder := id.HolderOf(conn.ConnectionState().PeerCertificates)
		hangUp := func() { _ = raw.Close() } // Its users see the failure.
		stopRevoked, stopRenewed := id.Revoked.AfterFunc(holder, hangUp), context.AfterFunc(term, hangUp)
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
