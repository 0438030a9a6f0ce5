package population_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/population/populationtest"
)

func TestDrawIfShowsAndGivesWhatDrawDoes(t *testing.T) {
	whole := cmp.Options{cmpopts.EquateEmpty(), cmp.AllowUnexported(population.Restarts{})}
	early := cmpopts.IgnoreFields(population.Behaviour{}, "Anchors", "Installs", "Outages", "PlannedOutages", "Restarts")
	for seed := range uint64(20) {
		shard := must.Have(bind(populationtest.New(seed).Load(t)).Shard(0))
		var want, got population.Resolver
		for i := range min(shard.Len(), 60) {
			shard.Draw(i, &want)
			wanted := shard.DrawIf(i, &got, func() bool {
				if diff := cmp.Diff(want, got, whole, early); diff != "" {
					t.Fatalf("seed %d, resolver %d, when asked: %s", seed, i, diff)
				}
				return i%3 > 0
			})
			if wanted != (i%3 > 0) || wanted && !cmp.Equal(want, got, whole) {
				t.Fatalf("seed %d, resolver %d, wanted %t: %s", seed, i, wanted, cmp.Diff(want, got, whole))
			}
		}
	}
}
