package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// credentials are what a member's files hold. They are never modified.
type credentials struct {
	// authorities has the current one first. The second is trusted until it is revoked,
	// and the rest only tell who signed old exports.
	authorities []*x509.Certificate
	issuer      *x509.Certificate // the one of them that signed pair
	pair        tls.Certificate

	// term ends when others take their place.
	term context.Context
	end  context.CancelFunc
}

func (c *credentials) trusted() []*x509.Certificate {
	return c.authorities[:min(len(c.authorities), 2)]
}

func poolOf(certs ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range certs {
		pool.AddCert(cert)
	}
	return pool
}

// endorsed returns the authority that a member's chain brings, if endorsements lead to it from the current one.
func (c *credentials) endorsed(chain []*x509.Certificate) []*x509.Certificate {
	for i := 1; i < len(chain) && chain[i].IsCA && (i == 1 || chain[i-1].CheckSignatureFrom(chain[i]) == nil); i++ {
		if chain[i].CheckSignatureFrom(c.authorities[0]) == nil {
			return chain[1:2]
		}
	}
	return nil
}

// issuerOf returns the authority that a chain names as its issuer, or nil. It checks no signature.
func (c *credentials) issuerOf(chain []*x509.Certificate) *x509.Certificate {
	for _, authority := range slices.Concat(c.authorities, chain[1:]) {
		if bytes.Equal(authority.SubjectKeyId, chain[0].AuthorityKeyId) {
			return authority
		}
	}
	return nil
}

// checkChain demands that a certificate is of this cluster, and of the authority that it names.
// It must note nothing, since TLS has yet to prove that the other end holds the key.
func (id *Identity) checkChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	c := id.current.Load()
	return c.checkChain(chain, c.trusted(), usage)
}

func (c *credentials) checkChain(chain, trusted []*x509.Certificate, usage x509.ExtKeyUsage) error {
	issuer := c.issuerOf(chain)
	if !slices.ContainsFunc(slices.Concat(trusted, c.endorsed(chain)), issuer.Equal) {
		return x509.UnknownAuthorityError{Cert: chain[0]}
	}
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: poolOf(issuer), KeyUsages: []x509.ExtKeyUsage{usage}})
	return err
}

// Term returns a context that ends when the identity is renewed. Connections must not outlast it.
func (id *Identity) Term() context.Context { return id.current.Load().term }

// Renew takes on the certificate of next, and reports true, if that is the same member's under a later authority.
func (id *Identity) Renew(next *Identity) bool {
	old, renewed := id.current.Load(), next.current.Load()
	earlier := renewed.authorities[slices.Index(renewed.authorities, renewed.issuer)+1:]
	if next.Peer != id.Peer || !slices.ContainsFunc(earlier, old.issuer.Equal) {
		return false
	}
	id.current.Store(renewed)
	old.end()
	return true
}
