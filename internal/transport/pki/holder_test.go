package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestARetiredAuthorityCannotTieOtherKeysToItself(t *testing.T) {
	old := must.Have(NewAuthority())
	current := must.Have(old.Successor())
	server := must.Have(current.Issue(Peer{"replica-1", Replica}))
	member := must.Have(current.Issue(Peer{"replica-2", Replica}))
	server.Revoked.Add(old.KeyID())
	genuine := must.Have(x509.ParseCertificates(slices.Concat(member.current.Load().pair.Certificate...)))
	// The certificate names its true issuer, the current one, or none.
	for _, named := range [][]byte{old.pair.Leaf.SubjectKeyId, current.pair.Leaf.SubjectKeyId, nil} {
		template, parent := *genuine[0], *old.pair.Leaf
		template.AuthorityKeyId, parent.SubjectKeyId = named, named
		der := must.Have(x509.CreateCertificate(rand.Reader, &template, &parent, template.PublicKey, old.pair.PrivateKey))
		shown := must.Have(x509.ParseCertificates(der))
		err := server.ServerTLS().VerifyConnection(tls.ConnectionState{PeerCertificates: shown})
		if err == nil && !server.Revoked.Bars(server.HolderOf(shown)) {
			t.Errorf("a certificate of the retired authority that names the issuer %x is admitted", named)
		}
		if err := server.ClientTLS(Replica).VerifyConnection(tls.ConnectionState{PeerCertificates: genuine}); err != nil {
			t.Errorf("the member is shut out: %v", err)
		}
	}
}
