// Package pki gives a cluster its identity and each member a name and a role.
//
// A cluster is its certificate authority: two nodes belong together exactly
// when one [Authority], or its successor, issued their certificates. Each states
// one name and one [Role], and both ends of every connection check them. Host
// names play no part in that check, so a node may move to another address.
package pki

import (
	"crypto/x509"
	"fmt"
	"regexp"
	"slices"
)

// A Role says what the holder of a certificate may do.
type Role string

// The roles. Operators, planners and viewers are people. An admin is a command that holds the authority's
// own key, and its certificate is never saved. The others are nodes.
const (
	Operator    Role = "operator"
	Planner     Role = "planner"
	Viewer      Role = "viewer"
	Admin       Role = "admin"
	Replica     Role = "replica"
	Coordinator Role = "coordinator"
	Worker      Role = "worker"
)

// Roles lists every role.
func Roles() []Role { return []Role{Operator, Planner, Viewer, Admin, Replica, Coordinator, Worker} }

// People lists the roles that may read runs, and then the given ones.
func People(and ...Role) []Role { return append([]Role{Operator, Planner, Viewer}, and...) }

// IsNode reports whether the role is held by a server rather than a person.
func (r Role) IsNode() bool { return r == Replica || r == Coordinator || r == Worker }

// A Peer is who a certificate says its holder is.
type Peer struct {
	Name string
	Role Role
}

// Names end up in file names, logs and the journal, so they are kept plain.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// Validate reports why no certificate can be issued to p.
func (p Peer) Validate() error {
	if !plainName.MatchString(p.Name) {
		return fmt.Errorf("the name %q must be 1 to 64 letters, digits or . _ @ - and start with a letter or digit",
			p.Name)
	}
	if !slices.Contains(Roles(), p.Role) {
		return fmt.Errorf("the role %q is not one of %v", p.Role, Roles())
	}
	return nil
}

// PeerOf reads the name and role from a certificate that is already verified.
func PeerOf(cert *x509.Certificate) (Peer, error) {
	units := cert.Subject.OrganizationalUnit
	if len(units) != 1 {
		return Peer{}, fmt.Errorf("the certificate of %q states %d roles, not one", cert.Subject.CommonName, len(units))
	}
	peer := Peer{Name: cert.Subject.CommonName, Role: Role(units[0])}
	return peer, peer.Validate()
}
