package check

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// The keys are small enough that only the tests of size meet its rules.
const base = `
start: 2027-01-01
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: 15}}
keys: {A: {algorithm: 15}, B: {algorithm: 15}, C: {algorithm: 13}}
initial: {publish: A, sign: A}
sites: [{name: near}, {name: far, propagation: 20m}]
`

// judge checks the base plan with the given steps, after replacing each old text by the one that follows it.
func judge(t *testing.T, steps string, edits ...string) (*plan.Plan, *Result) {
	t.Helper()
	p, err := plan.Parse("test", []byte(strings.NewReplacer(edits...).Replace(base)+"steps: ["+steps+"]"))
	if err != nil {
		t.Fatal(err)
	}
	result, err := Plan(p)
	if err != nil {
		t.Fatal(err)
	}
	return p, result
}

// summary words each finding as "severity rule step", followed by the earliest time if there is one.
func summary(p *plan.Plan, result *Result) (lines []string) {
	for _, f := range result.Findings {
		line := fmt.Sprint(f.Severity, " ", f.Rule, " ", f.Step)
		if f.Earliest != nil {
			line += " " + input.FormatDuration(f.Earliest.Unix()-p.Start.Unix())
		}
		lines = append(lines, line)
	}
	return lines
}

func TestRules(t *testing.T) {
	const (
		publish = "{id: publish, at: 10d, publish: B}, "
		revoke  = publish + "{id: switch, at: 70d, sign: B}, {id: revoke, at: 100d, revoke: A}, "
		hasty   = publish + "{id: switch, at: 70d, sign: B}, {id: revoke, at: 70d1m, revoke: A}"
		zsk     = "zsk: {algorithm: 15}"
	)
	oneAlgorithm := []string{"C: {algorithm: 13}", "C: {algorithm: 15}"}
	barelyFits := []string{
		zsk, "zsk: {algorithm: 8, bits: 1024}",
		"A: {algorithm: 15}", "A: {algorithm: 8}", "B: {algorithm: 15}", "B: {algorithm: 8, bits: 3736}",
	}
	twoAlgorithms := func(series string) []string {
		return []string{
			"publish: A, sign: A", "publish: [A, C], sign: [A, C]", zsk, "zsk: [" + series + ", {algorithm: 13}]",
		}
	}
	for _, c := range []struct {
		name, steps string
		edits, want []string
	}{
		{"a patient rollover", revoke + "{id: remove, at: 130d, remove: A}", nil, nil},
		{"a theft without a revocation", "{id: theft, at: 5d, compromise: [A, B]}", nil,
			[]string{"warning stolen-not-revoked theft"}},
		{"a theft long before the revocation", "{id: theft, at: 5d, compromise: A}, " + revoke, nil,
			[]string{"warning stolen-revoked-late revoke"}},
		{"a theft after the revocation", revoke + "{id: theft, at: 150d, compromise: A}", nil, nil},
		{"a set of 1,222 bytes fits only without a cookie", publish, barelyFits, []string{"warning cookie-size publish"}},
		{"which no site sends", publish, append([]string{"near}", "near, cookies: false}", "20m}", "20m, cookies: false}"},
			barelyFits...), nil},
		{"a site that truncates early", "", []string{"near}", "near, max_reply: 512}", "15}", "14}"},
			[]string{"warning denial-size baseline"}},
		{"signatures come before their key, and go after it",
			"{id: publish, at: 10d, publish: C, sign: [A, C]}, {id: revoke, at: 70d, revoke: A}, " +
				"{id: remove, at: 100d, remove: A}",
			[]string{zsk, "zsk: [{algorithm: 15, published_until: 100d, until: 103d}, " +
				"{algorithm: 13, from: 7d, published_from: 10d}]"}, nil},
		{"32 days plus propagation is enough for the RFC", publish + "{id: switch, at: 42d20m, sign: B}", nil,
			[]string{"warning replay-safe-add switch 63d"}},
		{"a second less is not", publish + "{id: switch, at: 42d19m59s, sign: B}", nil,
			[]string{"error ksk-pre-publication switch 42d20m", "warning replay-safe-add switch 63d"}},
		{"the draft's example", publish + "{id: switch, at: 46d, sign: B}", []string{
			"48h", "1d", "21d", "10d", "every: 10d", "every: 5d",
		},
			[]string{"warning replay-safe-add switch 51d"}},
		{"a TTL that was just lowered is still cached",
			"{id: publish, at: 10d, publish: B, dnskey_ttl: 1h}, {id: switch, at: 40d, sign: B}", nil,
			[]string{"error ksk-pre-publication switch 41d1h20m", "warning replay-safe-add switch 63d"}},
		{"a new key may sign beside the old at once",
			"{id: both, at: 10d, publish: B, sign: [A, B]}, {id: revoke, at: 40d, revoke: A}", nil,
			[]string{"error ksk-pre-publication revoke 42d20m", "warning replay-safe-add revoke 63d"}},
		{"a removal restarts the hold-down",
			publish + "{id: out, at: 20d, remove: B}, {id: in, at: 50d, publish: B}, {id: switch, at: 80d, sign: B}",
			nil,
			[]string{"error ksk-pre-publication switch 82d20m", "warning replay-safe-add switch 103d"}},
		{"so does revoking the key that vouched for it",
			"{id: publish, at: 10d, publish: C}, {id: revoke, at: 30d, sign: B, revoke: A}, {id: switch, at: 45d, " +
				"sign: C}",
			[]string{
				"publish: A", "publish: [A, B], published_since: {B: -52d}", "C: {algorithm: 13}", "C: {algorithm: 15}",
			},
			[]string{
				"error revoke-before-propagation revoke 30d20m", "error ksk-pre-publication switch 62d20m",
				"warning revoke-before-dead revoke 32d20m", "warning replay-safe-add switch 83d",
			}},
		{"a revocation may follow once the slow site has the switch",
			publish + "{id: switch, at: 70d, sign: B}, {id: revoke, at: 70d20m, revoke: A}", nil,
			[]string{"warning revoke-before-dead revoke 72d20m"}},
		{"a slow site that arrives later is overtaken too", hasty, []string{"20m}", "20m, from: 30d}"},
			[]string{"error revoke-before-propagation revoke 70d20m", "warning revoke-before-dead revoke 72d20m"}},
		{"and one that turns slow", hasty, []string{"20m}", "0s, changes: [{at: 30d, propagation: 20m}]}"},
			[]string{"error revoke-before-propagation revoke 70d20m", "warning revoke-before-dead revoke 72d20m"}},
		{"and one that gets a share", hasty, []string{"20m}", "20m, changes: [{at: 9d, share: 0%}, {at: 70d5m, share: 9%}]}"},
			[]string{"error revoke-before-propagation revoke 70d20m", "warning revoke-before-dead revoke 72d20m"}},
		{"but not one that has been retired", hasty, []string{"20m}", "20m, changes: [{at: 30d, share: 0%}]}"},
			[]string{"warning revoke-before-dead revoke 72d20m"}},
		{"nor one that has caught up", hasty, []string{"20m}", "20m, changes: [{at: 30d, propagation: 0s}]}"},
			[]string{"warning revoke-before-dead revoke 72d"}},
		{"signatures lapse in each phase in which a site is slow", revoke, []string{
			"21d", "10d10m", "20m}", "20m, changes: [{at: 55d, propagation: 0s}, {at: 150d, propagation: 1h}]}",
		}, []string{"error signature-lapse baseline", "error signature-lapse publish", "error signature-lapse revoke"}},
		{"an algorithm is idle in each phase", "{id: publish, at: 10d, publish: C}, {id: look, at: 20d}", nil,
			[]string{"error algorithm-not-signing publish", "error algorithm-not-signing look"}},
		{"a site truncates early only from its change on", "{id: look, at: 20d}",
			[]string{"near}", "near, changes: [{at: 30d, max_reply: 512}]}", "15}", "14}"},
			[]string{"warning denial-size look"}},
		{"a takeover just before the start", "",
			[]string{zsk, "max_ttl: 1h, zsk: {algorithm: 15, rolls: [-2h], overlap: 1d}"},
			[]string{"error zsk-pre-publication baseline 22h20m"}},
		{"one that the caches have forgotten", "",
			[]string{zsk, "max_ttl: 1h, zsk: {algorithm: 15, rolls: [-2d], overlap: 1d}"}, nil},
		{"a missing key is still trusted",
			publish + "{id: switch, at: 70d, sign: B, remove: A}, {id: back, at: 71d, publish: A, sign: A}", nil, nil},
		{"a standby key", "{id: switch, at: 1d, sign: B}", []string{
			"publish: A", "publish: [A, B], published_since: {B: -52d}",
		}, nil},
		{"a hasty removal", revoke + "{id: remove, at: 101d, remove: A}", nil,
			[]string{
				"error ksk-removal remove 101d20m", "warning replay-safe-removal remove 123d",
				"warning remove-hold-down remove 130d",
			}},
		{"no revocation", publish + "{id: switch, at: 70d, sign: B, remove: A}", nil,
			[]string{"warning never-revoked switch"}},
		{"revoking the only signer", publish + "{id: revoke, at: 70d, revoke: A}", nil,
			[]string{"error trust-point-deletion revoke"}},
		{"a short overlap", "", []string{zsk, "max_ttl: 6d, zsk: {algorithm: 15, rolls: [50d], overlap: 2d}"},
			[]string{"error zsk-pre-publication baseline 50d20m", "error zsk-removal baseline 56d20m"}},
		{"a short double signature", "", []string{
			zsk, "zsk: [{algorithm: 15, until: 51d}, {algorithm: 15, from: 50d}]",
		},
			[]string{"error zsk-pre-publication baseline 52d20m", "error zsk-removal baseline 52d20m"}},
		{"an idle algorithm", "{id: publish, at: 10d, publish: C}", nil,
			[]string{"error algorithm-not-signing publish"}},
		{"an algorithm for the key set alone", "{id: publish, at: 10d, publish: C, sign: [A, C]}",
			nil, []string{"warning algorithm-partly-signing publish"}},
		{"a whole new algorithm", "{id: publish, at: 10d, publish: C, sign: [A, C]}", []string{
			zsk, "zsk: [{algorithm: 15}, {algorithm: 13, from: 10d}]",
		}, nil},
		{"signatures that lapse at the far site", "", []string{"21d", "10d"},
			[]string{"error signature-lapse baseline"}},
		{"signatures that expire in caches", "", []string{"21d", "11d"}, []string{"warning signature-margin baseline"}},
		{"large responses", "{id: publish, at: 10d, publish: B}, {id: both, at: 20d, sign: [A, B]}",
			[]string{"15}}", "8, bits: 4096}}", "15}", "8}"},
			[]string{"warning denial-size baseline",
				"warning response-size publish", "warning response-size both", "warning fragmentation both"}},
		// The probes are 15 days apart, not 20, and the hold-down is the TTL: 10d + 20m + 15d + 40d + 15d.
		{"a long TTL", publish + "{id: switch, at: 80d, sign: B}", []string{"48h", "40d", "21d", "60d"},
			[]string{"error ksk-pre-publication switch 80d20m", "warning replay-safe-add switch 140d"}},
		// 10d + 20m + 1d + 50d + 15d.
		{"a TTL raised before every resolver has seen the key",
			publish + "{id: raise, at: 10d1h, dnskey_ttl: 50d}, {id: switch, at: 57d, sign: B}",
			[]string{"21d", "90d"}, []string{
				"error ksk-pre-publication switch 76d20m", "warning replay-safe-add switch 152d",
			}},
		{"a signer in its own hold-down vouches for nothing",
			"{id: both, at: 10d, publish: B, sign: [A, B]}, {id: third, at: 40d, publish: C}, {id: revoke, at: 65d, " +
				"revoke: A}, " +
				"{id: switch, at: 95d, sign: C}", oneAlgorithm, []string{
				"error ksk-pre-publication switch 97d20m", "warning replay-safe-add switch 118d",
			}},
		// B is trusted from 42d20m, and C 32d20m after that.
		{"a hold-down waits for a trusted signer",
			publish + "{id: third, at: 20d, publish: C, sign: B}, {id: switch, at: 60d, sign: C}", oneAlgorithm,
			[]string{"error ksk-pre-publication third 42d20m", "error ksk-pre-publication switch 74d40m",
				"warning replay-safe-add third 63d", "warning replay-safe-add switch 95d20m"}},
		{"a revocation while caches hold the old signature",
			publish + "{id: switch, at: 70d, sign: B}, {id: revoke, at: 72d, revoke: A}", nil,
			[]string{"warning revoke-before-dead revoke 72d20m"}},
		{"double signatures need no such wait",
			"{id: both, at: 10d, publish: B, sign: [A, B]}, {id: revoke, at: 70d, revoke: A}", nil, nil},
		{"each algorithm waits for its own key", publish + "{id: switch, at: 15d, sign: [B, C]}",
			twoAlgorithms("{algorithm: 15}"),
			[]string{"error ksk-pre-publication switch 42d20m", "warning replay-safe-add switch 63d"}},
		{"a revoked key does not sign for its algorithm", publish + "{id: revoke, at: 80d, revoke: A}",
			twoAlgorithms("{algorithm: 15}"),
			[]string{"error algorithm-not-signing revoke"}},
		{"nor does it announce it", "{id: revoke, at: 80d, revoke: A}",
			twoAlgorithms("{algorithm: 15, until: 80d}"), nil},
		{"each algorithm rolls its own zone key", "", twoAlgorithms("{algorithm: 15, rolls: [50d], overlap: 1h}"),
			[]string{"error zsk-pre-publication baseline 51d23h20m", "error zsk-removal baseline 52d20m"}},
		{"small RSASHA512 keys", "", []string{
			"15}}", "10, bits: 1023}}", "A: {algorithm: 15}", "A: {algorithm: 10, bits: 512}",
		},
			[]string{"error key-size baseline", "error key-size baseline"}},
		{"a small key counts while it is published", publish + "{id: switch, at: 70d, sign: B}", []string{
			"15}}", "10, bits: 1024}}", "A: {algorithm: 15}", "A: {algorithm: 10, bits: 1024}",
			"B: {algorithm: 15}", "B: {algorithm: 10, bits: 768}",
		},
			[]string{"error key-size publish", "error key-size switch"}},
		{"a rehearsed fault breaks no rule", publish + "{id: switch, at: 70d, sign: B}", []string{
			zsk, zsk +
				", faults: [{from: 5d, for: 40d, kind: signer-stopped}, {from: 80d, for: 1d, kind: bad-signatures}]",
			"name: near", "name: near, frozen: [{from: 90d, for: 30d}]"}, nil},
		{"1,414 bytes", "{id: publish, at: 10d, publish: [B, C]}", []string{"15}", "8}", "13}", "8}"},
			[]string{"warning response-size publish", "warning fragmentation publish"}},
	} {
		p, result := judge(t, c.steps, c.edits...)
		got := summary(p, result)
		wantOK := len(c.want) == 0 || strings.HasPrefix(c.want[0], "warning")
		if !slices.Equal(got, c.want) || result.OK != wantOK {
			t.Errorf("%s: ok is %v\n got %q\nwant %q", c.name, result.OK, got, c.want)
		}
	}
}

func TestZoneKeyFindingsCiteTheirMethod(t *testing.T) {
	for zsk, want := range map[string]string{
		"{algorithm: 15, rolls: [50d], overlap: 1d}":                "RFC 7583 section 3.2.1",
		"[{algorithm: 15, until: 51d}, {algorithm: 15, from: 50d}]": "RFC 7583 section 3.2.2",
	} {
		_, result := judge(t, "", "zsk: {algorithm: 15}", "zsk: "+zsk)
		if f := result.Findings; len(f) != 2 || f[0].Source != want || f[1].Source != want {
			t.Errorf("%s: got %v, want two findings from %s", zsk, f, want)
		}
	}
}

// keyWhere searches made-up Ed25519 keys.
func keyWhere(salt string, matches func(dnskey.Key) bool) dnskey.Key {
	for i := 0; ; i++ {
		raw := sha256.Sum256(fmt.Append(nil, salt, i))
		key := (dnskey.Key{Algorithm: dns.ED25519, PublicKey: base64.StdEncoding.EncodeToString(raw[:])})
		if matches(key) {
			return key
		}
	}
}

func TestKeyTagCollisions(t *testing.T) {
	const steps = "{id: publish, at: 10d, publish: B}, {id: switch, at: 70d, sign: B}, {id: revoke, at: 100d, " +
		"revoke: A}"
	a := keyWhere("a", func(dnskey.Key) bool { return true })
	for tag, want := range map[uint16]string{
		a.Tag():            "warning key-tag-collision publish",
		a.RevokedTags()[0]: "warning key-tag-collision revoke",
		a.Tag() + 1:        "",
	} {
		b := keyWhere("b", func(key dnskey.Key) bool { return key.Tag() == tag })
		p, result := judge(t, steps, "A: {algorithm: 15}", "A: {dnskey: "+a.RData()+"}", "B: {algorithm: 15}",
			"B: {dnskey: "+b.RData()+"}")
		if got := append(summary(p, result), ""); got[0] != want {
			t.Errorf("tag %d beside %d: got %q, want %q", tag, a.Tag(), got, want)
		}
	}
}
