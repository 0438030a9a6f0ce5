package service

import (
	"cmp"
	"context"
	"slices"
)

// A variant is a run's population without some amendments, under one plan and on one seed.
type variant struct {
	draft
	seed uint64
	// ailing sums, over the phases, the resolvers that may fail without overload, and their users.
	ailing int64
}

// Omissions, plans and seeds multiply. So the variants that rehearse everybody share so many resolvers, and so do those
// whose overload is played. Each counts as leastResolvers to smallItems.
const rehearsedResolvers, playedResolvers, leastResolvers = 96 * smallItems, 8 * smallItems, smallItems / 4

func (o *omitter) judgeCostly(ctx context.Context) error {
	for _, v := range o.foremost(o.whole, rehearsedResolvers) {
		if err := unlessImpossible(o.judgeUnloaded(ctx, v)); err != nil || o.isSettled() {
			return err
		}
	}
	for _, v := range o.foremost(o.unplayed, playedResolvers) {
		if err := unlessImpossible(o.judgeOnSeed(ctx, v.draft, v.seed)); err != nil || o.isSettled() {
			return err
		}
	}
	return nil
}

// foremost prefers the run's own plan and seed, and then the variants in which most may fail, since those make storms.
func (o *omitter) foremost(all []variant, resolvers int) []variant {
	remoteness := func(v variant) (n int) {
		if v.plan != o.present.plan {
			n++
		}
		if v.seed != o.run.Seed {
			n++
		}
		return n
	}
	slices.SortStableFunc(all, func(a, b variant) int {
		return cmp.Or(remoteness(a)-remoteness(b), cmp.Compare(b.ailing, a.ailing))
	})
	each := int(min(max(o.run.Resolvers, leastResolvers), smallItems))
	return all[:min(len(all), resolvers/each)]
}

func (o *omitter) judgeUnloaded(ctx context.Context, v variant) error {
	harmed, err := o.usersHarmed(ctx, v.draft, v.seed)
	if err != nil || o.bears(v.plan, harmed) {
		return err
	}
	job, err := o.newJob(ctx, v.draft, v.seed)
	if err != nil {
		return err
	}
	phases, err := job.Unloaded(ctx, onHalfTheCores())
	o.note(phases)
	if err != nil || o.run.Resolvers > smallItems {
		return err
	}
	for _, p := range phases {
		v.ailing += p.Fails + p.Unknown + p.UsersFailing + p.UsersUnknown
	}
	o.unplayed = append(o.unplayed, v)
	return nil
}
