package population_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// undated returns a population without the dates that it stores of its derived rows.
func undated(p *population.Population) *population.Population {
	bare := *p
	bare.Manifest = new(*p.Manifest)
	bare.Manifest.Inventory = slices.Clone(p.Manifest.Inventory)
	for i := range bare.Manifest.Inventory {
		bare.Manifest.Inventory[i].Derived = nil
	}
	return &bare
}

func numbered(rows int) *population.Population {
	text := "id"
	for i := range rows {
		text += fmt.Sprintf("\nr%d", i)
	}
	return must.Have(population.Parse("rows.csv", []byte(text)))
}

func TestTheStoredFirstDateIsThatOfTheRows(t *testing.T) {
	t.Parallel()
	forms := []string{
		"id,restarts\nr%d,at %s", "id,born\nr%d,%s", "id,anchors,observed_at\nr%d,K1,%s",
		"id,anchors,source,observed_at\nr%d,K1,signal,%s", "id,tcp,observed_at\nr%d,false,%s",
	}
	for seed := range 20 * *reviseCases {
		r, p := rand.New(rand.NewPCG(seed, 2)), must.Have(plan.Read("../../examples/textbook/plan.yaml"))
		roster := bind(p, numbered(8))
		var given []string
		for range 25 {
			day := int64(r.IntN(200) - 150)
			date := []string{fmt.Sprintf("%dd", day), p.Date(day * 86400)}[r.IntN(2)]
			text := fmt.Sprintf(forms[r.IntN(len(forms))], r.IntN(10), date)
			if len(given) > 0 && r.IntN(3) == 0 {
				text = "-" + given[r.IntN(len(given))]
			} else {
				given = append(given, text)
			}
			pop, _, err := roster.Revise(t.Context(), populationtest.Revision(text))
			if err != nil {
				continue // It was retracted before.
			}
			if r.IntN(8) == 0 {
				p.Steps[0].At += 3600
			}
			roster = bind(p, pop)
			if got, want := roster.Timeline().FirstDate, bind(p, undated(pop)).Timeline().FirstDate; got != want {
				t.Fatalf("case %d: after %q it is %d, and theirs is %d", seed, text, got, want)
			}
			if !pop.Manifest.IsLike(undated(pop).Manifest) {
				t.Fatalf("case %d: the dates make another population of it", seed)
			}
		}
	}
}

func TestAnUpdatedPopulationIsBoundWithoutReadingItsRows(t *testing.T) {
	p := must.Have(plan.Read("../../examples/textbook/plan.yaml"))
	_, pop := revise(t, p, bind(p, numbered(8)), "id,born\nr3,-77d")
	var reads atomic.Int64
	counted := population.ChunkFunc(func(hash [32]byte) ([]byte, error) {
		reads.Add(1)
		return pop.AllChunks().Chunk(hash)
	})
	pop.Manifest.Inventory[0].Relisted = true // No other binding has left its answer in memory.
	roster := must.Have(population.Bind(pop.Manifest, counted, p, must.Have(keyset.Build(p)), 1))
	if first := roster.Timeline().FirstDate; reads.Load() > 0 || first != -77*86400 {
		t.Errorf("%d reads gave the first date %d", reads.Load(), first)
	}
}
