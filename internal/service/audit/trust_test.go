package audit_test

import (
	"crypto/x509"
	"encoding/json"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/audit"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestWhoseSignatureCounts(t *testing.T) {
	s := newSigned(t)
	next := must.Have(s.cluster.Successor())
	stranger := must.Have(must.Have(pki.NewNamedAuthority(s.cluster.Cluster())).Successor())
	issue := func(a *pki.Authority) *pki.Identity {
		return must.Have(a.Issue(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	}
	replica, retired := issue(s.cluster), s.cluster.KeyID()
	handedOut := must.Have(s.cluster.IssueIn(1, replica.Peer))
	for name, c := range map[string]struct {
		signer        *pki.Identity
		revoked, want string
	}{
		"a revoked key":                           {replica, replica.KeyID(), "revoked"},
		"a key of a revoked generation":           {handedOut, handedOut.Holder().Generation, "revoked"},
		"a replica of a retired authority":        {replica, retired, "trusted"},
		"another key of a retired authority":      {issue(s.cluster), retired, "revoked"},
		"a replica of the next authority":         {issue(next), "", "trusted"},
		"the successor of a retired authority":    {issue(next), retired, "refused"},
		"the successor of a stranger's authority": {issue(stranger), "", "refused"},
	} {
		record := must.Have(read(t, s.encode()))
		record.Authority = c.signer.AuthorityPEM()
		record.JWS = must.Have(c.signer.Sign(must.Have(json.Marshal(service.Statement{Run: s.Run, Head: s.Head}))))
		signer, err := record.Verify(audit.Trust{
			Authorities: []*x509.Certificate{s.authority}, Revoked: []string{c.revoked}, Signers: []string{replica.KeyID()},
		})
		got := "trusted"
		if err != nil {
			got = "refused"
		} else if signer.Revoked {
			got = "revoked"
		}
		if got != c.want {
			t.Errorf("%s is %s (%v), want %s", name, got, err, c.want)
		}
	}
}
