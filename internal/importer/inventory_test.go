package importer_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// withKeys fills in $OLD and $NEW with a DNSKEY's data, and $OLDDS, $OLDTAG and so on with what follows from it.
func withKeys(text string) string {
	var pairs []string
	for i, name := range []string{"$OLD", "$NEW", "$OTHER"} {
		key := dns.DNSKEY{Hdr: dns.RR_Header{Name: "."}, Flags: dnskey.KSK, Protocol: 3, Algorithm: dns.ED25519,
			PublicKey: base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{byte(i + 1)}, 32))}
		ds := key.ToDS(dns.SHA256)
		pairs = append(pairs, name+"TAG", fmt.Sprint(ds.KeyTag), name+"HEX", fmt.Sprintf("%04x", ds.KeyTag),
			name+"KEY", key.PublicKey,
			name+"SHA1", fmt.Sprintf("%d 15 1 %s", ds.KeyTag, key.ToDS(dns.SHA1).Digest),
			name+"SHA384", fmt.Sprintf("%d 15 4 %s", ds.KeyTag, key.ToDS(dns.SHA384).Digest),
			name+"DS", fmt.Sprintf("%d 15 2 %s", ds.KeyTag, ds.Digest), name+"CSV",
			fmt.Sprintf("%d,15,2,%s", ds.KeyTag, ds.Digest),
			name, "257 3 15 "+key.PublicKey)
	}
	return bindAnchor.ReplaceAllString(strings.NewReplacer(pairs...).Replace(text), `$1 "$2";`)
}

// bindAnchor finds the key or digest that BIND wants in quotes.
var bindAnchor = regexp.MustCompile(`(-(?:key|ds) \d+ \d+ \d+) ([\w+/=]+);`)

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
func acceptedRows(t *testing.T, p *plan.Plan, inventory *importer.Inventory, err error) map[string]importer.Cells {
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
	rows := map[string]importer.Cells{}
	for _, row := range inventory.Rows {
		rows[row.ID] = row.Cells
	}
	return rows
}

const eitherCandidate = "[{updates: automatic}, {updates: manual}]"

// optionsFor imports on the plan's first day.
// optionsFor lets the old key stand in for one of the public root.
func optionsFor(p *plan.Plan) importer.InventoryOptions {
	return importer.InventoryOptions{KeyNames: importer.KeyNames{Plan: p, Tags: given{"19036": "old"}}, Now: p.Start}
}

func TestSignalsNeverMakeAHealthyResolver(t *testing.T) {
	p := rolloverPlan(t)
	inventory, err := importer.ReadSignals([]string{
		saveWithKeys(t, "later.dat", "date source tags count\n"+
			"2027-01-03 flapping $OLDTAG,$NEWTAG 1\n2027-01-03 promoted _ta-$OLDHEX-$NEWHEX.\n"+
			"2027-01-03 relapsed $OLDTAG 1\n"),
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
	}, optionsFor(p))
	got := map[string]standing{}
	for id, cells := range acceptedRows(t, p, inventory, err) {
		alone := importer.Inventory{Rows: []importer.Row{{ID: id, Cells: cells}}}
		got[id] = standingOf(t, p, must.Have(population.Parse("signals.csv", alone.CSV())))
	}
	want := map[string]standing{
		"behind": inDoubt, "flapping": inDoubt, "promoted": well, "relapsed": inDoubt, "shared": inDoubt,
		"stranger": inDoubt,
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestBadResolverFiles(t *testing.T) {
	const unboundTop = "; autotrust trust anchor file\n;;id: . 1\n;;last_queried: 1798761600\n"
	signals := importer.ReadSignals
	states := func(paths []string, options importer.InventoryOptions) (*importer.Inventory, error) {
		return importer.ReadHosts([]importer.Host{importer.HostNamed(paths[0])}, options)
	}
	for _, c := range []struct {
		read       func([]string, importer.InventoryOptions) (*importer.Inventory, error)
		text, want string
		line       int
	}{
		{states, unboundTop + ". DNSKEY $NEW ;{id", "state or timer is missing", 4},
		{states, "; . DNSKEY $NEW ; AddPend:", "no timer", 1},
		{states, "@ IN SOA . . 6 0 0 0 0\n KEYDATA 20270102000000 20200101000000 1970", "KEYDATA record lacks", 2},
		{states, ";BIND LOG V9.2\n\x00\x00", "this is the journal", 0},
		{states, "next scheduled event: never\n name: .\n keyid: 1\n next refresh: Fri",
			"state or timer is missing", 3},
		{states, "server:\n edns-buffer-size: big", `"big" is not a value of edns-buffer-size`, 2},
		{states, "server:\n trust-anchor: \". DS 1", "quoted text has no end", 2},
		{states, "clearTA('.')\naddTA('.',,)", "not valid Lua", 2},
		{states, "workers: 2\ndnssec: [", "not valid YAML", 3},
		{states, "Dear colleague,", "not a configuration or anchor file", 0},
		{states, "\ntrust-anchors { . initial-key $OLD;", "no closing brace", 2},
		{states, "\ntrust-anchor=.,1,2", "not a DNS record", 2},
		{states, "Private-key-format: v1.3", "private key", 0},
		{signals, "2027-01-01 a $OTHERTAG", "the plan has none of these keys", 0},
		{signals, "2027-01-01 a 1\n2027-01-01 b 7e4", "not a list of key tags", 2},
		{signals, "01/02/2027 a 1", "day and month", 1},
		{signals, "2027-01-01 =cmd() 1", "formula", 1},
		{signals, "2720-01-01 a 1", "check the year", 1},
		{signals, "2027-01-01,a,$OLDTAG,$NEWTAG", "may be a count", 1},
		{signals, "", "no signals", 0},
	} {
		_, err := c.read([]string{saveWithKeys(t, "file", c.text)}, optionsFor(rolloverPlan(t)))
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), c.want) ||
			fault.From(err).Line != c.line {
			t.Errorf("got %v, want %q on line %d", err, c.want, c.line)
		}
	}
}

func TestPublicUnboundFile(t *testing.T) {
	const path = "../../../shared/data/unbound/autotrust-2017-07-19-addpend.key"
	if _, err := os.Stat(path); err != nil {
		t.Skip("the public samples are not here")
	}
	inventory, err := importer.ReadHosts([]importer.Host{{ID: "a", Path: path}}, importer.InventoryOptions{})
	if err != nil || inventory.Rows[0].Cells["learned"] != "K19036 K20326@2017-07-11T12:37:29Z" {
		t.Errorf("got %v, %v", inventory, err)
	}
}
