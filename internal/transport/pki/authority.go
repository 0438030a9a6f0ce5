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
	"net"
	"path/filepath"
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
	pair tls.Certificate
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
	return &Authority{pair}, err
}

// LoadAuthority reads what [Authority.Save] wrote to dir.
func LoadAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, authorityCertFile), filepath.Join(dir, authorityKeyFile))
	return &Authority{pair}, err
}

// Save writes the authority, private key included, to dir. The certificate
// goes last, so an interrupted save reads as no authority at all.
func (a *Authority) Save(dir string) error {
	return savePair(a.pair, filepath.Join(dir, authorityCertFile), filepath.Join(dir, authorityKeyFile))
}

// Cluster returns the cluster's identity.
func (a *Authority) Cluster() string { return a.pair.Leaf.Subject.CommonName }

// Issue makes a certificate for peer. A node's certificate also lists loopback
// and the given hosts, for the sake of general clients such as curl.
func (a *Authority) Issue(peer Peer, hosts ...string) (*Identity, error) {
	if err := peer.Validate(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: peer.Name, OrganizationalUnit: []string{string(peer.Role)}},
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
	return newIdentity(a.pair.Leaf, pair)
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

func savePair(pair tls.Certificate, certPath, keyPath string) error {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})); err != nil {
		return err
	}
	return saveCert(pair.Leaf, certPath)
}

func saveCert(cert *x509.Certificate, path string) error {
	return atomicfile.Write(path, encodeCertificate(cert))
}
