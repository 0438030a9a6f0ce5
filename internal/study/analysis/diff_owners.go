package analysis

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/verdict"
)

// An OwnerChange counts one owner's resolvers that are repaired of a cause, or broken by it. A resolver counts
// once for each Kind, under the cause in the first phase that has it.
type OwnerChange struct {
	OwnerShift
	Tally
	// Largest is the one with the most users.
	Largest records.Resolver `json:"largest"`

	// first is the lowest index among them.
	first int
}

// An OwnerShift tells OwnerChanges apart.
type OwnerShift struct {
	Owner string `json:"owner"`
	Kind  string `json:"change"`
	Cause string `json:"cause"`
}

// firstCauses holds the cause of which a resolver is first repaired, and that by which it is first broken.
type firstCauses struct{ repaired, broken verdict.Cause }

func (d *shardDiff) noteForOwner(i int, s shift) {
	if d.causes == nil {
		d.causes = make([]firstCauses, d.end-d.first)
	}
	switch first := &d.causes[i]; s.kind() {
	case Repaired:
		first.repaired = cmp.Or(first.repaired, s.was.cause)
	case Broke:
		first.broken = cmp.Or(first.broken, s.is.cause)
	}
}

// ownerKey is an OwnerShift before it is put into words.
type ownerKey struct {
	owner    nameHash
	cause    verdict.Cause
	repaired bool
}

// An ownerItem is one resolver on its way to an OwnerChange.
type ownerItem struct {
	key      ownerKey
	users    int64
	shard    *population.Shard
	position int
}

// forOwners appends the repaired and the broken.
func (d *shardDiff) forOwners(items []ownerItem) ([]ownerItem, error) {
	add := func(i int, cause verdict.Cause, repaired bool) {
		if cause != verdict.NoCause {
			key := ownerKey{hashName(d.shard.Owner(i)), cause, repaired}
			items = append(items, ownerItem{key, d.usersOf(i), d.shard, i})
		}
	}
	for i, first := range d.causes {
		add(i, first.repaired, true)
		add(i, first.broken, false)
	}
	return items, nil
}

func (item *ownerItem) lane() int { return item.key.owner.lane() }

func (c *comparison) countForOwner(lane int, item *ownerItem) {
	sum := c.byOwner[lane][item.key]
	if sum == nil {
		sum = &OwnerChange{first: item.shard.First + item.position}
		sum.Largest = c.after.Describe(item.shard, item.position)
		sum.OwnerShift = OwnerShift{sum.Largest.Owner, Broke, item.key.cause.String()}
		if item.key.repaired {
			sum.Kind = Repaired
		}
		c.byOwner[lane][item.key] = sum
	}
	sum.add(item.users)
	if item.users > sum.Largest.Users {
		sum.Largest = c.after.Describe(item.shard, item.position)
	}
}

func (c *comparison) sortedOwners() (all []*OwnerChange) {
	for _, sums := range c.byOwner {
		all = slices.AppendSeq(all, maps.Values(sums))
	}
	parallel.Sort(all, func(a, b *OwnerChange) int {
		if a.first == b.first && a.Tally == b.Tally {
			return strings.Compare(b.Kind, a.Kind)
		}
		return cmp.Or(largestFirst(a.Tally, b.Tally), a.first-b.first)
	})
	return all
}
