package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// ErrStranger means that a server is not the member of this cluster that the
// client expected: it is of another cluster, or has another role or name.
var ErrStranger = errors.New("not the expected member of this cluster")

// ErrRevoked means that a server holds a key which the client knows to be revoked.
var ErrRevoked = errors.New("the server's certificate was revoked")

// An Identity is one member's certificate and key, with the authorities it trusts.
type Identity struct {
	Peer
	// Revoked holds the keys that this member no longer accepts, of servers or of clients.
	Revoked Revoked
	// Memory is passed on with each of this member's calls and answers.
	Memory Memory

	current atomic.Pointer[credentials]
}

// Files names the three PEM files of an identity.
type Files struct {
	CA   string `json:"ca"`
	Cert string `json:"cert"`
	Key  string `json:"key"`
}

func newIdentity(authorities []*x509.Certificate, pair tls.Certificate) (*Identity, error) {
	c := &credentials{authorities: authorities, pair: pair}
	for _, authority := range c.trusted() {
		if pair.Leaf.CheckSignatureFrom(authority) == nil {
			c.issuer = authority
		}
	}
	if c.issuer == nil {
		return nil, fmt.Errorf("the certificate was not issued by cluster %s", authorities[0].Subject.CommonName)
	}
	peer, err := PeerOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	c.term, c.end = context.WithCancel(context.Background())
	id := &Identity{Peer: peer}
	id.current.Store(c)
	return id, nil
}

// LoadIdentity reads what [Identity.Save] wrote. It takes the authorities that are revoked, the latest first,
// so that their members can be told why they are refused.
func LoadIdentity(files Files, retired ...*x509.Certificate) (*Identity, error) {
	pair, err := loadPair(files.Cert, files.Key)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(files.CA)
	if err != nil {
		return nil, err
	}
	authorities, err := ParseCertificates(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", files.CA, err)
	}
	var revoked []string
	for _, authority := range retired {
		revoked = append(revoked, KeyID(authority))
		if !slices.ContainsFunc(authorities, authority.Equal) {
			authorities = append(authorities, authority)
		}
	}
	id, err := newIdentity(authorities, pair)
	if err == nil {
		id.Revoked.Add(revoked...)
	}
	return id, err
}

// Save writes the identity. The authority's private key is no part of it.
func (id *Identity) Save(files Files) error {
	c := id.current.Load()
	if err := atomicfile.Write(files.CA, trustedPEM(c.trusted(), id.Revoked.Keys())); err != nil {
		return err
	}
	return savePair(c.pair, files.Cert, files.Key)
}

// trustedPEM leaves out the earlier authorities that are revoked, since other programs trust all that the file holds.
func trustedPEM(authorities []*x509.Certificate, revoked []string) (text []byte) {
	for i, authority := range authorities {
		if i == 0 || !slices.Contains(revoked, KeyID(authority)) {
			text = append(text, encodeDER(authority.Raw)...)
		}
	}
	return text
}

// Cluster returns the identity of the cluster that id belongs to.
func (id *Identity) Cluster() string { return id.current.Load().issuer.Subject.CommonName }

// IssuerID names the key of the authority that issued the identity.
func (id *Identity) IssuerID() string { return KeyID(id.current.Load().issuer) }

// ServerTLS accepts only clients that hold a certificate of this cluster.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &id.current.Load().pair, nil },
		// The standard check would take no endorsement. ClientCAs only helps a client to choose its certificate.
		ClientAuth: tls.RequireAnyClientCert,
		ClientCAs:  poolOf(id.current.Load().issuer),
		VerifyConnection: func(state tls.ConnectionState) error {
			return id.checkChain(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		},
	}
}

// ClientTLS accepts only servers of this cluster that hold one of the roles,
// so that a worker cannot pose as a replica.
func (id *Identity) ClientTLS(serverRoles ...Role) *tls.Config {
	return id.clientTLS(func(peer Peer) bool { return slices.Contains(serverRoles, peer.Role) })
}

// PeerTLS accepts only the one server of this cluster with that name and role.
func (id *Identity) PeerTLS(server Peer) *tls.Config {
	return id.clientTLS(func(peer Peer) bool { return peer == server })
}

// HeraldTLS is PeerTLS, but also accepts a key that is revoked, and every earlier authority.
// It is for calls that neither tell a secret nor ask.
func (id *Identity) HeraldTLS(server Peer) *tls.Config {
	config := id.PeerTLS(server)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if peer, err := PeerOf(state.PeerCertificates[0]); err != nil || peer != server {
			return ErrStranger
		}
		c := id.current.Load()
		return c.checkChain(state.PeerCertificates, c.authorities, x509.ExtKeyUsageServerAuth)
	}
	return config
}

func (id *Identity) clientTLS(expected func(Peer) bool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &id.current.Load().pair, nil
		},
		// The standard check ties a certificate to a host name. VerifyConnection
		// replaces it with one that ties it to the cluster and a role.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := id.checkServer(state.PeerCertificates, expected); err != nil {
				return fmt.Errorf("%w: %w", ErrStranger, err)
			}
			return nil
		},
	}
}

func (id *Identity) checkServer(chain []*x509.Certificate, expected func(Peer) bool) error {
	cert := chain[0]
	if err := id.checkChain(chain, x509.ExtKeyUsageServerAuth); err != nil {
		return err
	}
	peer, err := PeerOf(cert)
	if err != nil {
		return err
	}
	if !expected(peer) {
		return fmt.Errorf("it is the %s %s", peer.Role, peer.Name)
	}
	if id.Revoked.Bars(id.HolderOf(chain)) {
		return fmt.Errorf("%w: %s", ErrRevoked, peer.Name)
	}
	return nil
}
