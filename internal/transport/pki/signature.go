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
	pair := id.current.Load().pair
	var chain []string
	for _, der := range pair.Certificate {
		chain = append(chain, base64.StdEncoding.EncodeToString(der))
	}
	signer, err := jose.NewSigner(
		jose.SigningKey{Algorithm: jose.ES256, Key: pair.PrivateKey},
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
	payload, err = verify(signature, func(chain []*x509.Certificate) error {
		signer = chain[0]
		_, err := chain[0].Verify(x509.VerifyOptions{
			Roots: poolOf(authority), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
			// A signature outlives the certificates, so they are judged at the last moment at which both hold.
			CurrentTime: slices.MinFunc([]time.Time{chain[0].NotAfter, authority.NotAfter}, time.Time.Compare),
		})
		return err
	})
	return payload, signer, err
}

// Endorses reports whether a signature brings an authority's word that another is its successor.
func Endorses(signature string, authority, successor *x509.Certificate) bool {
	chain, _ := chainOf(signature)
	endorsed := (&credentials{authorities: []*x509.Certificate{authority}}).endorsed(chain)
	return len(endorsed) > 0 && KeyID(endorsed[0]) == KeyID(successor) && successor.CheckSignatureFrom(successor) == nil
}

// Verify is the function of that name, for the members that id's own cluster has now.
func (id *Identity) Verify(signature string) (payload []byte, signer []*x509.Certificate, err error) {
	payload, err = verify(signature, func(chain []*x509.Certificate) error {
		signer = chain
		return id.checkChain(chain, x509.ExtKeyUsageAny)
	})
	return payload, signer, err
}

func verify(signature string, check func([]*x509.Certificate) error) ([]byte, error) {
	signed, err := jose.ParseSignedCompact(signature, []jose.SignatureAlgorithm{jose.ES256})
	if err != nil {
		return nil, err
	}
	chain, err := chainOf(signature)
	if err == nil {
		err = check(chain)
	}
	if err != nil {
		return nil, err
	}
	return signed.Verify(chain[0].PublicKey)
}

// chainOf reads the signer's from the header. The library gives it only once it is told how to verify it.
func chainOf(signature string) ([]*x509.Certificate, error) {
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
	chain, err := x509.ParseCertificates(slices.Concat(header.Chain...))
	if err == nil && len(chain) == 0 {
		err = errors.New("it holds no certificate")
	}
	return chain, err
}

// AuthorityPEM returns the public certificate of the authority that issued the identity.
func (id *Identity) AuthorityPEM() string { return string(encodeDER(id.current.Load().issuer.Raw)) }

// CertificatePEM returns the member's own certificate.
func (id *Identity) CertificatePEM() []byte { return encodeDER(id.current.Load().pair.Leaf.Raw) }

// ParseCertificate reads the first certificate of a PEM file.
func ParseCertificate(text []byte) (*x509.Certificate, error) {
	certs, err := ParseCertificates(text)
	if err != nil {
		return nil, err
	}
	return certs[0], nil
}

// ParseCertificates reads those with which a PEM file begins, which must be at least one.
func ParseCertificates(text []byte) (certs []*x509.Certificate, _ error) {
	block, rest := pem.Decode(text)
	for ; block != nil && block.Type == certificateBlock; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return nil, errors.New("it holds no PEM certificate")
	}
	return certs, nil
}

const certificateBlock = "CERTIFICATE"

func encodeDER(certs ...[]byte) (text []byte) {
	for _, der := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der})...)
	}
	return text
}
