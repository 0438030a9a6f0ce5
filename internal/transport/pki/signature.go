package pki

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// Sign returns a compact JSON Web Signature (RFC 7515) that holds the payload and id's certificate.
func (id *Identity) Sign(payload []byte) (string, error) {
	chain := []string{base64.StdEncoding.EncodeToString(id.pair.Leaf.Raw)}
	signer, err := jose.NewSigner(
		jose.SigningKey{Algorithm: jose.ES256, Key: id.pair.PrivateKey},
		new(jose.SignerOptions).WithHeader("x5c", chain))
	if err != nil {
		return "", err
	}
	signed, err := signer.Sign(payload)
	if err != nil {
		return "", err
	}
	return signed.CompactSerialize()
}

// Verify returns the payload of a signature, and the certificate of the authority's member who made it.
func Verify(signature string, authority *x509.Certificate) (payload []byte, signer *x509.Certificate, err error) {
	signed, err := jose.ParseSignedCompact(signature, []jose.SignatureAlgorithm{jose.ES256})
	if err != nil {
		return nil, nil, err
	}
	signer, err = firstCertificate(signature)
	if err != nil {
		return nil, nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	_, err = signer.Verify(x509.VerifyOptions{
		Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
		// A signature outlives the certificates, so they are judged at the last moment at which both hold.
		CurrentTime: slices.MinFunc([]time.Time{signer.NotAfter, authority.NotAfter}, time.Time.Compare),
	})
	if err != nil {
		return nil, nil, err
	}
	payload, err = signed.Verify(signer.PublicKey)
	return payload, signer, err
}

// Verify is the function of that name, for the members of id's own cluster.
func (id *Identity) Verify(signature string) (payload []byte, signer *x509.Certificate, err error) {
	return Verify(signature, id.authority)
}

// firstCertificate reads the signer's from the header. The library gives it only once it is told when to verify it.
func firstCertificate(signature string) (*x509.Certificate, error) {
	encoded, _, _ := strings.Cut(signature, ".")
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	var header struct {
		Chain [][]byte `json:"x5c"`
	}
	if err := json.Unmarshal(text, &header); err != nil {
		return nil, err
	}
	if len(header.Chain) == 0 {
		return nil, errors.New("it holds no certificate")
	}
	return x509.ParseCertificate(header.Chain[0])
}

// AuthorityPEM returns the cluster's public certificate, as ca.pem holds it.
func (id *Identity) AuthorityPEM() string { return string(encodeCertificate(id.authority)) }

// CertificatePEM returns the member's own certificate, as cert.pem holds it.
func (id *Identity) CertificatePEM() []byte { return encodeCertificate(id.pair.Leaf) }

// ParseCertificate reads the first certificate of a PEM file.
func ParseCertificate(text []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != certificateBlock {
		return nil, errors.New("it holds no PEM certificate")
	}
	return x509.ParseCertificate(block.Bytes)
}

const certificateBlock = "CERTIFICATE"

func encodeCertificate(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: cert.Raw})
}
