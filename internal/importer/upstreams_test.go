package importer_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// firstCause rehearses inventories with a key set of over 1,232 bytes, and returns the cause of the first row by id.
func firstCause(t *testing.T, inventories ...*importer.Inventory) verdict.Cause {
	t.Helper()
	all := importer.Inventory{}
	for _, inventory := range inventories {
		all.Rows = append(all.Rows, inventory.Rows...)
	}
	p := must.Have(plan.Parse("plan.yaml", []byte(withKeys(`
start: 2027-01-01
end: 5d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {old: {dnskey: "$OLD"}, new: {dnskey: "$NEW"}, large: {algorithm: RSASHA256, bits: 4096}}
sites: [{name: root, share: 100%, max_reply: 4096}]
initial: {publish: [old, new, large], sign: [old, new, large]}`))))
	pop := must.Have(population.Parse("rows.csv", all.CSV()))
	job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))
	_, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	return must.Have(job.Records(0, must.Have(job.Block(t.Context(), shares, 0, 0))))[0].Cause
}

func inventoryOf(t *testing.T, archive string, options importer.InventoryOptions) *importer.Inventory {
	t.Helper()
	folder, _ := unpack(t, archive)
	options.Plan = rolloverPlan(t)
	return must.Have(importer.ReadHosts(must.Have(importer.HostsIn(folder)), options))
}

func TestACachesLimitsReachItsClientsHoweverTheyAreLinked(t *testing.T) {
	const (
		client = "-- a/dnsmasq.conf --\ndnssec\nno-resolv\ntrust-anchor=.,$NEWCSV\n"
		relay  = "-- relay/dnsmasq.conf --\nno-resolv\nlisten-address=192.0.2.2\nserver=192.0.2.1\nedns-packet-max=4096\n"
		cache  = "-- cache/unbound.conf --\nserver:\ninterface: 192.0.2.1\nedns-buffer-size: 4096\nmax-udp-size: 4096\n"
	)
	caches := map[verdict.Cause]string{
		verdict.NoCause:          cache,
		verdict.Opaque:           "-- cache/recursor.conf --\ndnssec=off\nlocal-address=192.0.2.1\n",
		verdict.ResponseTooLarge: cache + "do-tcp: no\n",
	}
	for want, files := range caches {
		for way, c := range map[string]struct{ server, all, own string }{
			"address":       {server: "server=192.0.2.1\n"},
			"relay":         {server: "server=192.0.2.2\n"},
			"--set":         {all: "cache"},
			"table":         {own: "relay, cache"},
			"list of relay": {own: `["relay"]`},
			"group":         {own: "caches"},
			"group and all": {all: "caches"},
			"draw":          {own: "{zipf: {exponent: 1.1, among: caches}}"},
			"both":          {server: "server=192.0.2.1\n", own: "caches"},
		} {
			o := importer.InventoryOptions{
				Table:     map[string]map[string]string{"cache": {"upstream": "none", "group": "caches"}},
				Fields:    map[string]string{"forwarding": "pass", "tcp": "true"},
				Upstreams: map[string]string{"192.0.2.1": "cache", "192.0.2.2": "relay"},
			}
			if c.all != "" {
				o.Fields["upstream"] = c.all
			}
			if c.own != "" {
				o.Table["a"] = map[string]string{"upstream": c.own}
			}
			together := firstCause(t, inventoryOf(t, client+c.server+relay+files, o))
			apart := firstCause(t, inventoryOf(t, client+c.server, o), inventoryOf(t, relay, o), inventoryOf(t, files, o))
			if together != want || apart != want {
				t.Errorf("by %s, want %q, got %q from one import and %q from three", way, want, together, apart)
			}
		}
	}
}

func TestResolvedCountsOnceItsNeighbourForwardsToIt(t *testing.T) {
	const files = "-- a/etc/systemd/resolved.conf --\n[Resolve]\nDNSSEC=no\nDNS=192.0.2.9\n" +
		"-- a/etc/dnsmasq.conf --\ndnssec\ntrust-anchor=.,$NEWCSV\n"
	for way, want := range map[string]verdict.Cause{
		"no-resolv\nserver=127.0.0.53\n":                   verdict.Opaque,
		"-- a/etc/resolv.conf --\nnameserver 127.0.0.53\n": verdict.Opaque,
		"no-resolv\nserver=192.0.2.9\n":                    verdict.NoCause,
	} {
		options := importer.InventoryOptions{Fields: map[string]string{"upstream": importer.Sound}}
		if got := firstCause(t, inventoryOf(t, files+way, options)); got != want {
			t.Errorf("with %q, got %q", way, got)
		}
	}
}

func TestACachesRowHasTheWorstLimitsOfItsMachine(t *testing.T) {
	const (
		unbound    = "-- a/etc/unbound.conf --\nserver:\nport: 54\ntrust-anchor: '. DNSKEY $NEW'\n"
		relay      = "-- a/etc/recursor.conf --\ndnssec=off\nforward-zones-recurse=.=127.0.0.1:54\nudp-truncation-threshold="
		withoutTCP = "-- a/etc/named.conf --\noptions { dnssec-validation yes; listen-on port 54 { any; }; };\n" +
			"trust-anchors { . static-key $NEW; };\n-- a/etc/unbound.conf --\nserver:\nmodule-config: iterator\n" +
			"do-tcp: no\ndo-not-query-localhost: no\nforward-zone: name: . forward-addr: 127.0.0.1@54\n"
		resolved = "-- a/etc/systemd/resolved.conf --\n[Resolve]\nDNSSEC=no\nDNS=127.0.0.1:54\nDNSStubListenerExtra="
	)
	for _, c := range []struct{ files, field, set, want string }{
		{unbound + relay + "512", "max_reply", "", "512"},
		{unbound + relay + "4096", "max_reply", "", "1232"},
		{unbound + "max-udp-size: 4096\n" + relay + "1400", "max_reply", "", "1400"},
		{withoutTCP, "forwarding", "", "unsigned"},
		{withoutTCP, "tcp", "", "true"},
		{unbound + resolved + "192.0.2.53", "forwarding", "", "unsigned"},
		{unbound + resolved + "127.0.0.2", "forwarding", "", "pass"},
		{unbound + resolved + "192.0.2.53\nDNSStubListenerExtra=", "forwarding", "", "pass"},
		{unbound + "ignore-cd-flag: yes", "forwarding", "unsigned", "unsigned"},
		{unbound + "ignore-cd-flag: yes", "forwarding", "pass", "strict"},
		{unbound + "max-udp-size: 1400", "max_reply", "512", "512"},
		{unbound + "max-udp-size: 1400", "max_reply", "4096", "1400"},
	} {
		rows := importArchive(t, c.files+"\n", func(o *importer.InventoryOptions) {
			if c.set != "" {
				o.Fields = map[string]string{c.field: c.set}
			}
		})
		if len(rows) != 1 || !survives(rows, "a") || rows["a"][c.field] != c.want {
			t.Errorf("want one sound row with %s: %s, got %v from\n%s", c.field, c.want, rows, c.files)
		}
	}
}

// The real programs were asked for a forged record.
func TestARelayIsLeftOutOnlyIfItsUsersAreProtected(t *testing.T) {
	const (
		cache    = "-- a/etc/recursor.yml --\nincoming: {port: 54}\n"
		unbound  = "-- a/etc/unbound.conf --\nserver: port: 54 trust-anchor: '. DNSKEY $NEW'\n"
		powerDNS = unbound + "-- a/etc/recursor.conf --\nforward-zones-recurse=.=127.0.0.1:54\ndnssec="
		knot     = unbound + "-- a/etc/kresd.conf --\ntrust_anchors.remove('.')\npolicy.add(policy.all(policy."
		relay    = cache + "-- a/etc/unbound.conf --\nserver: module-config: iterator do-not-query-localhost: no\n" +
			"forward-zone: name: . forward-addr: 127.0.0.1@54 "
	)
	for _, c := range [][2]string{
		{unbound + "-- a/etc/dnsmasq.conf --\nno-resolv\nserver=127.0.0.1#54", "enforcing"},
		{unbound + "-- a/etc/named.conf --\n" +
			"options { dnssec-validation no; forward only; forwarders { 127.0.0.1 port 54; }; };", "off"},
		{powerDNS + "off", "enforcing"},
		{powerDNS + "process-no-validate", "off"},
		{knot + "FORWARD('127.0.0.1@54')))", "off"},
		{knot + "STUB('127.0.0.1@54')))", "off"},
		{strings.Replace(knot, "trust_anchors.remove('.')", "", 1) + "STUB('127.0.0.1@54')))", "enforcing"},
		{knot + "STUB('127.0.0.1@54')))\ntrust_anchors.add('. DS $OLDDS')", "enforcing"},
		{relay, "enforcing"},
		{relay + "forward-first: yes", "off"},
	} {
		rows := importArchive(t, c[0]+"\n", func(*importer.InventoryOptions) {})
		if rows["a"]["validation"] != c[1] || (len(rows) == 2) != (c[1] == "off") {
			t.Errorf("want validation %s, got %v from\n%s", c[1], rows, c[0])
		}
	}
}

func TestUnboundReadsEveryTTLAsSeconds(t *testing.T) {
	for value, want := range map[string]string{"7200s": "2h", "30d": "30s"} {
		row := importArchive(t, "-- a/unbound.conf --\nserver:\ntrust-anchor: '. DNSKEY $NEW'\ncache-max-ttl: "+value+"\n",
			func(*importer.InventoryOptions) {})["a"]
		if row["max_ttl"] != want || row["# note"] != "" {
			t.Errorf("with %s, got %v", value, row)
		}
	}
}

func TestForwardFirstIsWrittenWhoeverTheForwarderIs(t *testing.T) {
	const archive = "-- a/named.conf --\noptions { dnssec-validation yes; forwarders { 192.0.2.1; }; };\n" +
		"trust-anchors { . static-key $NEW; };\n"
	for _, fields := range []map[string]string{nil, {"upstream": importer.Sound}} {
		row := importArchive(t, archive, func(o *importer.InventoryOptions) { o.Fields = fields })["a"]
		if row["forward_first"] != "true" {
			t.Errorf("with %v, got %v", fields, row)
		}
	}
}
