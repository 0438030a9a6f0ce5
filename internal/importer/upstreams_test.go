package importer_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/importer"
)

func TestACachesLimitsReachItsClientsHoweverTheyAreLinked(t *testing.T) {
	const (
		client = "-- a/dnsmasq.conf --\ndnssec\nno-resolv\ntrust-anchor=.,$NEWCSV\n"
		relay  = "-- relay/dnsmasq.conf --\nno-resolv\nlisten-address=192.0.2.2\nserver=192.0.2.1\n"
		cache  = "-- cache/unbound.conf --\ninterface: 192.0.2.1\n"
	)
	caches := map[string]string{
		"":              cache,
		"no signatures": "-- cache/recursor.conf --\ndnssec=off\nlocal-address=192.0.2.1\n",
		"over TCP":      cache + "do-tcp: no\n",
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
			row := importArchive(t, client+c.server+relay+files, func(o *importer.InventoryOptions) {
				o.Table = map[string]map[string]string{"cache": {"upstream": "none", "group": "caches"}}
				if c.all != "" {
					o.Fields = map[string]string{"upstream": c.all}
				}
				if c.own != "" {
					o.Table["a"] = map[string]string{"upstream": c.own}
				}
			})["a"]
			if (row["updates"] == "opaque") != (want != "") || !strings.Contains(row["# note"], want) {
				t.Errorf("by %s, want %q, got %v", way, want, row)
			}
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
