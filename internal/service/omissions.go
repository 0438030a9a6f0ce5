package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// A report must not take ever longer. So only the largest amendments are left out, each with its share of so many
// resolvers, and only so many sets of them, each with the smallItems largest resolvers.
const triedUpdates, triedResolvers, triedSets = 16, 1 << 17, 32

// An omitter leaves amendments of the population out of a hindsight's run.
type omitter struct {
	*hindsight
	// replaced is the population that the run had before its last change.
	replaced string
	// rosters is by the hash of the population, and so is tried.
	rosters map[string]*population.Roster
	tried   map[string]bool
	// weights has the present users of the resolvers that the amendments changed.
	weights map[string]int64
	// whole holds the variants that change definitions, and unplayed those that were judged without overload.
	whole, unplayed []variant
}

func (h *hindsight) withoutResettings(ctx context.Context, replaced string) error {
	stakes, _, err := h.stakesOf(ctx, h.run)
	if err != nil || len(stakes.Resettings) == 0 || h.isSettled() {
		return err
	}
	o := omitter{h, replaced, map[string]*population.Roster{}, map[string]bool{}, map[string]int64{}, nil, nil}
	share := triedResolvers / min(len(stakes.Resettings), triedUpdates)
	all, err := o.readLargest(ctx, stakes.Resettings, share)
	if err != nil {
		return err
	}
	first, err := o.rosterOf(ctx, stakes.Resettings[0].From)
	if err := cmp.Or(unlessImpossible(err), o.weigh(ctx, all), h.findSpare(ctx)); err != nil {
		return err
	}
	var omissions []population.Omission
	for _, a := range all {
		one := population.Omission{Definitions: h.run.Resolvers <= int64(share)}
		since := one // An earlier amendment may have said the same, so it is also tried without all of those.
		one.Amendments, one.Repeats = []population.Amendment{a}, true
		a.Before = cmp.Or(first, a.Before)
		since.Amendments = []population.Amendment{a}
		omissions = append(omissions, one, since)
	}
	for _, omission := range append(omissions, o.sets(all)...) {
		if err := unlessImpossible(o.try(ctx, omission)); err != nil || h.isSettled() {
			return err
		}
	}
	return o.judgeCostly(ctx)
}

// readLargest keeps the order of the amendments, and so many resolvers of each.
func (o *omitter) readLargest(
	ctx context.Context, all []journal.Resetting, resolvers int,
) (read []population.Amendment, _ error) {
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(all[b].Users, all[a].Users) })
	for _, i := range slices.Sorted(slices.Values(order[:min(len(order), triedUpdates)])) {
		if a, err := o.read(ctx, all[i], resolvers); err == nil {
			read = append(read, a)
		} else if unlessImpossible(err) != nil {
			return nil, err
		}
	}
	return read, nil
}

func (o *omitter) read(ctx context.Context, r journal.Resetting, resolvers int) (a population.Amendment, _ error) {
	list, err := o.store.Blob(ctx, r.List)
	if err == nil {
		err = population.ReadFalls(list, func(id string, _ int64) { a.IDs = append(a.IDs, id) })
	}
	a.IDs = slices.Sorted(slices.Values(a.IDs[:min(len(a.IDs), resolvers)]))
	if err == nil {
		a.Before, err = o.rosterOf(ctx, r.From)
	}
	if err == nil {
		a.After, err = o.rosterOf(ctx, r.To)
	}
	return a, err
}

func (o *omitter) rosterOf(ctx context.Context, hash string) (*population.Roster, error) {
	if o.rosters[hash] == nil {
		inputs := o.run.Inputs
		inputs.Population = hash
		_, roster, err := o.savedRoster(ctx, inputs)
		if err != nil {
			return nil, err
		}
		o.rosters[hash] = roster
	}
	return o.rosters[hash], nil
}

func (o *omitter) weigh(ctx context.Context, all []population.Amendment) error {
	ids := population.Omission{Amendments: all}.IDs()
	for _, seed := range o.run.AllSeeds() {
		roster, err := o.roster(ctx, o.present, seed)
		if err == nil {
			err = roster.Weigh(ids, o.weights)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sets leaves out several amendments at once, since each may make up for the same news. Those that keep the fewest
// come first.
func (o *omitter) sets(all []population.Amendment) (sets []population.Omission) {
	largest := population.Omission{Amendments: all}.IDs()
	slices.SortStableFunc(largest, func(a, b string) int { return cmp.Compare(o.weights[b], o.weights[a]) })
	largest = slices.Sorted(slices.Values(largest[:min(len(largest), smallItems)]))
	var kept []uint
	for set := range uint(1) << len(all) {
		if bits.OnesCount(set) < len(all)-1 {
			kept = append(kept, set)
		}
	}
	slices.SortStableFunc(kept, func(a, b uint) int { return bits.OnesCount(a) - bits.OnesCount(b) })
	none := population.Omission{Repeats: true, Definitions: o.run.Resolvers <= smallItems}
	sets = slices.Repeat([]population.Omission{none}, min(len(kept), triedSets))
	for i, a := range all {
		a.IDs = slices.DeleteFunc(slices.Clone(largest), func(id string) bool {
			_, listed := slices.BinarySearch(all[i].IDs, id)
			return !listed
		})
		for k := range sets {
			if kept[k]&(1<<i) == 0 {
				sets[k].Amendments = append(sets[k].Amendments, a)
			}
		}
	}
	return sets
}

func (o *omitter) try(ctx context.Context, omission population.Omission) error {
	omission.Definitions = omission.Definitions &&
		slices.ContainsFunc(omission.Amendments, population.Amendment.Redefines)
	matters, err := o.mayMatter(ctx, omission)
	plans := o.plans
	if !matters {
		plans = plans[1:]
	}
	if err == nil && len(omission.IDs()) > resolversAtOnce {
		plans, err = o.harmfulPlans(ctx, omission, plans)
	}
	if err != nil || len(plans) == 0 {
		return err
	}
	without, err := o.without(ctx, omission)
	if without.posted == nil || o.tried[journal.Hash(without.manifest.Encode())] {
		return err
	}
	o.tried[journal.Hash(without.manifest.Encode())] = true
	for _, without.plan = range plans {
		for _, seed := range o.run.AllSeeds() {
			v := variant{draft: without, seed: seed}
			if omission.Definitions {
				o.whole = append(o.whole, v)
			} else if err := unlessImpossible(o.judgeUnloaded(ctx, v)); err != nil || o.isSettled() {
				return err
			}
		}
	}
	return nil
}

// resolversAtOnce fit the smallest budget of a replica.
const resolversAtOnce = 1 << 14

// harmfulPlans returns those under which a large omission may harm too many. It takes a few resolvers at a time, each
// time with the caches.
func (o *omitter) harmfulPlans(
	ctx context.Context, omission population.Omission, plans []*plan.Plan,
) ([]*plan.Plan, error) {
	harmed := map[*plan.Plan]int64{}
	isHarmless := func(p *plan.Plan) bool { return o.bears(p, harmed[p]) }
	for some := range slices.Chunk(omission.IDs(), resolversAtOnce) {
		if !slices.ContainsFunc(plans, isHarmless) {
			break
		}
		part, err := o.without(ctx, omission.Except(func(id string) bool {
			return (id < some[0] || id > some[len(some)-1]) && o.weights[id] < population.OfCache
		}))
		for _, part.plan = range plans {
			for _, seed := range o.run.AllSeeds() {
				if err == nil && part.posted != nil && isHarmless(part.plan) {
					var users int64
					users, err = o.usersHarmed(ctx, part, seed)
					harmed[part.plan] += users
				}
			}
		}
		if err != nil {
			return plans, unlessImpossible(err)
		}
	}
	return slices.DeleteFunc(slices.Clone(plans), isHarmless), nil
}

// without returns a draft in which nothing is posted if it would be the present one.
func (o *omitter) without(ctx context.Context, omission population.Omission) (draft, error) {
	if o.probe.omits != nil {
		o.probe.omits(omission)
	}
	d := o.present
	roster, err := o.rosterOf(ctx, o.run.Population)
	if err == nil {
		d.posted, err = roster.Without(ctx, omission)
	}
	if d.posted != nil {
		d.manifest = d.posted.Manifest
	}
	return d, err
}

// mayMatter reports whether an omission needs to be judged under the present plan.
func (o *omitter) mayMatter(ctx context.Context, omission population.Omission) (bool, error) {
	a, ids := omission.Amendments[0], omission.IDs()
	if len(omission.Amendments) == 1 && a.Before == o.rosters[o.replaced] && a.After == o.rosters[o.run.Population] {
		return false, nil // The ledger has judged that.
	}
	var users int64
	for _, id := range ids {
		users += o.weights[id]
	}
	if omission.Definitions || users <= o.spare {
		return omission.Definitions, nil
	}
	sample := o.sampleOf(omission)
	if len(sample.IDs()) > len(ids)/2 {
		return true, nil
	}
	without, err := o.without(ctx, sample)
	if without.posted == nil {
		return err != nil, unlessImpossible(err)
	}
	for _, seed := range o.run.AllSeeds() {
		if harmed, err := o.usersHarmed(ctx, without, seed); harmed > 0 || err != nil {
			return true, unlessImpossible(err)
		}
	}
	return false, nil
}

// sampleOf draws resolvers by their users, so that any who together exceed the margin are expected to give 32.
// The chance that they give none is then below e^-32, or about one in 10^14.
func (o *omitter) sampleOf(omission population.Omission) population.Omission {
	const expected = 32
	isLeftOut := func(id string) bool {
		hash := sha256.Sum256([]byte(o.run.Population + id))
		return int64(binary.BigEndian.Uint64(hash[:])%uint64(max(o.spare, 1))) >= expected*o.weights[id]
	}
	return omission.Except(isLeftOut)
}
