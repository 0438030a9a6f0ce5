package population_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
)

func TestAnOutlineShowsAndLeadsToWhatDrawGives(t *testing.T) {
	whole := cmp.Options{cmpopts.EquateEmpty(), cmp.AllowUnexported(population.Restarts{})}
	early := cmpopts.IgnoreFields(population.Behaviour{}, "Anchors", "Installs", "Outages",
		"Restarts",
		// A mend may change these.
		"Mends", "Learned", "RepairAfter", "Validation", "State", "ClockOffset", "ClockDriftPPB", "TCP", "Fragments",
		"LossPPB")
	for seed := range uint64(20) {
		shard := must.Have(bind(populationtest.New(seed).Load(t)).Shard(0))
		var want, got population.Resolver
		for i := range min(shard.Len(), 60) {
			shard.Draw(i, &want)
			shard.Outline(i, &got)
			if diff := cmp.Diff(withoutForecasts(want), withoutForecasts(got), whole, early); diff != "" {
				t.Fatalf("seed %d, resolver %d, in outline: %s", seed, i, diff)
			}
			if i%3 == 0 {
				continue
			}
			shard.Complete(i, &got)
			if diff := cmp.Diff(want, got, whole); diff != "" {
				t.Fatalf("seed %d, resolver %d: %s", seed, i, diff)
			}
		}
	}
}

// withoutForecasts leaves out what takes the looks to draw, and those come with the schedules.
func withoutForecasts(r population.Resolver) population.Resolver {
	r.Behaviours, r.Changing = slices.Clone(r.Own()), false
	for k := range r.Behaviours {
		r.Behaviours[k].Believed = keyset.Span{}
	}
	return r
}

func TestRowsAreSortedAndKeepTheirCellsHoweverAlikeTheirIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	mixed := []string{"a", "a1", "northern-region-", "northern-region-é"}
	for _, prefixes := range [][]string{{"r"}, {"resolver.example."}, mixed} {
		text, users := []byte("id,users,edns\n"), map[string]int64{}
		for len(users) < 50_000 {
			id := fmt.Sprint(prefixes[random.IntN(len(prefixes))], random.Int64N(1<<(1+random.IntN(60))))
			if _, taken := users[id]; !taken {
				users[id] = 512 + random.Int64N(3000)
				text = fmt.Appendf(text, "%s,%d,%d\n", id, users[id], 512+random.IntN(3000))
			}
		}
		roster := bind(testPlan(), must.Have(population.Parse("rows.csv", text)))
		ids := slices.Sorted(maps.Keys(users))
		for number := range roster.Shards() {
			shard := must.Have(roster.Shard(number))
			for i := range shard.Len() {
				if id := string(shard.AppendID(nil, i)); id != ids[shard.First+i] || shard.Users(i) != users[id] {
					t.Fatalf("row %d is %s with %d users, want %s",
						shard.First+i, id, shard.Users(i), ids[shard.First+i])
				}
			}
		}
	}
}
