package fastforward_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
)

// One Life event here sends two queries over UDP in the plain scheduler's trial of its second, and then only one.
func TestNoSecondsLoadDependsOnItsOwnShares(t *testing.T) {
	const seed = 64527743
	p, pop := caseOf(seed).Load(t)
	p.Steps[0].Compromise = p.Initial.Sign
	timeline := must.Have(keyset.Build(p))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
	_, err := reference.Rehearse(t.Context(), timeline, roster)
	known.Issue(t, err)
}
