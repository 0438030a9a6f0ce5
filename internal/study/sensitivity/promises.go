package sensitivity

import (
	"cmp"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/sweep"
)

// compliance is the part of the owners named in mends who do as they promised.
var compliance = sweep.Assumption{Path: "mends.owners-who-comply", Value: "100%", Scaled: sweep.PartOfAll}

// promisers returns the owners that a population's mends name, in an order that only the seed decides.
func promisers(m *population.Manifest, seed uint64) []string {
	places := map[string]draw.Key{}
	for _, mend := range m.Mends {
		for _, owner := range mend.Owners {
			places[owner] = draw.NewKey(seed, []byte(owner))
		}
	}
	return slices.SortedFunc(maps.Keys(places), func(a, b string) int {
		return cmp.Or(cmp.Compare(places[a], places[b]), cmp.Compare(a, b))
	})
}

// withCompliance returns a population in which only a share of the owners keep their promises, rounded up.
func withCompliance(m *population.Manifest, share string, seed uint64) (*population.Manifest, error) {
	part, err := input.ParseShare(share)
	if err != nil {
		return nil, err
	}
	owners, complies := promisers(m, seed), map[string]bool{}
	for _, owner := range owners[:(int64(len(owners))*part+input.Whole-1)/input.Whole] {
		complies[owner] = true
	}
	fewer := *m
	fewer.Mends = slices.Clone(m.Mends)
	for i, mend := range fewer.Mends {
		fewer.Mends[i].Owners = slices.DeleteFunc(slices.Clone(mend.Owners),
			func(o string) bool { return !complies[o] })
	}
	return &fewer, nil
}
