package audit

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

// A Signer is the replica that signed a record.
type Signer struct {
	Cluster  string    `json:"cluster"`
	Name     string    `json:"name"`
	Key      string    `json:"key"`
	SignedAt time.Time `json:"signed_at"`
	// Revoked is set if the signature proves nothing, since a thief may have made it.
	Revoked bool `json:"revoked,omitempty"`
}

// Trust is what an auditor knows of a cluster from outside the record.
type Trust struct {
	// Authorities are those that it has had, the latest first.
	Authorities []*x509.Certificate
	// Revoked holds keys of members and of authorities. Signers are those that a revoked authority gave to replicas.
	Revoked, Signers []string
}

// knows reports whether an authority is the cluster's, or has succeeded its latest in a rotation.
func (t Trust) knows(authority *x509.Certificate, signature string) bool {
	latest := t.Authorities[0]
	return slices.ContainsFunc(t.Authorities, authority.Equal) ||
		!slices.Contains(t.Revoked, pki.KeyID(latest)) && pki.Endorses(signature, latest, authority)
}

func (t Trust) disowns(signer, authority *x509.Certificate) bool {
	key := pki.KeyID(signer)
	return pki.Holder{Key: key, Generation: pki.GenerationOf(signer).ID()}.FallsWith(t.Revoked) ||
		slices.Contains(t.Revoked, pki.KeyID(authority)) && !slices.Contains(t.Signers, key)
}

// Verify returns who signed the record, or nil if nobody did.
//
// Given the authorities that a cluster has had, it demands that cluster's signature. Without any it
// uses the certificate in the record, which shows only that the record agrees with itself.
func (r *Record) Verify(trust Trust) (*Signer, error) {
	trusted := trust.Authorities
	if r.Signature == (service.Signature{}) {
		if len(trusted) > 0 {
			return nil, fault.Refusedf("the export of run %q is unsigned", r.Run).
				WithFix("export it again, or check it with --head alone")
		}
		return nil, nil
	}
	authority, err := pki.ParseCertificate([]byte(r.Authority))
	if err != nil {
		return nil, fault.Refusedf("the record's authority cannot be read: %w", err)
	}
	// The signature does not cover this text, and a reader of PEM passes over whatever else it holds.
	if r.Authority != string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw})) {
		return nil, fault.Refusedf("the record's authority holds more than a certificate")
	}
	if len(trusted) > 0 && !trust.knows(authority, r.JWS) {
		return nil, fault.Refusedf("the record was signed under another certificate than that of cluster %q",
			trusted[0].Subject.CommonName).
			WithFix("a restore or rotation makes a new ca.pem; if you gave the right one, do not trust this record")
	}
	payload, cert, err := pki.Verify(r.JWS, authority)
	if err != nil {
		return nil, fault.Refusedf("the record's signature is not valid: %w", err)
	}
	// Any member can sign, but only replicas keep the journal.
	peer, err := pki.PeerOf(cert)
	if err != nil || peer.Role != pki.Replica {
		return nil, fault.Refusedf("the record was signed by %q, which is not a journal replica",
			cert.Subject.CommonName)
	}
	var statement service.Statement
	if json.Unmarshal(payload, &statement) != nil || statement.Run != r.Run || statement.Head != r.Head {
		return nil, fault.Refusedf("the signature is not for these entries of run %q", r.Run)
	}
	return &Signer{
		Cluster: authority.Subject.CommonName, Name: peer.Name, Key: pki.KeyID(cert), SignedAt: statement.SignedAt,
		Revoked: trust.disowns(cert, authority),
	}, nil
}
