package importer_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/importer"
)

// BIND wants at least a megabyte for its database of added zones.
func TestAValueThatBINDRefusesLeavesAHostOpen(t *testing.T) {
	const archive = `-- a/named.conf --
trust-anchors { . static-key $NEW; };
options { dnssec-validation yes; lmdb-mapsize 1; };
`
	var wrong error
	if row := importArchive(t, archive, func(*importer.InventoryOptions) {})["a"]; row["updates"] == "manual" {
		wrong = errors.New("the host is taken to run")
	} else if row["updates"] != "opaque" {
		t.Errorf("got %v", row)
	}
	known.Issue(t, wrong)
}
