package importer_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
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

// dnsmasq wants an address for this option.
func TestAValueThatOnlyItsMeaningRulesOutLeavesAHostOpen(t *testing.T) {
	row := importArchive(t, forwardingClient+"dhcp-option=option:router,192.0.2\n", func(o *importer.InventoryOptions) {
		o.Fields = importer.Cells{"upstream": importer.Sound}
	})["a"]
	var wrong error
	if row["updates"] != "opaque" {
		wrong = errors.New("the host is taken to run")
	}
	known.Issue(t, wrong)
}
