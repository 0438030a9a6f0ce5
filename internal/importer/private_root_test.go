package importer_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/host"
)

func TestAHostMustAskTheRootThatIsMeant(t *testing.T) {
	const files = "-- a/own.hints --\na.root. 60 A 10.0.0.1\n-- a/unbound.conf --\nserver:\n"
	const hints = "root-hints: own.hints\n"
	for _, c := range []struct {
		root, settings string
		opaque         bool
	}{
		{"", "", false}, {"", hints, true}, {"10.0.0.1 10.0.0.2", hints, false}, {"10.0.0.2", hints, true},
		{"10.0.0.1", "", true}, {"10.0.0.1", hints + "do-not-query-address: 10.0.0.0/8\n", true},
	} {
		row := importArchive(t, files+c.settings+"trust-anchor: \". DS $NEWDS\"\n", func(o *importer.InventoryOptions) {
			o.Root = must.Have(host.RootNamed(strings.Fields(c.root)))
		})["a"]
		if (row["updates"] == "opaque") != c.opaque {
			t.Errorf("%+v: the row is %v", c, row)
		}
	}
}
