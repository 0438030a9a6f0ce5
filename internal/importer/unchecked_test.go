package importer_test

import (
	"testing"

	"halvard.example/rollcall/internal/importer"
)

// updatesWith imports a BIND that has the new key and some further options.
func updatesWith(t *testing.T, options string) string {
	t.Helper()
	archive := "-- a/named.conf --\ntrust-anchors { . static-key $NEW; };\n" +
		"options { dnssec-validation yes; " + options + " };\n"
	return importArchive(t, archive, func(*importer.InventoryOptions) {})["a"]["updates"]
}

// BIND wants at least a megabyte for its database of added zones.
func TestAValueThatBINDRefusesLeavesAHostOpen(t *testing.T) {
	for size, want := range map[string]string{"1": "opaque", "1m": "manual"} {
		if got := updatesWith(t, "lmdb-mapsize "+size+";"); got != want {
			t.Errorf("with %s it is %q", size, got)
		}
	}
}

// The answers are those of dnsmasq 2.90.
func TestAValueThatOnlyItsMeaningRulesOutLeavesAHostOpen(t *testing.T) {
	for line, starts := range map[string]bool{
		"dhcp-option=option:router,192.0.2":                   false,
		"dhcp-option=option:router,192.0.2.1":                 true,
		"dhcp-option=option:router":                           true,
		"dhcp-option=tag:red,6,192.0.2.1, ns.example":         false,
		"dhcp-option=vendor:PXEClient,6,2b":                   true,
		"dhcp-option=121,192.0.2.0/24,192.0.2.256":            false,
		"dhcp-option=121,192.0.2.0/24,192.0.2.1":              true,
		"dhcp-option=43,6.03":                                 false,
		`dhcp-option=43,"6.03"`:                               true,
		`dhcp-option=67,"a #1`:                                false,
		`dhcp-option=67,"a #1" # a 5" disk`:                   true,
		"dhcp-option=option6:dns-server,[2001:db8:1]":         false,
		"dhcp-option=option6:dns-server,[::],[2001:db8::1]":   true,
		"dhcp-range=192.0.2.50,192.0.3.150,255.255.255.0":     false,
		"dhcp-range=192.0.2.50,192.0.3.150,255.255.254.0,120": true,
		"dhcp-range=2001:db8::2,2001:db9::500,slaac":          false,
		"dhcp-range=::2,::500,constructor:eth0,slaac,12h":     true,
		"dhcp-range=2001:db8::2,2001:db8::500,slaac,32":       false,
		"dhcp-range=2001:db8::,ra-names,96":                   false,
		"dhcp-range=2001:db8::,static,96":                     true,
		"dhcp-range=2001:db8::,static,129":                    true,
		"dhcp-range=2001:db8::,static,129,12h":                false,
		"dhcp-range=2001:db8::2,constructor:lo":               false,
		"dhcp-range=192.0.2.5,12h":                            false,
		"dhcp-range=set:a,set:b,192.0.2.5,192.0.2.9":          false,
		"max-port=1028\nport-limit=5":                         true,
		"max-port=1028\nport-limit=6":                         false,
		"fast-dns-retry=":                                     false,
		"fast-dns-retry":                                      true,
		"dhcp-host=[::5/120]":                                 false,
		"dhcp-host=[::500/120]":                               true,
		"query-port=70000":                                    false,
		"bogus-nxdomain=192.0.2.0/33":                         false,
		"address=/a/300.1.1.1":                                false,
		"dhcp-host=id:01:0z,192.0.2.60":                       false,
		"domain=example.org,192.0.2/24":                       false,
		"domain=example.org,192.0.2.0/24,local":               true,
	} {
		row := importArchive(t, forwardingClient+line+"\n", func(o *importer.InventoryOptions) {
			o.Fields = importer.Cells{"upstream": importer.Sound}
		})["a"]
		if (row["updates"] != "opaque") != starts {
			t.Errorf("with %s the row is %v", line, row)
		}
	}
}
