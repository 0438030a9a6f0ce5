package pki_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
)

func filesIn(dir string) pki.Files {
	return pki.Files{
		CA: filepath.Join(dir, "ca.pem"), Cert: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem"),
	}
}

var ada = pki.Peer{Name: "ada", Role: pki.Operator}

func TestIdentitySurvivesTheDiskAndStaysPrivate(t *testing.T) {
	first, dir := must.Have(pki.NewAuthority()), t.TempDir()
	if err := first.Save(dir); err != nil {
		t.Fatal(err)
	}
	files := filesIn(t.TempDir())
	if err := must.Have(must.Have(pki.LoadAuthority(dir)).Issue(ada)).Save(files); err != nil {
		t.Fatal(err)
	}
	if id := must.Have(pki.LoadIdentity(files)); id.Peer != ada || id.Cluster() != first.Cluster() {
		t.Errorf("got %v of %s, want %v of %s", id.Peer, id.Cluster(), ada, first.Cluster())
	}
	for _, key := range []string{files.Key, filepath.Join(dir, "ca-key.pem")} {
		if mode := must.Have(os.Stat(key)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %v", key, mode)
		}
	}
}

func TestFilesOfTwoClustersDoNotMix(t *testing.T) {
	ours, theirs := filesIn(t.TempDir()), filesIn(t.TempDir())
	for _, files := range []pki.Files{ours, theirs} {
		if err := must.Have(must.Have(pki.NewAuthority()).Issue(ada)).Save(files); err != nil {
			t.Fatal(err)
		}
	}
	ours.CA = theirs.CA
	if _, err := pki.LoadIdentity(ours); err == nil {
		t.Error("a certificate was accepted beside another cluster's authority")
	}
}

func TestCertificateHoldsOnAWrongClock(t *testing.T) {
	server := must.Have(must.Have(pki.NewAuthority()).
		Issue(pki.Peer{Name: "replica-1", Role: pki.Replica}, "r1.example")).ServerTLS()
	for _, years := range []int{-15, 0, 15} {
		options := x509.VerifyOptions{
			Roots: server.ClientCAs, DNSName: "r1.example", CurrentTime: time.Now().AddDate(years, 0, 0),
		}
		if _, err := must.Have(server.GetCertificate(nil)).Leaf.Verify(options); err != nil {
			t.Errorf("with the clock %d years off: %v", years, err)
		}
	}
}

func TestPeopleCannotServe(t *testing.T) {
	server := must.Have(must.Have(pki.NewAuthority()).Issue(ada)).ServerTLS()
	if _, err := must.Have(server.GetCertificate(nil)).Leaf.Verify(x509.VerifyOptions{Roots: server.ClientCAs}); err == nil {
		t.Error("an operator's certificate passes as a server's")
	}
}

func TestOddNamesAndRolesAreRefused(t *testing.T) {
	authority := must.Have(pki.NewAuthority())
	for _, peer := range []pki.Peer{
		{Name: "", Role: pki.Viewer}, {Name: "../ada", Role: pki.Viewer}, {Name: "ada\n", Role: pki.Viewer},
		{Name: "ada", Role: "root"},
	} {
		if _, err := authority.Issue(peer); err == nil {
			t.Errorf("%q was issued a certificate", peer)
		}
	}
}
