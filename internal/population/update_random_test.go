package population_test

import (
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

var (
	updateCases = flag.Uint64("update-cases", 20, "random series of updates")
	updateFrom  = flag.Uint64("update-from", 0, "the first of them")
)

func TestAnUpdateLosesNoObservationAndKeepsNoStaleSetting(t *testing.T) {
	const versions, rows = 4, 20
	kept := 0
	for seed := *updateFrom; seed < *updateFrom+*updateCases; seed++ {
		planText, inventories := populationtest.Updates(seed, versions, rows)
		p := must.Have(plan.Parse("plan.yaml", []byte(planText)))
		timeline := must.Have(keyset.Build(p))
		bind := func(pop *population.Population) *population.Roster {
			return must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
		}
		for _, inventory := range inventories {
			for _, row := range inventory {
				if row.Fields["software"] == "" && row.Fields["updates"] == "" { // A blank would make it opaque.
					row.Fields["software"] = "rfc5011"
				}
			}
		}
		edited := inventories[0]
		stored := bind(must.Have(population.Parse("stored.csv", populationtest.CSV(edited))))
		for _, update := range inventories[1:] {
			pop, _, err := stored.Update(t.Context(), population.Source{Name: "new.csv", Data: populationtest.CSV(update)})
			if err != nil {
				t.Fatalf("case %d: %v", seed, err)
			}
			was, before := slices.Clone(edited), stored
			for i := range edited {
				edited[i] = editedBy(edited[i], update[i])
			}
			stored = bind(pop)
			want := bind(must.Have(population.Parse("edited.csv", populationtest.CSV(edited))))
			for i := range rows {
				got := behavioursOf(stored, i)
				lost, n := lostObservation(behavioursOf(before, i), got, was[i], update[i])
				kept += n
				if lost != nil || !sameSettings(got, behavioursOf(want, i)) {
					t.Fatalf("case %d: %+v was updated by\n%+v\nand has lost %+v, or is not as if edited:\n%+v",
						seed, was[i], update[i], lost, got)
				}
			}
		}
	}
	if kept < 5*int(*updateCases) {
		t.Errorf("%d earlier observations are too few to show anything", kept)
	}
}

// editedBy does by hand what the manual says of an update, but leaves seen_before alone.
func editedBy(row, update populationtest.Row) populationtest.Row {
	outranked := func(fields map[string]string) map[string]string {
		fields = maps.Clone(fields)
		maps.DeleteFunc(fields, func(name, _ string) bool {
			wholeLook := update.Fields["anchors"] != "" && update.Fields["observed_at"] != ""
			return update.Fields[name] != "" || name == "learned" && wholeLook
		})
		return fields
	}
	edited := populationtest.Row{Fields: outranked(row.Fields), Candidates: update.Candidates}
	maps.Copy(edited.Fields, update.Fields)
	if update.Fields["updates"] == "" {
		for _, candidate := range row.Candidates {
			edited.Candidates = append(edited.Candidates, outranked(candidate))
		}
	}
	return edited
}

func behavioursOf(roster *population.Roster, row int) []population.Behaviour {
	index, _, err := roster.Find(fmt.Sprint("row", row))
	shard := must.Have(roster.Shard(roster.ShardOf(must.Have(index, err))))
	var r population.Resolver
	shard.Draw(index-shard.First, &r)
	return r.Behaviours
}

func sameSettings(got, want []population.Behaviour) bool {
	return slices.EqualFunc(got, want, func(a, b population.Behaviour) bool {
		for _, b := range []*population.Behaviour{&a, &b} {
			// An earlier look moves the origin, back to which the events at random are listed.
			b.SeenBefore = nil
			b.Outages = slices.DeleteFunc(append([]keyset.Span{}, b.Outages...), func(s keyset.Span) bool { return s.From < 0 })
			b.Restarts.Times = slices.DeleteFunc(append([]int64{}, b.Restarts.Times...), func(at int64) bool { return at < 0 })
		}
		return reflect.DeepEqual(a, b)
	})
}

// lostObservation returns a dated one that is earlier than the new one and no longer there, and counts those that are.
func lostObservation(before, after []population.Behaviour, row, update populationtest.Row) (
	lost *population.Observation, kept int,
) {
	// Candidates that are replaced take their own with them.
	ownCandidates := update.Fields["updates"] != "" && (row.Candidates != nil || update.Candidates != nil)
	if update.Fields["seen_before"] != "" || ownCandidates {
		return nil, 0
	}
	for k := range after {
		for i := range len(before[k].SeenBefore) + 1 {
			o := before[k].Observation(i)
			if !o.Observed || o.At >= after[k].ObservedAt {
				continue
			}
			if !slices.ContainsFunc(after[k].SeenBefore, func(seen population.Observation) bool {
				return seen.At == o.At && seen.Anchors == o.Anchors && slices.Equal(seen.Learned, o.Learned)
			}) {
				return &o, kept
			}
			kept++
		}
	}
	return nil, kept
}
