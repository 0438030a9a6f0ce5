package fastforward_test

import (
	"os"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
)

// Here a resolver's schedule and a mend both start it in one second, at a full site.
func TestNoSecondsLoadDependsOnItsOwnShares(t *testing.T) {
	const seed = 64527743
	read := func(name string) string { return string(must.Have(os.ReadFile("testdata/two-starts/" + name))) }
	c := populationtest.Case{Plan: read("plan.yaml"), Groups: read("groups.yaml"), Inventory: read("inventory.csv")}
	p, pop := c.Load(t)
	p.Steps[0].Compromise = p.Initial.Sign
	timeline := must.Have(keyset.Build(p))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
	if _, err := reference.Rehearse(t.Context(), timeline, roster); err != nil {
		t.Error(err)
	}
}
