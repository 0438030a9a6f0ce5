package importer_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

// withKeys fills in $OLD and $NEW with a DNSKEY's data, and $OLDDS, $OLDTAG and so on with what follows from it.
func withKeys(text string) string {
	var pairs []string
	for i, name := range []string{"$OLD", "$NEW", "$OTHER"} {
		key := dns.DNSKEY{Hdr: dns.RR_Header{Name: "."}, Flags: dnskey.KSK, Protocol: 3, Algorithm: dns.ED25519,
			PublicKey: base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{byte(i + 1)}, 32))}
		ds := key.ToDS(dns.SHA256)
		pairs = append(pairs, name+"TAG", fmt.Sprint(ds.KeyTag), name+"HEX", fmt.Sprintf("%04x", ds.KeyTag), name+"KEY", key.PublicKey,
			name+"DS", fmt.Sprintf("%d 15 2 %s", ds.KeyTag, ds.Digest), name+"CSV", fmt.Sprintf("%d,15,2,%s", ds.KeyTag, ds.Digest),
			name, "257 3 15 "+key.PublicKey)
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

func rolloverPlan(t *testing.T) *plan.Plan {
	t.Helper()
	p, err := plan.Parse("plan.yaml", []byte(withKeys(`
name: test
start: 2027-01-01
end: 100d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {old: {dnskey: "$OLD"}, new: {dnskey: "$NEW"}}
initial: {publish: [old, new], sign: [old], published_since: {new: 2026-12-10}}
steps: [{id: switch, at: 60d, sign: [new]}]`)))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func saveWithKeys(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(withKeys(text)), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// acceptedRows returns an inventory's rows, once it is sure that a rehearsal would take them.
func acceptedRows(t *testing.T, p *plan.Plan, inventory *importer.Inventory, err error) []importer.Row {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	pop, err := population.Parse("rows.csv", inventory.CSV())
	if err == nil {
		err = pop.Check(p)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, inventory.CSV())
	}
	return inventory.Rows
}

const (
	eitherCandidate = "[{updates: automatic}, {updates: manual}]"
	// 1797552000 is 2026-12-18, and 1798761600 is 2027-01-01.
	unboundTop  = "; autotrust trust anchor file\n;;id: . 1\n;;last_queried: 1798761600 ;;Fri Jan  1\n"
	unboundOld  = ".\t172800\tIN\tDNSKEY\t$OLD ;{id = 1 (ksk)} ;;state=2 [  VALID  ] ;;count=0 ;;lastchange=1404118431\n"
	bindZoneTop = "$ORIGIN .\n$TTL 0\t; 0 seconds\n@\t\t\tIN SOA\t. . (\n\t\t6 ; serial\n\t\t0 ; refresh (0 seconds)\n\t\t0 0 0\n\t\t)\n"
	bindOld     = "\t\tKEYDATA\t20270102000000 20200101000000 19700101000000 257 3 15 (\n\t\t$OLDKEY\n\t\t) ; KSK\n\t\t; trusted since: Wed\n"
	bindNew     = "\t\tKEYDATA\t20270102000000 20270117000000 19700101000000 257 3 15 (\n\t\t$NEWKEY\n\t\t) ; KSK\n"
)

func TestAnchorFiles(t *testing.T) {
	state := func(software, learned string) importer.Row {
		return importer.Row{"software": software, "updates": "automatic", "anchors": "old", "learned": learned}
	}
	const inHoldDown = "old new@2026-12-18"
	for name, c := range map[string]struct {
		text string
		want importer.Row
	}{
		"unbound in hold-down": {unboundTop + ". DNSKEY $NEW ;;state=1 [ ADDPEND ] ;;count=9 ;;lastchange=1797552000\n" + unboundOld,
			state("unbound", inHoldDown)},
		"unbound with a key of no plan": {unboundTop + unboundOld + strings.ReplaceAll(unboundOld, "OLD", "NEW") +
			strings.ReplaceAll(unboundOld, "OLD", "OTHER"), state("unbound", "new old")},
		"unbound that has not noticed": {unboundTop + unboundOld,
			importer.Row{"software": "unbound", "updates": "opaque", "candidates": eitherCandidate, "anchors": "old", "learned": "old"}},
		"unbound with a stale signature": {unboundTop + ". RRSIG DNSKEY 15 0 3600 20090101000000 20080101000000 1 . $OLDKEY\n" +
			unboundOld + strings.ReplaceAll(unboundOld, "OLD", "NEW"), state("unbound", "new old")},
		"unbound with all revoked": {"; autotrust trust anchor file\n;;REVOKED\n",
			importer.Row{"software": "unbound", "updates": "automatic", "anchors": "none", "learned": "none"}},
		"bind in hold-down":     {bindZoneTop + bindOld + bindNew + "\t\t; trust pending: Sun\n", state("bind", inHoldDown)},
		"bind without comments": {bindZoneTop + bindOld + bindNew, state("bind", inHoldDown)},
		"bind after hold-down":  {bindZoneTop + bindOld + bindNew + "\t\t; trusted since: Sun\n", state("bind", "new old")},
		"bind with another zone's key": {bindZoneTop + "example" + bindNew + bindOld,
			importer.Row{"software": "bind", "updates": "opaque"}},
		"bind's initial keys": {"trust-anchors {\n # . initial-key 1 2 3 \"x\";\n . initial-key 257 3 15 \"$OLDKEY\";\n \".\" initial-ds $NEWDS; };",
			importer.Row{"software": "bind", "updates": "automatic", "anchors": "new old", "anchor_form": "ds"}},
		"bind's static key": {"/* trusted-keys { . $NEW; }; */ trusted-keys { . 257 3 15 \"$OLDKEY\"; };",
			importer.Row{"software": "bind", "updates": "manual", "anchors": "old"}},
		"knot in hold-down": {". 172800 DNSKEY $OLD ; Valid: ; KeyTag:1\r\n; . 172800 DNSKEY $NEW ; AddPend:1800144000 ; KeyTag:2\r\n",
			state("knot", inHoldDown)},
		"knot after a revocation": {". DNSKEY $OLD ; Missing:1800144000\n; . DNSKEY $NEW ; Revoked:1800144000\n", state("knot", "old")},
		"dnsmasq": {"#trust-anchor=.,$NEWCSV\ntrust-anchor=.,IN,$OLDCSV\ntrust-anchor=example,$NEWCSV\n",
			importer.Row{"software": "dnsmasq", "updates": "package", "anchors": "old", "anchor_form": "ds"}},
		"plain records": {". IN DNSKEY $OLD\n", importer.Row{"updates": "opaque", "candidates": eitherCandidate, "anchors": "old"}},
	} {
		t.Run(name, func(t *testing.T) {
			p := rolloverPlan(t)
			inventory, err := importer.ReadStates([]string{saveWithKeys(t, "ns1.conf", c.text)}, importer.InventoryOptions{Plan: p})
			c.want["id"] = "ns1"
			if diff := cmp.Diff([]importer.Row{c.want}, acceptedRows(t, p, inventory, err)); diff != "" {
				t.Error(diff)
			}
		})
	}
}

func TestSignalsNeverMakeAHealthyResolver(t *testing.T) {
	p := rolloverPlan(t)
	inventory, err := importer.ReadSignals([]string{
		saveWithKeys(t, "later.dat", "date source tags count\n"+
			"2027-01-03 flapping $OLDTAG,$NEWTAG 1\n2027-01-03 promoted _ta-$OLDHEX-$NEWHEX.\n2027-01-03 relapsed $OLDTAG 1\n"),
		saveWithKeys(t, "earlier.dat", `
2027-01-01 behind $OLDTAG,$OTHERTAG 2
2027-01-01 flapping $OLDTAG,$NEWTAG 1
2027-01-02 flapping $OLDTAG 1
2027-01-02 promoted $OLDTAG 1
2027-01-02 promoted $OLDTAG,$NEWTAG 1
2027-01-02 relapsed $OLDTAG,$NEWTAG 1
2027-01-02 shared $OLDTAG,$NEWTAG 1
2027-01-02 shared $OLDTAG 1
2027-01-02 stranger $OTHERTAG 1`),
	}, importer.InventoryOptions{Plan: p})
	anchors := map[string]string{}
	for _, row := range acceptedRows(t, p, inventory, err) {
		anchors[row["id"]] = row["anchors"]
		if row["updates"] != "opaque" || (row["candidates"] == eitherCandidate) != (row["anchors"] != "") {
			t.Errorf("got %v", row)
		}
	}
	want := map[string]string{"behind": "old", "flapping": "old", "promoted": "new old", "relapsed": "old", "shared": "old", "stranger": ""}
	if diff := cmp.Diff(want, anchors); diff != "" {
		t.Error(diff)
	}
}

func TestBadResolverFiles(t *testing.T) {
	states, signals := importer.ReadStates, importer.ReadSignals
	for _, c := range []struct {
		read       func([]string, importer.InventoryOptions) (*importer.Inventory, error)
		text, want string
		line       int
	}{
		{states, unboundTop + ". DNSKEY $NEW ;{id", "state or timer is missing", 4},
		{states, "; . DNSKEY $NEW ; AddPend:", "no timer", 1},
		{states, bindZoneTop + bindOld[:76], "KEYDATA record lacks", 8},
		{states, "\ntrust-anchors { . initial-key $OLD;", "no closing brace", 2},
		{states, "\ntrust-anchor=.,1,2", "not a DNS record", 2},
		{states, "Private-key-format: v1.3", "private key", 0},
		{states, ". DNSKEY $OTHER", "the plan has none of these keys", 0},
		{signals, "2027-01-01 a 1\n2027-01-01 b 70000", "not a list of key tags", 2},
		{signals, "01/02/2027 a 1", "day and month", 1},
		{signals, "2027-01-01 =cmd() 1", "formula", 1},
		{signals, "", "no signals", 0},
	} {
		_, err := c.read([]string{saveWithKeys(t, "file", c.text)}, importer.InventoryOptions{Plan: rolloverPlan(t)})
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), c.want) || fault.From(err).Line != c.line {
			t.Errorf("got %v, want %q on line %d", err, c.want, c.line)
		}
	}
}

func TestPublicUnboundFile(t *testing.T) {
	const path = "../../../shared/data/unbound/autotrust-2017-07-19-addpend.key"
	if _, err := os.Stat(path); err != nil {
		t.Skip("the public samples are not here")
	}
	inventory, err := importer.ReadStates([]string{path}, importer.InventoryOptions{})
	if err != nil || inventory.Rows[0]["learned"] != "K19036 K20326@2017-07-11T12:37:29Z" {
		t.Errorf("got %v, %v", inventory, err)
	}
}
