package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// validYears is how long certificates last. They also start as long ago, so
// that a node with a wrong clock still takes part.
const validYears = 20

// The files of an authority's folder.
const (
	authorityCertFile = "ca.pem"
	authorityKeyFile  = "ca-key.pem"
)

// An Authority issues the certificates of one cluster.
type Authority struct {
	// pair holds its own certificate, and then those of the authorities that it has replaced, the latest first.
	pair tls.Certificate
	// endorsements holds the same certificates but the first authority's, each as its predecessor has signed it.
	endorsements [][]byte
}

// NewAuthority creates a cluster identity that no existing node accepts.
func NewAuthority() (*Authority, error) { return NewNamedAuthority(strings.ToLower(rand.Text()[:16])) }

// NewNamedAuthority is NewAuthority with the name of a cluster whose own authority is lost.
func NewNamedAuthority(cluster string) (*Authority, error) {
	pair, err := sign(nil, &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"Rollcall"}, CommonName: cluster},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	})
	return &Authority{pair: pair}, err
}

// Successor returns a new authority for the same cluster. Members who know only a, or an earlier one, accept its
// certificates, since each comes with all endorsements.
func (a *Authority) Successor() (*Authority, error) {
	next, err := NewNamedAuthority(a.Cluster())
	if err != nil {
		return nil, err
	}
	next.pair.Certificate = append(next.pair.Certificate, a.pair.Certificate...)
	template := *next.pair.Leaf
	template.SerialNumber, template.AuthorityKeyId = nil, a.pair.Leaf.SubjectKeyId
	endorsement, err := x509.CreateCertificate(
		rand.Reader, &template, a.pair.Leaf, template.PublicKey, a.pair.PrivateKey)
	next.endorsements = append([][]byte{endorsement}, a.endorsements...)
	return next, err
}

// KeyID names the authority's key.
func (a *Authority) KeyID() string { return KeyID(a.pair.Leaf) }

// Predecessor names the key of the authority that this one has replaced, if any.
func (a *Authority) Predecessor() string {
	if all, _ := a.lineage(); len(all) > 1 {
		return KeyID(all[1])
	}
	return ""
}

// Knows reports whether a key is that of this authority, or of one that it has replaced.
func (a *Authority) Knows(key string) bool {
	all, _ := a.lineage()
	return slices.ContainsFunc(all, func(cert *x509.Certificate) bool { return KeyID(cert) == key })
}

// Issued reports whether a certificate is this authority's own work.
func (a *Authority) Issued(cert *x509.Certificate) bool {
	return cert.CheckSignatureFrom(a.pair.Leaf) == nil
}

// Divide returns the text of a member's ca.pem, and in DER the earlier authorities that are revoked.
func (a *Authority) Divide(revoked []string) (trusted []byte, retired [][]byte, _ error) {
	all, err := a.lineage()
	for i, authority := range all {
		if i > 0 && slices.Contains(revoked, KeyID(authority)) {
			retired = append(retired, authority.Raw)
		}
	}
	return trustedPEM(all, revoked), retired, err
}

func (a *Authority) lineage() ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(a.pair.Certificate...))
}

func endorsementFile(dir string, of *x509.Certificate) string {
	return filepath.Join(dir, "endorsements", KeyID(of))
}

// LoadAuthority reads what [Authority.Save] wrote to dir.
func LoadAuthority(dir string) (*Authority, error) {
	pair, err := loadPair(filepath.Join(dir, authorityCertFile), filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return nil, err
	}
	if cert, now := pair.Leaf, time.Now(); now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		return nil, fmt.Errorf("it is valid from %d to %d, and the clock says %d",
			cert.NotBefore.Year(), cert.NotAfter.Year(), now.Year())
	}
	a := &Authority{pair: pair}
	all, err := a.lineage()
	if err != nil {
		return nil, err
	}
	for i, authority := range all[:len(all)-1] {
		file := endorsementFile(dir, authority)
		endorsement, err := os.ReadFile(file)
		if err != nil && (i == 0 || !errors.Is(err, os.ErrNotExist)) {
			return nil, err
		}
		cert, err := x509.ParseCertificate(endorsement)
		if err == nil {
			err = cert.CheckSignatureFrom(all[i+1])
		}
		if err != nil && i > 0 { // No member needs it, and it can never be made again.
			break
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		a.endorsements = append(a.endorsements, endorsement)
	}
	return a, nil
}

// Save writes the authority, private key included, to dir. An interrupted save leaves it or what was there before.
func (a *Authority) Save(dir string) error {
	all, err := a.lineage()
	if err != nil {
		return err
	}
	for i, endorsement := range a.endorsements {
		if err := atomicfile.Write(endorsementFile(dir, all[i]), endorsement); err != nil {
			return err
		}
	}
	return savePair(a.pair, filepath.Join(dir, authorityCertFile), filepath.Join(dir, authorityKeyFile))
}

// Cluster returns the cluster's identity.
func (a *Authority) Cluster() string { return a.pair.Leaf.Subject.CommonName }

// Issue makes a certificate for peer that is not to be saved. A node's certificate also lists loopback
// and the given hosts, for the sake of general clients such as curl.
func (a *Authority) Issue(peer Peer, hosts ...string) (*Identity, error) {
	return a.issue(peer, transient, hosts)
}

// IssueIn is Issue for a certificate that is handed out, in the [Generation] with that number.
func (a *Authority) IssueIn(generation int, peer Peer, hosts ...string) (*Identity, error) {
	return a.issue(peer, strconv.Itoa(generation), hosts)
}

func (a *Authority) issue(peer Peer, generation string, hosts []string) (*Identity, error) {
	if err := peer.Validate(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName: peer.Name, OrganizationalUnit: []string{string(peer.Role)}, SerialNumber: generation,
		},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if peer.Role.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		addHosts(template, append([]string{"localhost", "127.0.0.1", "::1"}, hosts...))
	}
	pair, err := sign(&a.pair, template)
	if err != nil {
		return nil, err
	}
	pair.Certificate = append(pair.Certificate, a.endorsements...)
	authorities, err := a.lineage()
	if err != nil {
		return nil, err
	}
	return newIdentity(authorities, pair)
}

func addHosts(template *x509.Certificate, hosts []string) {
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// sign gives template a new key and has issuer sign it. With no issuer the
// certificate signs itself.
func sign(issuer *tls.Certificate, template *x509.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.AddDate(-validYears, 0, 0), now.AddDate(validYears, 0, 0)
	parent, signer := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

// savePair writes the key first. After a rotation, which replaces files that are in use, the key's file holds the
// certificates too. So there is a whole pair at every moment.
func savePair(pair tls.Certificate, certPath, keyPath string) error {
	der, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	key, certs := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), encodeDER(pair.Certificate...)
	if len(pair.Certificate) > 1 {
		key = append(key, certs...)
	}
	if err := atomicfile.Write(keyPath, key); err != nil {
		return err
	}
	return atomicfile.Write(certPath, certs)
}

func loadPair(certPath, keyPath string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(certPath, keyPath)
	if err == nil {
		return pair, nil
	}
	if whole, unusable := tls.LoadX509KeyPair(keyPath, keyPath); unusable == nil {
		return whole, nil
	}
	return pair, err
}
