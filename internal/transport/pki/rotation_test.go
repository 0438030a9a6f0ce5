package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
)

// accepts reports whether a client takes the certificates that a server shows.
func accepts(client, server *pki.Identity) bool {
	shown := must.Have(server.ServerTLS().GetCertificate(nil)).Certificate
	chain := must.Have(x509.ParseCertificates(slices.Concat(shown...)))
	return client.ClientTLS(pki.Replica).VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) == nil
}

func TestWhoIsTrustedAcrossRotations(t *testing.T) {
	member := func(a *pki.Authority) *pki.Identity {
		return must.Have(a.Issue(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	}
	first := must.Have(pki.NewAuthority())
	second := must.Have(first.Successor())
	third := must.Have(second.Successor())
	namesake := must.Have(must.Have(pki.NewNamedAuthority(first.Cluster())).Successor())
	finished := member(second)
	finished.Revoked.Add(first.KeyID())
	for what, right := range map[string]bool{
		"old files take the next authority":       accepts(member(first), member(second)),
		"new files take the last one":             accepts(member(second), member(first)),
		"but not once it is revoked":              !accepts(finished, member(first)) && accepts(finished, member(second)),
		"nor the one before it":                   !accepts(member(third), member(first)),
		"a stranger's endorsement is worthless":   !accepts(member(first), member(namesake)),
		"a member is renewed only by a successor": !member(second).Renew(member(first)) && !member(first).Renew(member(namesake)),
	} {
		if !right {
			t.Errorf("want that %s", what)
		}
	}
}
