package importer_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/importer"
)

// Unbound does not start with a policy zone unless its modules include respip.
func TestSettingsThatContradictEachOtherLeaveAHostOpen(t *testing.T) {
	const archive = "-- a/unbound.conf --\nserver:\ntrust-anchor: \". DNSKEY $OLD\"\nrpz:\nname: policy\n"
	var wrong error
	if row := importArchive(t, archive, func(*importer.InventoryOptions) {})["a"]; row["updates"] == "manual" {
		wrong = errors.New("the host is taken to run")
	} else if row["updates"] != "opaque" {
		t.Errorf("got %v", row)
	}
	known.Issue(t, wrong)
}
