package sensitivity

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
)

const compliancePath = "mends.owners-who-comply"

// compliance is the part of the owners named in promises who do as they promised. Each value is a whole number of them.
func compliance(owners int) sweep.Assumption {
	return sweep.Assumption{Path: compliancePath, Value: "100%", Scaled: func(factor float64) string {
		const steps = 10_000
		complying := int(min(factor, 1) * float64(owners))
		return input.FormatShare(int64((complying*steps+owners-1)/owners) * (input.Whole / steps))
	}}
}

// rankPromisers orders them by the harm that they do if no promise is kept. So the worst are the first to break theirs.
func (s *study) rankPromisers(ctx context.Context) error {
	s.promisers = promisers(s.manifest, s.seed)
	if len(s.promisers) < 2 {
		return nil
	}
	broken, err := withCompliance(s.manifest, "0%", s.promisers)
	if err != nil {
		return err
	}
	r, err := s.scratch.Rehearse(ctx, sweep.Manner{Keep: true}, sweep.Unlimited(s.plan), broken, s.seed)
	if err != nil {
		return err
	}
	opened, err := records.OpenNamed(ctx, s.scratch.Service, r.Run)
	if err != nil {
		return err
	}
	ranking, err := analysis.FindOwners(ctx, opened, analysis.OwnersQuery{
		Phase: sweep.Ahead(r, s.past).Ruling().Step, ByGroup: true,
	})
	if err != nil {
		return err
	}
	harm := map[string]float64{}
	for _, owner := range ranking.Owners {
		harm[owner.Name] = owner.UserDays
	}
	slices.SortStableFunc(s.promisers, func(a, b string) int { return cmp.Compare(harm[a], harm[b]) })
	return nil
}

// promisers returns the owners that a population's promises name, in an order that only the seed decides.
func promisers(m *population.Manifest, seed uint64) []string {
	places := map[string]draw.Key{}
	for _, promise := range m.Promises {
		for _, owner := range promise.Owners {
			places[owner] = draw.NewKey(seed, []byte(owner))
		}
	}
	return slices.SortedFunc(maps.Keys(places), func(a, b string) int {
		return cmp.Or(cmp.Compare(places[a], places[b]), cmp.Compare(a, b))
	})
}

// withCompliance returns a population in which only a share of the owners keep their promises, rounded down.
func withCompliance(m *population.Manifest, share string, owners []string) (*population.Manifest, error) {
	part, err := input.ParseShare(share)
	if err != nil {
		return nil, err
	}
	complies := map[string]bool{}
	for _, owner := range owners[:int64(len(owners))*part/input.Whole] {
		complies[owner] = true
	}
	fewer := *m
	fewer.Promises = slices.Clone(m.Promises)
	for i, promise := range fewer.Promises {
		fewer.Promises[i].Owners = slices.DeleteFunc(slices.Clone(promise.Owners),
			func(o string) bool { return !complies[o] })
	}
	return &fewer, nil
}
