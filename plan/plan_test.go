package plan

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
)

const textbook = `name: textbook
start: 2027-01-01
end: 200d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 3072}
  K3: {algorithm: ED25519}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 60d, sign: [K2]}
  - {id: revoke, at: 100d, revoke: [K1]}
  - {id: remove, at: 140d, remove: [K1]}
  - {id: destroy, at: 180d, destroy: [K1]}
`

// edited parses the textbook plan with one piece of text replaced.
func edited(t *testing.T, old, replacement string) (*Plan, error) {
	t.Helper()
	if !strings.Contains(textbook, old) {
		t.Fatalf("the plan has no %q", old)
	}
	return Parse("p.yaml", []byte(strings.Replace(textbook, old, replacement, 1)))
}

func TestEveryFieldSurvivesBothWrittenForms(t *testing.T) {
	p := must.Have(Read("testdata/every-field.yaml"))
	for _, text := range [][]byte{must.Have(json.Marshal(p)), must.Have(p.YAML())} {
		again, err := Parse("again", text)
		if err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
		if diff := cmp.Diff(p.SpelledOut(), again.SpelledOut(), cmp.AllowUnexported(Plan{})); diff != "" {
			t.Errorf("%s\nfrom\n%s", diff, text)
		}
	}
	if p.Keys["K2"].Tag() != 3613 || p.Keys["null"].Bits != 3072 || p.Sites[2].Share != input.Whole/4 ||
		*p.Sites[0].TCPPerSecond != 0 {
		t.Errorf("misread: %+v", p)
	}
}

func TestHashFollowsMeaningNotSpelling(t *testing.T) {
	hash := must.Have(edited(t, "", "")).Hash()
	if must.Have(edited(t, "at: 10d, publish: [K2]", "Publish: K2, at: 2027-01-11")).Hash() != hash {
		t.Error("another spelling changed the hash")
	}
	if must.Have(edited(t, "at: 10d", "at: 10d1s")).Hash() == hash {
		t.Error("another time kept the hash")
	}
}

func TestImpossiblePlansAreBadInput(t *testing.T) {
	const last = "destroy: [K1]}\n"
	for _, c := range []struct{ old, replacement, want string }{
		{"sign: [K2]", "sign: [K3]", `:16: sign: in step "switch", key K3 is not published`},
		{"sign: [K2]", "sign: [K22]", `:16: sign: unknown key "K22"; did you mean "K2"?`},
		{"sign: [K2]", "sign: []", ":16: sign: no key would sign"},
		{"sign: [K2]", "remove: [K1]", "leaves no key to sign"},
		{"sign: [K2]", "sign: [K2], destroy: [K1]", "cannot sign its revocation"},
		{"publish: [K2]", "publish: [K2], destroy: [K2]", "key K2 has been destroyed"},
		{"revoke: [K1]", "revoke: [K3]", "key K3 is not published"},
		{"remove: [K1]", "sign: [K1]", "has been revoked"},
		{"remove: [K1]", "destroy: [K1]", "still signs"},
		{"remove: [K1]", "remove: [K3]", "key K3 is not published"},
		{"destroy: [K1]", "publish: [K1]", ":19: publish: in step \"destroy\", key K1 has been revoked"},
		{last, last + "  - {id: again, at: 190d, destroy: [K1]}", "already been destroyed"},
		{last, "compromise: K1}\n  - {id: again, at: 190d, compromise: K1}", "already been stolen"},
		{"at: 60d", "at: 10d", `is not after step "publish"`},
		{"at: 180d", "at: 200d", "outside the plan"},
		{"at: 10d", "at: -1s", "outside the plan"},
		{"id: switch", "id: publish", "two steps"},
		{"id: switch", "id: baseline", "before the first step"},
		{"id: switch", `id: "a\eb"`, "printable"},
		{"publish: [K1]", "publish: [K1, K3]", "add published_since"},
		{"publish: [K1]", "publish: [K1, K3], published_since: {K3: 1d}", "after the start"},
		{"publish: [K1]", "publish: [K3]", "key K1 is not published"},
		{"end: 200d", "end: 7y", ":3: end: the plan is over the limit of 6 years"},
		{"end: 200d", "end: 2026-01-01", "must end after"},
		{"resign_every: 10d", "resign_every: 1s", "key sets, over the limit"},
		{"resign_every: 10d", "resign_every: 0s", "out of range"},
		{"{algorithm: RSASHA256}", "{algorithm: 8, roll_every: 1m, overlap: 1s}", "key sets, over the limit"},
		{"{algorithm: RSASHA256}", "[{algorithm: 8, until: 9d}, {algorithm: 13, from: 10d}]",
			"no zone-signing key signs at 2027-01-10"},
		{"{algorithm: RSASHA256}", "{algorithm: 8, rolls: [9d, 8d]}", "order of time"},
		{"{algorithm: RSASHA256}", "{algorithm: 8, published_until: 9d}", "no published zone-signing key signs"},
		{"{algorithm: RSASHA256}", "{algorithm: 8, until: 9d, published_from: 9d}", "never published while it signs"},
		{"steps:", "sites: [{name: a, max_reply: 511}]\nsteps:", "max_reply: 511 is out of range"},
		{"algorithm: ED25519", "algorithm: 19", "add key_bytes and signature_bytes"},
		{"algorithm: ED25519", "key_bytes: 897", "signature_bytes"},
		{"algorithm: ED25519", "key_bytes: 897, signature_bytes: 0", "from 1 to 20000"},
		{"algorithm: ED25519", "algorithm: 18, key_bytes: 897, signature_bytes: 666", "ML-DSA-44 keys have 1312 bytes"},
		{"algorithm: ED25519", "algorithm: ML-DSA-44, bits: 2048", "only one size"},
		{"bits: 3072", "bits: 3072, key_bytes: 9", "both in bits and in bytes"},
		{"bits: 3072", "bits: 8192", ":11: bits: an RSA key cannot have 8192 bits"},
		{"ED25519}", "ED25519, bits: 2048}", "have 256 bits"},
		{"{algorithm: ED25519}", "{file: /etc/hostname}", "cannot name one"},
		{"steps:", "sites: [{name: a, share: 50%}, {name: b, share: 40%}]\nsteps:", "add up to 90%"},
		{"steps:", "format: 2\nfuture: 1\nsteps:", "newer release"},
		{"steps:", "groups:", "population, not a plan"},
		{"steps:", "sites: [" + strings.Repeat("{name: a},", MaxSites+1) + "]\nsteps:", "over the limit of 64"},
		{last, last + strings.Repeat("  - {id: x}\n", MaxSteps), "over the limit of 64"},
		{"keys:\n", "keys:\n" + manyKeys(MaxKeys), "over the limit of 32"},
	} {
		_, err := edited(t, c.old, c.replacement)
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), c.want) || fault.From(err).Line == 0 {
			t.Errorf("%.60q: got %v, want %q", c.replacement, err, c.want)
		}
	}
}

func manyKeys(count int) (text string) {
	for i := range count {
		text = fmt.Sprintf("%s  M%d: {algorithm: 13}\n", text, i)
	}
	return text
}

func TestRoundedSharesAreMadeWhole(t *testing.T) {
	p := must.Have(edited(t, "steps:",
		"sites: [{name: a, share: 33%}, {name: b, share: 33%}, {name: c, share: 33%}]\nsteps:"))
	total := p.Sites[0].Share + p.Sites[1].Share + p.Sites[2].Share
	if total != input.Whole || p.Sites[0].Share != input.Whole/3 {
		t.Errorf("got %+v", p.Sites)
	}
}

func TestKeyFilesThatWillNotDo(t *testing.T) {
	const material = "AAAABBBBCCCC"
	for content, want := range map[string]string{
		"Private-key-format: v1.3\nAlgorithm: 15 (ED25519)\nPrivateKey: " + material: "private key",
		"-----BEGIN EC PRIVATE KEY-----\n" + material:                                "private key",
		". " + material + "\n":                              "not a DNS record",
		string(must.Have(os.ReadFile("testdata/two.keys"))): "pick exactly one with tag",
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{"k": content,
			"p.yaml": strings.Replace(textbook, "{algorithm: ED25519}", "{file: k}", 1)} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, err := Read(filepath.Join(dir, "p.yaml"))
		if text := fmt.Sprint(err); !strings.Contains(text, "p.yaml:12:") || !strings.Contains(text, want) ||
			strings.Contains(text, material) {
			t.Errorf("got %v, want %q and no secret", err, want)
		}
	}
}

func TestAmendmentsLeaveThePastAlone(t *testing.T) {
	const saved = 2 // publish and switch
	old := must.Have(edited(t, "", ""))
	_, afterSwitch, _ := strings.Cut(textbook, "  - {id: switch")
	for _, c := range []struct {
		old, replacement string
		want             fault.Kind
	}{
		{"at: 100d", "at: 60d1s", ""},
		{"end: 200d", "end: 300d\nlimits: {users_failing: 1%}", ""},
		{"name: textbook", "name: later", ""},
		{"ED25519", "ED448", ""},
		{"  - {id: revoke",
			"  - {id: back, at: 61d, sign: [K1]}\n  - {id: again, at: 62d, sign: [K2]}\n  - {id: revoke", ""},
		{"steps:",
			"sites: [{name: root, outages: [{from: 60d, for: 1d}], frozen: [{from: 61d, for: 1d}]}]\nsteps:", ""},
		{"steps:", "sites: [{name: root, changes: [{at: 60d, udp_per_second: 1}]}]\nsteps:", ""},
		{"resign_every: 10d", "resign_every: 10d\n  faults: [{from: 60d, for: 1d, kind: bad-signatures}]", ""},
		{"zsk: {", "zsk: {rolls: [70d], overlap: 10d, ", ""},
		{"zsk: {", "zsk: {rolls: [70d], overlap: 11d, ", fault.Refused},
		{"resign_every: 10d", "resign_every: 10d\n  faults: [{from: 59d, for: 2d, kind: signer-stopped}]",
			fault.Refused},
		{"steps:", "sites: [{name: root, changes: [{at: 59d, udp_per_second: 1}]}]\nsteps:", fault.Refused},
		{"steps:", "sites: [{name: root, frozen: [{from: 59d, for: 2d}]}]\nsteps:", fault.Refused},
		{"at: 60d", "at: 61d", fault.Refused},
		{"sign: [K2]", "sign: [K2], revoke: [K1]", fault.Refused},
		{"id: switch", "id: swap", fault.Refused},
		{"  - {id: switch", "  - {id: slipped, at: 59d}\n  - {id: switch", fault.Refused},
		{"  - {id: switch" + afterSwitch, "", fault.Refused},
		{"start: 2027-01-01", "start: 2027-01-02", fault.Refused},
		{"48h", "24h", fault.Refused},
		{"3072", "2048", fault.Refused},
		{"bits: 2048", "bits: 4096", fault.Refused},
		{"publish: [K1]", "publish: [K1, K3], published_since: {K3: -1d}", fault.Refused},
		{"steps:", "sites: [{name: root, propagation: 1s}]\nsteps:", fault.Refused},
	} {
		if err := CheckAmendment(old, must.Have(edited(t, c.old, c.replacement)), saved); fault.KindOf(err) != c.want {
			t.Errorf("%q: got %v, want kind %q", c.replacement, err, c.want)
		}
	}
	early := must.Have(old.Validated())
	early.Steps[saved].At = early.Steps[saved-1].At
	if CheckAmendment(old, early, saved) == nil {
		t.Error("an unsaved step moved onto the last saved one")
	}
}

func TestARefusalSaysHowThePlanDiffers(t *testing.T) {
	old := must.Have(edited(t, "", ""))
	for _, c := range [][3]string{
		{"steps:", "sites: [{name: root, outages: [{from: 1d, for: 1h}, {from: 900d, for: 1h}]}]\nsteps:",
			"file, sites.root.outages: none -> [{from: " + old.Date(input.Day) + ", for: 1h}])"},
		{"publish: [K2]", "publish: [K2], dnskey_ttl: 1h", "file, steps.publish.dnskey_ttl: none -> 1h)"},
		{"K1: {algorithm: RSASHA256, bits: 2048}", "K1: {algorithm: RSASHA256, bits: 4096}", "keys.K1.bits: 2048 -> 4096)"},
	} {
		if err := CheckAmendment(old, must.Have(edited(t, c[0], c[1])), 2); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("got %v, want %q", err, c[2])
		}
	}
}

func TestHowLongAnOutageWillLastIsNotPast(t *testing.T) {
	outage := func(length string) *Plan {
		return must.Have(edited(t, "steps:", "sites: [{name: root, outages: [{from: 5d, for: "+length+"}]}]\nsteps:"))
	}
	short, long := outage("2d"), outage("3d")
	if short.HashBefore(7*input.Day) != long.HashBefore(7*input.Day) {
		t.Error("the hashes differ while both outages go on")
	}
	if short.HashBefore(7*input.Day+1) == long.HashBefore(7*input.Day+1) {
		t.Error("the hashes agree after one has ended")
	}
}

func TestStepToUndoesStates(t *testing.T) {
	p := must.Have(Read("testdata/every-field.yaml"))
	states := p.States()
	for i, want := range p.Steps {
		want.ID = ""
		want.At = 0
		want.Destroy = nil
		if diff := cmp.Diff(want, states[i].StepTo(states[i+1])); diff != "" {
			t.Errorf("step %d: %s", i, diff)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(textbook))
	f.Add(must.Have(json.Marshal(must.Have(Read("testdata/every-field.yaml")))))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Parse("p.yaml", data)
		if err != nil {
			if fault.KindOf(err) != fault.BadInput {
				t.Fatalf("%v is not bad input", err)
			}
			return
		}
		for _, text := range [][]byte{p.canonical(), must.Have(p.YAML())} {
			if again, err := Parse("again", text); err != nil || again.Hash() != p.Hash() {
				t.Fatalf("%s does not read back: %v", text, err)
			}
		}
	})
}

func TestAnAmendmentMayDateAnInitialSignerOnce(t *testing.T) {
	dated := func(dates string) *Plan {
		head, _, _ := strings.Cut(textbook, "initial:")
		initial := "initial: {publish: [K1, K2], sign: [K1, K2], published_since: {" + dates + "}}\n"
		return must.Have(Parse("p.yaml", []byte(head+initial+"steps: [{id: switch, at: 60d, sign: [K2]}]")))
	}
	for _, c := range []struct {
		old, amended string
		want         fault.Kind
	}{
		{"", "K2: -5d", ""},
		{"K2: -5d", "K2: -5d", ""},
		{"K2: -5d", "K2: -50d", fault.Refused},
		{"K2: -5d", "", fault.Refused},
		{"K2: -5d", "K1: -1d, K2: -5d", fault.Refused},
	} {
		if err := CheckAmendment(dated(c.old), dated(c.amended), 1); fault.KindOf(err) != c.want {
			t.Errorf("from %q to %q: got %v, want kind %q", c.old, c.amended, err, c.want)
		}
	}
}

func TestAShapeMayBecomeARealKeyOfThatShape(t *testing.T) {
	const byDigest = `K1: {algorithm: 8, bits: %d, ds: "%d 8 2 %064d"}`
	with := func(bits, tag int) *Plan {
		return must.Have(edited(t, "K1: {algorithm: RSASHA256, bits: 2048}", fmt.Sprintf(byDigest, bits, tag, tag)))
	}
	shaped := must.Have(edited(t, "", ""))
	if err := CheckAmendment(shaped, with(2048, 1), 2); err != nil {
		t.Error(err)
	}
	for i, pair := range [][2]*Plan{{shaped, with(3072, 1)}, {with(2048, 1), with(2048, 2)}, {with(2048, 1), shaped}} {
		if CheckAmendment(pair[0], pair[1], 2) == nil {
			t.Errorf("change %d is accepted", i)
		}
	}
}

func TestAKeyCannotBeCalledOther(t *testing.T) {
	saved := must.Have(json.Marshal(must.Have(Read("testdata/every-field.yaml"))))
	first := must.Have(Parse("saved", saved)).KeyNames()[0]
	renamed := []byte(strings.ReplaceAll(string(saved), `"`+first+`"`, `"Other"`))
	if _, err := Parse("saved", renamed); err != nil {
		t.Errorf("a saved plan no longer opens: %v", err)
	}
	file := filepath.Join(t.TempDir(), "plan.json")
	if err := os.WriteFile(file, renamed, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(file); err == nil || !strings.Contains(err.Error(), "a key that the plan lacks") {
		t.Errorf("got %v", err)
	}
}
