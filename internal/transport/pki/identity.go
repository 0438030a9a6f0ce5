package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
)

// ErrStranger means that a server is not the member of this cluster that the
// client expected: it is of another cluster, or has another role or name.
var ErrStranger = errors.New("not the expected member of this cluster")

// ErrRevoked means that a server holds a key which the client knows to be revoked.
var ErrRevoked = errors.New("the server's certificate was revoked")

// An Identity is one member's certificate and key, with the authority it trusts.
type Identity struct {
	Peer
	// Revoked holds the keys that this member no longer accepts, of servers or of clients.
	Revoked Revoked

	authority *x509.Certificate
	roots     *x509.CertPool
	pair      tls.Certificate
}

// Files names the three PEM files of an identity.
type Files struct {
	CA   string `json:"ca"`
	Cert string `json:"cert"`
	Key  string `json:"key"`
}

func newIdentity(authority *x509.Certificate, pair tls.Certificate) (*Identity, error) {
	if err := pair.Leaf.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("the certificate was not issued by cluster %s: %w", authority.Subject.CommonName, err)
	}
	peer, err := PeerOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &Identity{Peer: peer, authority: authority, roots: roots, pair: pair}, nil
}

// LoadIdentity reads what [Identity.Save] wrote.
func LoadIdentity(files Files) (*Identity, error) {
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(files.CA)
	if err != nil {
		return nil, err
	}
	authority, err := ParseCertificate(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", files.CA, err)
	}
	return newIdentity(authority, pair)
}

// Save writes the identity. The authority's private key is no part of it.
func (id *Identity) Save(files Files) error {
	if err := saveCert(id.authority, files.CA); err != nil {
		return err
	}
	return savePair(id.pair, files.Cert, files.Key)
}

// Cluster returns the identity of the cluster that id belongs to.
func (id *Identity) Cluster() string { return id.authority.Subject.CommonName }

// ServerTLS accepts only clients that hold a certificate of this cluster.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.pair},
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ClientCAs:    id.roots,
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

func (id *Identity) clientTLS(expected func(Peer) bool) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.pair},
		// The standard check ties a certificate to a host name. VerifyConnection
		// replaces it with one that ties it to the cluster and a role.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := id.checkServer(state.PeerCertificates[0], expected); err != nil {
				return fmt.Errorf("%w: %w", ErrStranger, err)
			}
			return nil
		},
	}
}

func (id *Identity) checkServer(cert *x509.Certificate, expected func(Peer) bool) error {
	if _, err := cert.Verify(x509.VerifyOptions{Roots: id.roots}); err != nil {
		return err
	}
	peer, err := PeerOf(cert)
	if err != nil {
		return err
	}
	if id.Revoked.Has(KeyID(cert)) {
		return fmt.Errorf("%w: %s", ErrRevoked, peer.Name)
	}
	if !expected(peer) {
		return fmt.Errorf("it is the %s %s", peer.Role, peer.Name)
	}
	return nil
}
