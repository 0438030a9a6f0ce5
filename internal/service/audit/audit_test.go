package audit_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/audit"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
)

// A document is a whole record, as any program may read and write it.
type document struct {
	journal.History
	evidence
}

type evidence struct {
	// The chunks come before the populations that name them, as they do once a tool has sorted the members.
	Chunks      map[string][]byte `json:"chunks,omitempty"`
	Plans       map[string]string `json:"plans,omitempty"`
	Populations map[string]string `json:"populations,omitempty"`
	Reports     map[string]string `json:"reports,omitempty"`
	service.Signature
}

func parse(t *testing.T, exported []byte) (d document) {
	t.Helper()
	if err := json.Unmarshal(exported, &d); err != nil {
		t.Fatal(err)
	}
	return d
}

func (d document) encode() []byte { return must.Have(json.Marshal(d)) }

func read(t *testing.T, exported []byte) (*audit.Record, error) {
	t.Helper()
	onDisk := spool.New(0)
	t.Cleanup(onDisk.Reset)
	return audit.Read(t.Context(), bytes.NewReader(exported), onDisk)
}

// A signed record is of a run that was amended from generated groups to an inventory.
type signed struct {
	document
	cluster   *pki.Authority
	authority *x509.Certificate
}

func newSigned(t *testing.T) signed {
	t.Helper()
	cluster := servicetest.New()
	must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		Through: "publish",
	}))
	cluster.Compute(t, "r")
	inventory := must.Have(json.Marshal(service.File{Name: "i.csv", Data: []byte("id,users\n" + rows(40))}))
	must.Have(cluster.Amend(t.Context(), service.AmendRequest{Run: "r", Population: inventory, Reason: "surveyed"}))
	cluster.Compute(t, "r")

	s := signed{cluster: must.Have(pki.NewAuthority())}
	replica := must.Have(s.cluster.Issue(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	s.authority = must.Have(pki.ParseCertificate([]byte(replica.AuthorityPEM())))
	svc := service.NewLocal(service.Config{Store: cluster.Store, Signer: replica})
	var exported bytes.Buffer
	if err := audit.Write(t.Context(), &exported, must.Have(audit.Sign(t.Context(), svc, "r")), svc); err != nil {
		t.Fatal(err)
	}
	must.Have(s.verify(t, exported.Bytes()))
	s.document = parse(t, exported.Bytes())
	return s
}

func rows(n int) (text string) {
	for i := range n {
		text += strings.Repeat("r", i+1) + ",2\n"
	}
	return text
}

func (s signed) verify(t *testing.T, exported []byte) (*audit.Signer, error) {
	t.Helper()
	record, err := audit.Read(t.Context(), bytes.NewReader(exported), nil)
	if err != nil {
		return nil, err
	}
	return record.Verify(audit.Trust{Authorities: []*x509.Certificate{s.authority}})
}

func (s signed) reports() (seqs []int) {
	for _, entry := range s.Entries {
		if entry.Kind == journal.KindReport {
			seqs = append(seqs, entry.Seq)
		}
	}
	return seqs
}

func TestARecordHoldsEveryInputAndRehearsesAgain(t *testing.T) {
	s := newSigned(t)
	exported := s.encode()
	if signer, err := s.verify(t, exported); err != nil || signer.Name != "replica-1" ||
		signer.Cluster != s.cluster.Cluster() {
		t.Fatalf("got signer %+v and %v", signer, err)
	}
	record := must.Have(read(t, exported))
	got := []int{len(s.Plans), len(s.Populations), len(s.Chunks), len(s.Reports)}
	if diff := cmp.Diff([]int{1, 2, 1, 4}, got); diff != "" {
		t.Errorf("plans, populations, chunks and reports:\n%s", diff)
	}
	if rehearsed, err := record.Rehearse(t.Context()); err != nil || !slices.Equal(rehearsed.Same, s.reports()) {
		t.Errorf("rehearsed %+v with %v, want entries %v", rehearsed, err, s.reports())
	}
}

func TestEveryEditIsRefused(t *testing.T) {
	s := newSigned(t)
	exported := s.encode()
	resign := func(r *document, cluster *pki.Authority, role pki.Role, statement service.Statement) {
		id := must.Have(cluster.Issue(pki.Peer{Name: "replica-1", Role: role}))
		r.JWS = must.Have(id.Sign(must.Have(json.Marshal(statement))))
	}
	statement := service.Statement{Run: "r", Head: s.Head}
	first := s.Entries[0]
	other := must.Have(pki.NewAuthority())
	for name, edit := range map[string]func(*document){
		"a plan changed":        func(r *document) { r.Plans[first.Plan] += " " },
		"a plan added":          func(r *document) { r.Plans[journal.Hash([]byte("{}"))] = "{}" },
		"a population dropped":  func(r *document) { delete(r.Populations, first.Population) },
		"the chunks dropped":    func(r *document) { r.Chunks = nil },
		"the reports dropped":   func(r *document) { r.Reports = nil },
		"the signature dropped": func(r *document) { r.Signature = service.Signature{} },
		"all evidence dropped":  func(r *document) { r.evidence = evidence{} },
		"a plan and a report swapped": func(r *document) {
			report := r.Entries[s.reports()[0]-1].Seal.Report
			r.Plans[report], r.Reports[first.Plan] = r.Reports[report], r.Plans[first.Plan]
			delete(r.Plans, first.Plan)
			delete(r.Reports, report)
		},
		"text before the authority": func(r *document) { r.Authority = "Approved by the board\n" + r.Authority },
		"text after the authority":  func(r *document) { r.Authority += "Approved by the board\n" },
		"a header in the authority": func(r *document) {
			r.Authority = strings.Replace(r.Authority, "\n", "\nApproved: yes\n\n", 1)
		},
		"the last entry dropped, with a head to match": func(r *document) {
			last := r.Entries[len(r.Entries)-1]
			delete(r.Reports, last.Seal.Report)
			r.Entries = r.Entries[:last.Seq-1]
			r.Head = r.Entries[last.Seq-2].Hash
		},
		"signed by an operator": func(r *document) { resign(r, s.cluster, pki.Operator, statement) },
		"signed for another run": func(r *document) {
			resign(r, s.cluster, pki.Replica, service.Statement{Run: "q", Head: s.Head})
		},
		"signed by another cluster": func(r *document) { resign(r, other, pki.Replica, statement) },
		"signed by another cluster, with its certificate": func(r *document) {
			resign(r, other, pki.Replica, statement)
			r.Authority = must.Have(other.Issue(pki.Peer{Name: "x", Role: pki.Viewer})).AuthorityPEM()
		},
	} {
		record := parse(t, exported)
		edit(&record)
		if _, err := s.verify(t, record.encode()); fault.KindOf(err) != fault.Refused {
			t.Errorf("%s: got %v, want a refusal", name, err)
		}
	}
	for _, member := range []string{`"approved": true,`, `"signature": "",`, `"run": "r",`, `"Plans": {},`} {
		if _, err := s.verify(t,
			bytes.Replace(exported, []byte("{"), []byte("{"+member), 1)); fault.KindOf(err) != fault.Refused {
			t.Errorf("with %s added: got %v, want a refusal", member, err)
		}
	}
	plan := fmt.Sprintf("%q:%s,", first.Plan, must.Have(json.Marshal(s.Plans[first.Plan])))
	for before, twice := range map[string]string{`"plans":{`: plan, `"entries":[{`: `"seq":1,`} {
		edited := bytes.Replace(exported, []byte(before), []byte(before+twice), 1)
		if _, err := s.verify(t, edited); fault.KindOf(err) != fault.Refused {
			t.Errorf("with a member twice after %s: got %v, want a refusal", before, err)
		}
	}
	for _, broken := range [][]byte{nil, exported[:len(exported)-1], slices.Concat(exported, exported)} {
		if _, err := s.verify(t, broken); fault.KindOf(err) != fault.BadInput {
			t.Errorf("with %d of %d bytes: got %v", len(broken), len(exported), err)
		}
	}
}

func TestRehearsingFindsASealThatTheInputsDoNotGive(t *testing.T) {
	written := newSigned(t)
	s := must.Have(read(t, written.encode()))
	superseded := &s.Entries[written.reports()[0]-1]
	right := *superseded.Seal
	for _, wrong := range []journal.Sealed{
		{Digest: "00", Decision: right.Decision}, {Digest: right.Digest, Decision: "go"},
	} {
		superseded.Seal = &wrong
		if _, err := s.Rehearse(t.Context()); fault.KindOf(err) != fault.Refused {
			t.Errorf("the seal %+v gives %v, want a refusal", wrong, err)
		}
	}
	superseded.Model = "0"
	if rehearsed, err := s.Rehearse(t.Context()); err != nil ||
		!slices.Equal(rehearsed.OtherModel, []int{superseded.Seq}) {
		t.Errorf("a seal of another model gives %+v and %v", rehearsed, err)
	}
	for i := range s.Entries {
		s.Entries[i].Model = "0"
	}
	if _, err := s.Rehearse(t.Context()); fault.KindOf(err) != fault.Refused {
		t.Errorf("with nothing to compare: got %v, want a refusal", err)
	}
}

// forged returns an unsigned record in which the first report has another text, with hashes to match.
func forged(t *testing.T, old, replacement string) []byte {
	t.Helper()
	r := newSigned(t)
	seal := r.Entries[r.reports()[0]-1].Seal
	text := strings.Replace(r.Reports[seal.Report], old, replacement, 1)
	delete(r.Reports, seal.Report)
	seal.Report = journal.Hash([]byte(text))
	r.Reports[seal.Report] = text
	r.Signature, r.Head = service.Signature{}, ""
	for i := range r.Entries {
		entry := &r.Entries[i]
		entry.Hash = ""
		entry.Hash = journal.Hash(fmt.Appendf(nil, "r\n%s\n%s", r.Head, must.Have(json.Marshal(entry))))
		r.Head = entry.Hash
	}
	return r.encode()
}

func TestAReportsTextMustFitItsSealAndItsInputs(t *testing.T) {
	_, err := read(t, forged(t, `"decision":"undecided"`, `"decision":"go"`))
	if fault.KindOf(err) != fault.Refused {
		t.Errorf("another decision than the seal's gives %v", err)
	}
	record := must.Have(read(t, forged(t, `"validates":40`, `"validates":39`)))
	if _, err := record.Rehearse(t.Context()); fault.KindOf(err) != fault.Refused {
		t.Errorf("other counts than the inputs give: %v", err)
	}
}

// A newerCluster has entries with a member that this release drops.
type newerCluster struct {
	service.Service
	signed
}

func (c newerCluster) Sign(context.Context, string) (service.SignedHistory, error) {
	c.Entries[0].Actual = !c.Entries[0].Actual
	return service.SignedHistory{History: c.History}, nil
}

func TestNoRecordIsMadeThatWouldNotVerify(t *testing.T) {
	if _, err := audit.Sign(t.Context(), newerCluster{signed: newSigned(t)}, "r"); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
}
