package importer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/fuzztest"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

func ceremonyKey(name byte) (dnskey.Key, ed25519.PrivateKey) {
	seed := sha256.Sum256([]byte{name})
	private := ed25519.NewKeyFromSeed(seed[:])
	return dnskey.Key{
		Algorithm: dns.ED25519, Bits: 256, PublicKey: base64.StdEncoding.EncodeToString(private[32:]),
	}, private
}

// response signs a bundle for each slot of ten days, from the given slot on. A slot lists its keys:
// a digit is a zone-signing key and a letter a key-signing key, with "*" if it signs and "!" if it is revoked.
func response(t testing.TB, firstSlot int, slots ...string) string {
	t.Helper()
	return responseValidFor(t, 21, firstSlot, slots...)
}

func responseValidFor(t testing.TB, days, firstSlot int, slots ...string) string {
	t.Helper()
	var text strings.Builder
	text.WriteString(`<KSR domain="."><Response>` + "\n")
	for i, slot := range slots {
		from := time.Date(2027, 1, 1+10*(firstSlot+i), 0, 0, 0, 0, time.UTC)
		until := from.AddDate(0, 0, days)
		inception, expiration := from.Format(time.RFC3339), until.Format(time.RFC3339)
		fmt.Fprintf(&text, "<ResponseBundle><Inception>%s</Inception><Expiration>%s</Expiration>\n",
			inception, expiration)
		var rrset []dns.RR
		for word := range strings.FieldsSeq(slot) {
			key, _ := ceremonyKey(word[0])
			record := key.Record(dnskey.KSK)
			if word[0] <= '9' {
				record.Flags = dnskey.ZSK
			} else if word[1:] == "!" {
				record.Flags = dnskey.Revoked
			}
			rrset = append(rrset, record)
			fmt.Fprintf(&text, "<Key><Flags>%d</Flags><Protocol>3</Protocol>"+
				"<Algorithm>15</Algorithm><PublicKey>%s</PublicKey></Key>\n",
				record.Flags, key.PublicKey)
		}
		for k, word := range strings.Fields(slot) {
			if len(word) == 1 {
				continue
			}
			_, private := ceremonyKey(word[0])
			sig := dns.RRSIG{
				Algorithm: dns.ED25519, OrigTtl: 172800, SignerName: ".", KeyTag: rrset[k].(*dns.DNSKEY).KeyTag(),
				Inception: uint32(from.Unix()), Expiration: uint32(until.Unix()),
			}
			if err := sig.Sign(private, rrset); err != nil {
				t.Fatal(err)
			}
			fmt.Fprintf(&text,
				"<Signature><Algorithm>15</Algorithm><OriginalTTL>172800</OriginalTTL><KeyTag>%d</KeyTag>"+
					"<SignatureInception>%s</SignatureInception><SignatureExpiration>%s</SignatureExpiration>"+
					"<SignatureData>%s</SignatureData></Signature>\n", sig.KeyTag, inception, expiration, sig.Signature)
		}
		text.WriteString("</ResponseBundle>\n")
	}
	return text.String() + "</Response></KSR>"
}

// importTexts imports files with the given contents, naming the keys A and B.
func importTexts(t *testing.T, contents ...string) (*PlanText, error) {
	t.Helper()
	var paths []string
	for i, content := range contents {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(i, ".xml")))
		if err := os.WriteFile(paths[i], []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	a, _ := ceremonyKey('A')
	b, _ := ceremonyKey('B')
	return ReadPlanText(paths, PlanOptions{Base: &plan.Plan{Keys: map[string]dnskey.Key{"A": a, "B": b}}})
}

func TestResponsesBecomeSteps(t *testing.T) {
	for _, c := range []struct {
		name  string
		files []string
		want  []string
	}{
		{"a rollover in files out of order, one of them twice", []string{
			response(t, 3, "1 2 A B*", "2 A! B*", "2 B*"), response(t, 0, "1 A*", "1 A* B", "1 2 A* B"),
			response(t, 0, "1 A*"),
		}, []string{
			"{id: publish, at: 2027-01-11, publish: [B]}", "{id: switch, at: 2027-01-31, sign: [B]}",
			"{id: revoke, at: 2027-02-10, revoke: [A]}", "{id: remove, at: 2027-02-20, remove: [A]}",
			"{from: 2027-01-21, at: 2027-01-31, until: 2027-02-10}",
		}},
		{"a start in the middle of the revocation", []string{response(t, 0, "1 A! B*", "1 B*", "1 A! B*")},
			[]string{
				"{id: revoke, at: 2027-01-01, revoke: [A]}",
				"{id: revoke-2, at: 2027-01-21, publish: [A], revoke: [A]}",
			}},
		{"later bundles with a shorter validity",
			[]string{response(t, 0, "1 A*"), responseValidFor(t, 13, 1, "1 A*", "1 A*")},
			[]string{"signature_validity: 13d"}},
		{"a bundle that is replaced on its last day",
			[]string{response(t, 0, "1 A*", "1 A*", "1 A*"), response(t, 4, "1 A*")},
			[]string{"signature_validity: 11d"}},
		{"a standby key in a single bundle", []string{response(t, 0, "1 2 A* B")},
			[]string{"published_since: {B: 2027-01-01}"}},
	} {
		text, err := importTexts(t, c.files...)
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		for _, want := range c.want {
			if !strings.Contains(text.YAML, want) {
				t.Errorf("%s: no %s in\n%s", c.name, want, text.YAML)
			}
		}
	}
}

func TestANewKeyThatAlreadySignsIsDatedOrRefused(t *testing.T) {
	a, _ := ceremonyKey('A')
	b, _ := ceremonyKey('B')
	both, onlyA := []string{"A", "B"}, plan.Initial{Publish: []string{"A"}, Sign: []string{"A"}}
	dated := plan.Initial{Publish: both, Sign: both, PublishedSince: map[string]int64{"B": -input.Day}}
	later := plan.Plan{Initial: onlyA, Steps: []plan.Step{{At: input.Day, Publish: []string{"B"}}}}
	next := plan.Plan{
		Start:   time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC),
		Initial: plan.Initial{Publish: []string{"B"}, Sign: []string{"B"}},
	}
	const refused = "refused"
	for _, c := range []struct {
		slots      string
		base       plan.Plan
		want, note string
	}{
		{"1 A* B*,1 A B*", plan.Plan{}, "{B: 2027-01-01}", "taken to start with A"},
		{"1 A* B* C*,1 B* C*,1 C*", plan.Plan{}, "{B: 2027-01-01, K", "taken to start with A"},
		{"1 A* B*,1 A* B*", plan.Plan{Initial: onlyA}, "{B: 2027-01-01}", "already in the first key set"},
		{"1 A* B*,1 A*", plan.Plan{Initial: dated}, "{B: 2026-11-30}", "by the other plan"},
		{"1 A* B*,1 B*", later, "{B: 2026-12-02}", "by the other plan"},
		{"1 A* B*,1 A B*", plan.Plan{Initial: plan.Initial{Publish: both, Sign: both}}, "", ""},
		{"1 A! B*,1 B*", plan.Plan{}, "", "taken to start with B"},
		{"1 A* B,1 A* B", plan.Plan{Initial: dated}, "{B: 2027-01-01}", "already in the first key set"},
		{"1 B*,1 B*", plan.Plan{Initial: onlyA}, "", "taken to start with B"},
		{"1 A* B,1 A* B,1 A B*", next, "{B: 2027-01-01}", "taken to start with A"},
		{"1 A* B*,1 A* B*,1 B*", next, "{B: 2027-01-01}", "taken to start with A"},

		{"1 A* B*,1 A* B*", plan.Plan{}, refused, "which of them is new"},
		{"1 A* B* C*,1 C*", plan.Plan{}, refused, "which of them is new"},
		{"1 A! B*,1 B*", later, refused, "after the switch"},
		{"1 A B*,1 A B*", plan.Plan{Initial: dated}, refused, "after the switch"},
		{"1 B*,1 B*", plan.Plan{Initial: dated}, refused, "after the switch"},
		{"1 A B*,1 A B*", plan.Plan{Initial: onlyA}, refused, "after the switch"},
		{"1 A! B*,1 B*", plan.Plan{Initial: onlyA}, refused, "after the switch"},
	} {
		path := filepath.Join(t.TempDir(), "skr.xml")
		if err := os.WriteFile(path, []byte(response(t, 0, strings.Split(c.slots, ",")...)), 0o600); err != nil {
			t.Fatal(err)
		}
		if c.base.Start.IsZero() {
			c.base.Start = time.Date(2026, 12, 1, 0, 0, 0, 0, time.UTC)
		}
		c.base.Keys = map[string]dnskey.Key{"A": a, "B": b}
		text, err := ReadPlanText([]string{path}, PlanOptions{Base: &c.base})
		if c.want == refused {
			if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), c.note) {
				t.Errorf("%s: want a refusal with %q, got %v", c.slots, c.note, err)
			}
			continue
		}
		if err != nil {
			t.Fatal(err)
		}
		_, rest, _ := strings.Cut(text.YAML, "published_since: ")
		if !strings.HasPrefix(rest, c.want) || (rest == "") != (c.want == "") ||
			!strings.Contains(strings.Join(text.Notes, " "), c.note) {
			t.Errorf("%s: want %q and a note with %q, got %q and\n%s", c.slots, c.want, c.note, text.Notes, text.YAML)
		}
	}
}

func TestACommentMayFollowAResponse(t *testing.T) {
	if _, err := importTexts(t, response(t, 0, "1 A*", "1 A* B")+"\r\n<!-- checked -->\r\n"); err != nil {
		t.Error(err)
	}
}

func TestResponsesThatWillNotDo(t *testing.T) {
	good := response(t, 0, "1 A*", "1 A* B")
	for want, files := range map[string][]string{
		"0.xml:5: the signature by key": {strings.Replace(good, "<Flags>256", "<Flags>257", 1)},
		"not those of its bundle": {
			strings.Replace(good, "<Inception>2027-01-11", "<Inception>2027-01-12", 1),
		},
		"2 keys and 0 signatures":             {response(t, 0, "1 A")},
		"no key-signing key signs":            {response(t, 0, "1 A*", "1* A", "1 A*")},
		"a zone-signing key signs":            {response(t, 0, "1* A*")},
		"import only one of them":             {good, response(t, 1, "1 A*")},
		"nothing is signed from 2027-02-01":   {good, response(t, 9, "1 A* B")},
		"revoked, which cannot be undone":     {response(t, 0, "1 A* B", "1 A! B*", "1 A B*")},
		"give the ceremony's signed response": {`<KSR domain="."><Request></Request></KSR>`},
		"cannot read this XML":                {good[:len(good)/2]},
		"holds a second document":             {good + "\n" + response(t, 2, "1 A B*")},
		"other text after the first":          {good + "\n. IN DS 1 8 1 2BB183AF5F22588179A53B0A98631FAD1A292118"},
		"uses Ed448":                          {strings.Replace(good, "ure><Algorithm>15", "ure><Algorithm>16", 1)},
		"import the two kinds apart":          {good, ". IN DS 1 8 1 2BB183AF5F22588179A53B0A98631FAD1A292118"},
	} {
		_, err := importTexts(t, files...)
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestEveryBundleHasTheZoneSigningKeysOfThePlan(t *testing.T) {
	keys := map[rune]dnskey.Key{
		'a': {Algorithm: dns.RSASHA256, Bits: 1024, PublicKey: "a"},
		'b': {Algorithm: dns.RSASHA256, Bits: 2048, PublicKey: "b"},
		'c': {Algorithm: dns.RSASHA256, Bits: 1024, PublicKey: "c"},
		'e': {Algorithm: dns.ED25519, Bits: 256, PublicKey: "e"},
	}
	for slots, possible := range map[string]bool{
		"a a a e e e": true, "a ae ae e": true, "a ab ab b": true, "ac c c": true, "a a ac": true, "a c a": true,
		"a a b b bc bc c": false,
	} {
		var bundles []bundle
		for i, slot := range strings.Fields(slots) {
			b := bundle{inception: int64(i) * 10 * input.Day}
			for _, name := range slot {
				b.members = append(b.members, member{key: keys[name], flags: dnskey.ZSK})
			}
			bundles = append(bundles, b)
		}
		p := &plan.Plan{Start: time.Unix(0, 0), End: 99 * input.Day, Zone: plan.Zone{ResignEvery: 10 * input.Day}}
		s := newSlots(bundles, p)
		p.Zone.ZSK = s.series()
		if _, misplaced := s.firstMisplaced(p.Zone); misplaced == possible {
			t.Errorf("%s: misplaced is %t for %+v", slots, misplaced, p.Zone.ZSK)
		}
	}
}

func TestWhatHappensAtASiteKeepsItsDate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "skr.xml")
	if err := os.WriteFile(path, []byte(response(t, 0, "1 A*", "1 A*")), 0o600); err != nil {
		t.Fatal(err)
	}
	const at = 40 * input.Day
	base := &plan.Plan{Start: time.Date(2026, 12, 1, 0, 0, 0, 0, time.UTC), Sites: []plan.Site{{
		Name: "a", Share: input.Whole, Outages: []plan.Outage{{From: at, For: 1}},
		Frozen: []plan.Period{{From: at, For: 1}}, Changes: []plan.Change{{At: at, UDPPerSecond: new(int64(1))}},
	}}}
	text, err := ReadPlanText([]string{path}, PlanOptions{Base: base})
	if err != nil || strings.Count(text.YAML, "2027-01-10") != 3 {
		t.Errorf("got %v, %v", text, err)
	}
}

func TestThePublicRootsCeremoniesOf2017(t *testing.T) {
	paths, _ := filepath.Glob("../../../shared/data/ceremony/skr-root-2017-*.xml")
	if len(paths) == 0 {
		t.Skip("the public ceremony files are not beside the repository")
	}
	text, err := ReadPlanText(paths, PlanOptions{})
	if err != nil {
		t.Fatal(err)
	}
	result, err := check.Plan(text.Plan)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, r := range result.Responses {
		got = append(got, fmt.Sprint(input.FormatDate(r.From)[5:], " ", r.Bytes))
	}
	want := []string{"01-01 1139", "01-11 864", "03-21 1139", "04-11 864", "06-20 1139", "09-19 1414"}
	if !result.OK || !slices.Equal(got, want) ||
		!strings.Contains(text.YAML, "{id: publish, at: 2017-07-11, publish: [K20326]}") {
		t.Errorf("ok is %v and the sizes are %q for\n%s", result.OK, got, text.YAML)
	}
}

func FuzzCeremony(f *testing.F) {
	f.Add(response(f, 0, "1 A*", "1 2 A* B", "2 A! B*"))
	f.Fuzz(func(t *testing.T, text string) {
		fuzztest.Bounded(t, func() error {
			_, err := importTexts(t, text)
			return err
		})
	})
}
