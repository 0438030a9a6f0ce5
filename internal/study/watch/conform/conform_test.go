package conform_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fuzztest"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/study/watch/conform"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const planText = `
name: test
start: 2027-01-01
end: 120d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519, rolls: [40d], overlap: 5d}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 60d, sign: [K2]}, {id: revoke, at: 80d, revoke: [K1]}]`

func planWith(changes ...string) *plan.Plan {
	return must.Have(plan.Parse("plan.yaml", []byte(strings.NewReplacer(changes...).Replace(planText))))
}

func zoneOf(p *plan.Plan, ring zone.Keyring) *zone.Zone {
	return must.Have(zone.New(must.Have(keyset.Build(p)), []netip.Addr{netip.IPv6Loopback()}, ring))
}

func tagsOf(z *zone.Zone) map[string]string {
	return map[string]string{fmt.Sprint(z.Anchors(1)[0].KeyTag()): "K1", fmt.Sprint(z.Anchors(2)[0].KeyTag()): "K2"}
}

func compare(names importer.KeyNames, file []byte, day int64) (kinds string, _ *conform.Result) {
	sets := must.Have(importer.ParseSignedSets("root.zone", file))
	result := must.Have(conform.NewReference(names, 3)).File(sets, names.Plan.Time(day*input.Day), time.Time{})[0]
	for _, d := range result.Departures {
		kinds = strings.TrimSpace(kinds + " " + d.Kind)
	}
	return kinds, result
}

func TestEachDepartureIsFound(t *testing.T) {
	ring := zone.Keyring(t.TempDir())
	z := zoneOf(planWith(), ring)
	byTags := importer.KeyNames{Plan: planWith(), Tags: tagsOf(z)}
	ds := z.Anchors(2)[0].ToDS(2)
	byKeys := importer.KeyNames{Plan: planWith("K1: {algorithm: ED25519}", "K1: {dnskey: 257 3 15 "+z.Anchors(1)[0].PublicKey+"}",
		"K2: {algorithm: ED25519}", fmt.Sprintf("K2: {ds: %d 15 2 %s}", ds.KeyTag, ds.Digest))}
	for name, c := range map[string]struct {
		signed, served int64
		want           string
		changes        []string
	}{
		"the baseline":                      {0, 9, "", nil},
		"a roll of the ZSK":                 {36, 36, "", nil},
		"the revocation":                    {80, 80, "", nil},
		"a signer with other days":          {69, 69, "", []string{"resign_every: 10d", "resign_every: 7d"}},
		"the old signer":                    {59, 60, "signers", nil},
		"a key too early":                   {10, 9, "keys expiry", nil},
		"no revocation":                     {79, 80, "keys keys signers", nil},
		"another key of the same shape":     {60, 60, "keys signers", []string{"K2", "K3"}},
		"no roll of the ZSK":                {36, 36, "keys", []string{"[40d]", "[100d]"}},
		"a signer that has stopped":         {10, 22, "expiry", nil},
		"signatures that have expired":      {10, 32, "expiry", nil},
		"another TTL":                       {0, 0, "ttl", []string{"48h", "72h"}},
		"a signature too many":              {0, 0, "size", []string{"overlap: 5d", "overlap: 5d, signs_key_set: true"}},
		"signatures of another set of keys": {10, 10, "signers signature", []string{"zone: {", "zone: {faults: [{from: 9d, for: 2d, kind: bad-signatures}], "}},
	} {
		file := must.Have(zoneOf(planWith(c.changes...), ring).File(c.signed * input.Day))
		for _, names := range []importer.KeyNames{byTags, byKeys} {
			if got, result := compare(names, file, c.served); got != c.want || len(result.Doubts) > 0 {
				t.Errorf("%s: got %+v", name, result)
			}
		}
	}
	for usual, odd := range map[string][]string{"256 3": {"384 3", "0 3", "256 2"}, "257 3": {"1 3", "259 3"}} {
		for _, fields := range odd {
			file := bytes.ReplaceAll(must.Have(z.File(0)), []byte("DNSKEY\t"+usual), []byte("DNSKEY\t"+fields))
			_, result := compare(byKeys, file, 0)
			if !strings.Contains(fmt.Sprint(result.Departures), "which no key of a plan has") {
				t.Errorf("with %s: got %+v", fields, result)
			}
		}
	}
	unsigned := regexp.MustCompile(`.*\tRRSIG\t.*\n`).ReplaceAll(must.Have(z.File(0)), nil)
	if got, _ := compare(byKeys, unsigned, 0); got != "signers" {
		t.Errorf("without signatures: got %q", got)
	}
}

func TestKnotsSlotIsCheckedFromItsFirstSecond(t *testing.T) {
	p := planWith()
	z := zoneOf(p, zone.Keyring(t.TempDir()))
	reference := must.Have(conform.NewReference(importer.KeyNames{Plan: p, Tags: tagsOf(z)}, 3))
	for _, early := range []int64{0, input.Minute} {
		file := fmt.Appendf(nil, ";; SignedKeyResponse 1.0 %d ()\n%s", p.Time(60*input.Day-early).Unix(), must.Have(z.File(60*input.Day)))
		result := reference.File(must.Have(importer.ParseSignedSets("f", file)), time.Time{}, p.Start)[0]
		if (len(result.Departures) > 0) != (early > 0) {
			t.Errorf("%d seconds early: got %+v", early, result)
		}
	}
}

func TestAFaultOfThePlanExcusesNothing(t *testing.T) {
	p := planWith("zone: {", "zone: {faults: [{from: 11d, for: 20d, kind: signer-stopped}], ")
	z := zoneOf(p, zone.Keyring(t.TempDir()))
	if got, _ := compare(importer.KeyNames{Plan: p, Tags: tagsOf(z)}, must.Have(z.File(25*input.Day)), 25); got != "expiry" {
		t.Errorf("got %q", got)
	}
}

func TestKeysOfOneShapeLeaveADoubt(t *testing.T) {
	for shape, want := range map[string]string{"ED25519": " 1", "ECDSAP256SHA256": "signers 0"} {
		p := planWith("K2: {algorithm: ED25519", "K2: {algorithm: "+shape)
		got, result := compare(importer.KeyNames{Plan: p}, must.Have(zoneOf(p, zone.Keyring(t.TempDir())).File(59*input.Day)), 60)
		if fmt.Sprint(got, " ", len(result.Doubts)) != want {
			t.Errorf("%s: got %+v", shape, result)
		}
	}
}

func FuzzAgainst(f *testing.F) {
	p := planWith()
	whole := must.Have(zoneOf(p, zone.Keyring(f.TempDir())).File(80 * input.Day))
	f.Add([]byte(strings.Join(regexp.MustCompile(`.*DNSKEY.*\n`).FindAllString(string(whole), -1), "")))
	f.Add([]byte("$GENERATE 1-65535 . DNSKEY $ 3 15 AAAA\n$INCLUDE other.zone\n"))
	f.Add([]byte(`<KSR domain="."><Response><ResponseBundle><Inception>2027-01-01T00:00:00</Inception>
<Key><Flags>257</Flags><Protocol>3</Protocol><Algorithm>8</Algorithm><PublicKey>AwEAAQ==</PublicKey></Key>
<Signature><Algorithm>8</Algorithm><KeyTag>1803</KeyTag><SignatureData>AAAA</SignatureData></Signature>
</ResponseBundle></Response></KSR>`))
	reference := must.Have(conform.NewReference(importer.KeyNames{Plan: p}, 3))
	f.Fuzz(func(t *testing.T, file []byte) {
		fuzztest.Bounded(t, func() error {
			sets, err := importer.ParseSignedSets("f", file)
			if err == nil {
				reference.File(sets, time.Time{}, p.Start)
			}
			return err
		})
	})
}
