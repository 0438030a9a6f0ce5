package pki

import (
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
)

// A Generation is all the certificates that a member is issued between two revocations of its name, by whichever copy
// of the authority. Its ID is revoked like a key, and so shuts out keys of which the revoker has never heard.
type Generation struct {
	// Cluster is part of it, since a backup brings its revocations into a new cluster.
	Cluster, Name string
	// Number is the serialNumber of a certificate's subject, and 0 where that is missing.
	Number int
}

// transient stands in place of the number in a certificate that is never saved. No revocation of a name reaches it.
const transient = "transient"

// GenerationOf returns that of a member's certificate, or the zero value if it is transient.
func GenerationOf(cert *x509.Certificate) Generation {
	if cert.Subject.SerialNumber == transient {
		return Generation{}
	}
	number, _ := strconv.Atoi(cert.Subject.SerialNumber)
	return Generation{cert.Issuer.CommonName, cert.Subject.CommonName, number}
}

// ID names it in a list of revoked keys. That of the zero value is empty.
func (g Generation) ID() string {
	if g == (Generation{}) {
		return ""
	}
	return fmt.Sprintf("%s#%d@%s", g.Name, g.Number, g.Cluster)
}

// ParseGeneration is the inverse of [Generation.ID]. It gives the zero value for a key.
func ParseGeneration(id string) Generation {
	name, rest, found := strings.Cut(id, "#")
	digits, cluster, _ := strings.Cut(rest, "@")
	number, err := strconv.Atoi(digits)
	if !found || err != nil {
		return Generation{}
	}
	return Generation{cluster, name, number}
}
