package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/plan"
)

func TestAnImageHasAKeyOnlyOnEvidence(t *testing.T) {
	const (
		early = "{publish: [old], sign: [old]}\nsteps: [{id: a, at: 9d, publish: [new]}, {id: b, at: 60d, sign: [new]}]"
		late  = "{publish: [old, new], sign: [new], published_since: {old: 2020-01-01}}\n" +
			"steps: [{id: a, at: 9d, revoke: [old]}]"
		both = "{publish: [old, new], sign: [old, new]}\nsteps: [{id: a, at: 9d, sign: [new]}]"

		powerDNS = "-- a/etc/powerdns/recursor.conf --\ndnssec=validate\n"
		resolved = "-- a/etc/systemd/resolved.conf --\n[Resolve]\nDNSSEC=yes\n"
		bind     = "-- a/etc/bind/named.conf --\noptions { dnssec-validation auto; };\n"
		unbound  = "-- a/etc/unbound/unbound.conf --\nserver:\n auto-trust-anchor-file: root.key\n" +
			"-- a/etc/unbound/root.key --\n; autotrust trust anchor file\n;;id: . 1\n;;last_success: %d\n" +
			". DNSKEY $OLD ;;state=2 [  VALID  ] ;;count=0 ;;lastchange=1\n" +
			". DNSKEY $NEW ;;state=2 [  VALID  ] ;;count=0 ;;lastchange=1\n"
		onlyOld, every = `anchors: ["old"]`, `anchors: ["new","old"]`
	)
	release := func(name, version string) string {
		return "-- a/var/lib/dpkg/status --\nPackage: " + name + "\nStatus: install ok installed\nVersion: " + version
	}
	// Where no candidate is named, none may have every key.
	for _, c := range []struct{ initial, files, anchors, candidate string }{
		{late, powerDNS + release("pdns-recursor", "4.8.8-1+deb12u1"), "old", ""},
		{early, powerDNS + release("pdns-recursor", "5.0.9-10"), "old", ""},
		{early, powerDNS + release("pdns-recursor", "5.0.10-1"), "new old", ""},
		{early, powerDNS + release("pdns-recursor", "5.1.3-1"), "old", ""},
		{late, powerDNS + release("pdns-recursor", "5.2.4-2"), "new old", ""},
		{early, powerDNS, "old", every},
		{late, powerDNS, "old", every},
		{both, powerDNS, "old", every},
		{late, resolved + release("systemd-resolved", "252.39-1~deb12u2"), "new old", ""},
		{late, resolved + release("systemd-resolved", "257-9"), "old", ""},
		{late, resolved + release("systemd", "249.11-0ubuntu3"), "old", ""},
		{late, resolved + release("systemd-resolved", "258~rc1-1"), "new old", ""},
		{late, bind + release("bind9", "1:9.20.4-1"), "old", every},
		{late, fmt.Sprintf(unbound, 1798761600), "old", ""},
		{early, fmt.Sprintf(unbound, 1), "new old", onlyOld},
	} {
		for _, tags := range []given{{"20326": "old", "38696": "new"}, nil} {
			keys := `{old: {dnskey: "$OLD"}, new: {dnskey: "$NEW"}}`
			if tags == nil { // The plan's keys stand for no public ones, so its order alone decides.
				if c.files != powerDNS {
					continue
				}
				keys = "{old: {algorithm: ED25519}, new: {algorithm: ED25519}}"
			}
			p := must.Have(plan.Parse("plan.yaml", []byte(withKeys("start: 2027-01-01\nend: 100d\nkeys: "+keys+`
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
initial: `+c.initial))))
			folder, _ := unpack(t, c.files)
			inventory, err := importer.ReadHosts(must.Have(importer.HostsIn(folder)),
				importer.InventoryOptions{KeyNames: importer.KeyNames{Plan: p, Tags: tags}, Now: p.Start})
			row := acceptedRows(t, p, inventory, err)["a"]
			others, _, _ := strings.Cut(row["candidates"], "upstream")
			if row["anchors"] != c.anchors || !strings.Contains(others, c.candidate) ||
				c.candidate == "" && strings.Contains(others, every) {
				t.Errorf("%s\n%s\ngives %v", c.initial, c.files, row)
			}
		}
	}
}

func TestAHelpersFileIsNotTakenForTheImage(t *testing.T) {
	const (
		config = "-- a/unbound.conf --\nserver:\n trust-anchor-file: root.key\n-- a/root.key --\n"
		keys   = ". DNSKEY $OLD ;;state=2 ;;lastchange=1\n. DNSKEY $NEW ;;state=2 ;;lastchange=1\n"
		header = "; autotrust trust anchor file\n;;id: . 1\n"
	)
	for _, c := range []struct {
		file   string
		set    importer.Cells
		marked bool
	}{
		{header + keys, importer.Cells{"state": "lost"}, true},
		{header + keys, importer.Cells{"state": "kept", "updates": "manual"}, true},
		{header + keys, nil, true},
		{header + keys, importer.Cells{"state": "lost", "anchor_refresh": "none"}, false},
		{header + ". DNSKEY $OLD ;;state=2 ;;lastchange=1\n", nil, false},
		{keys, importer.Cells{"state": "lost"}, false},
	} {
		row := importArchive(t, config+c.file, func(o *importer.InventoryOptions) { o.Fields = c.set })["a"]
		if strings.Contains(row["assumed"], "anchor_refresh") != c.marked {
			t.Errorf("%swith %v gives %v", c.file, c.set, row)
		}
	}
}

func TestAHelpersFileIsMarkedForAnyProgramAndWithoutAPlan(t *testing.T) {
	const file = "-- a/root.key --\n; autotrust trust anchor file\n;;id: . 1\n. DNSKEY $OLD\n. DNSKEY $NEW\n"
	for _, config := range []string{
		"-- a/unbound.conf --\nserver:\n trust-anchor-file: root.key\n",
		"-- a/kresd.conf --\ntrust_anchors.add_file('root.key', true)\n",
		"-- a/recursor.conf --\ndnssec=validate\nlua-config-file=recursor.lua\n" +
			"-- a/recursor.lua --\nreadTrustAnchorsFromFile('root.key')\n",
	} {
		folder, _ := unpack(t, config+file)
		hosts, with := must.Have(importer.HostsIn(folder)), optionsFor(rolloverPlan(t))
		without := with
		without.Plan = nil
		for _, options := range []importer.InventoryOptions{with, without} {
			if rows := string(must.Have(importer.ReadHosts(hosts, options)).CSV()); !strings.Contains(rows, "anchor_refresh") {
				t.Errorf("%swith a plan %t gives %s", config, options.Plan != nil, rows)
			}
		}
	}
}
