package importer_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/importer"
)

// BIND refuses a policy whose signatures would expire before they are renewed.
func TestAPolicyThatBINDRefusesLeavesAHostOpen(t *testing.T) {
	const archive = `-- a/named.conf --
trust-anchors { . static-key $NEW; };
options { dnssec-validation yes; };
dnssec-policy "own" { signatures-validity 5d; signatures-refresh 9d; };
`
	var wrong error
	if row := importArchive(t, archive, func(*importer.InventoryOptions) {})["a"]; row["updates"] == "manual" {
		wrong = errors.New("the host is taken to run")
	} else if row["updates"] != "opaque" {
		t.Errorf("got %v", row)
	}
	known.Issue(t, wrong)
}
