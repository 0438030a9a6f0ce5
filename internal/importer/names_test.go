package importer

import "testing"

func TestAListOfNamesQuotesReservedWords(t *testing.T) {
	for name, want := range map[string]string{"none": `["none"]`, "NONE": `["NONE"]`, "null": `["null"]`, "K1": "K1"} {
		if got := nameList([]string{name}); got != want {
			t.Errorf("%s is written as %s", name, got)
		}
	}
}
