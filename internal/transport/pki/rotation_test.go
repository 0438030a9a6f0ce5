package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
)

// accepts reports whether a client takes the certificates that a server shows.
func accepts(client, server *pki.Identity) bool {
	return client.ClientTLS(pki.Replica).VerifyConnection(tls.ConnectionState{PeerCertificates: chainOf(server)}) == nil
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
		"and every later one":                     accepts(member(first), member(must.Have(third.Successor()))),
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

func chainOf(member *pki.Identity) []*x509.Certificate {
	shown := must.Have(member.ServerTLS().GetCertificate(nil)).Certificate
	return must.Have(x509.ParseCertificates(slices.Concat(shown...)))
}

func TestAHeraldReachesAnImageOfAnyAge(t *testing.T) {
	peer, authority := pki.Peer{Name: "replica-1", Role: pki.Replica}, must.Have(pki.NewAuthority())
	image := must.Have(authority.Issue(peer))
	stranger := must.Have(must.Have(must.Have(pki.NewNamedAuthority(authority.Cluster())).Successor()).Issue(peer))
	takes := func(config *tls.Config, chain []*x509.Certificate) bool {
		return config.VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) == nil
	}
	for rotations := range 5 {
		survivor := must.Have(authority.Issue(pki.Peer{Name: "replica-4", Role: pki.Replica}))
		if !takes(survivor.HeraldTLS(peer), chainOf(image)) || !takes(image.ServerTLS(), chainOf(survivor)) {
			t.Errorf("after %d rotations, the call fails", rotations)
		}
		spliced := slices.Concat(chainOf(stranger), chainOf(survivor)[1:])
		if takes(survivor.HeraldTLS(peer), spliced) || takes(image.ServerTLS(), spliced) {
			t.Errorf("after %d rotations, a stranger passes with the cluster's endorsements", rotations)
		}
		authority = must.Have(authority.Successor())
	}
}

func TestAnAuthorityNeedsOnlyItsLatestEndorsement(t *testing.T) {
	dir, peer := t.TempDir(), pki.Peer{Name: "replica-1", Role: pki.Replica}
	second := must.Have(must.Have(pki.NewAuthority()).Successor())
	third := must.Have(second.Successor())
	must.Have(0, third.Save(dir))
	must.Have(0, os.Remove(filepath.Join(dir, "endorsements", second.KeyID())))
	loaded, err := pki.LoadAuthority(dir)
	if err != nil || !accepts(must.Have(second.Issue(peer)), must.Have(loaded.Issue(peer))) {
		t.Errorf("without the earlier one, it issues nothing that the last members accept: %v", err)
	}
	must.Have(0, os.Remove(filepath.Join(dir, "endorsements", third.KeyID())))
	if _, err := pki.LoadAuthority(dir); err == nil {
		t.Error("it loads without the latest one")
	}
}

func TestADamagedEndorsementGoesIntoNoChain(t *testing.T) {
	peer, second := pki.Peer{Name: "replica-1", Role: pki.Replica}, must.Have(must.Have(pki.NewAuthority()).Successor())
	third := must.Have(second.Successor())
	for _, kept := range []int64{0, 1, 200} {
		dir := t.TempDir()
		must.Have(0, third.Save(dir))
		must.Have(0, os.Truncate(filepath.Join(dir, "endorsements", second.KeyID()), kept))
		if !accepts(must.Have(second.Issue(peer)), must.Have(must.Have(pki.LoadAuthority(dir)).Issue(peer))) {
			t.Errorf("with %d bytes of the earlier one, it issues nothing that the last members accept", kept)
		}
		must.Have(0, os.Truncate(filepath.Join(dir, "endorsements", third.KeyID()), kept))
		if _, err := pki.LoadAuthority(dir); err == nil {
			t.Errorf("it loads with %d bytes of the latest one", kept)
		}
	}
}
