package analysis

import (
	"cmp"
	"maps"
	"slices"
	"strings"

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
	owner    string
	cause    verdict.Cause
	repaired bool
}

// forOwners looks up whose the repaired and the broken are.
func (d *shardDiff) forOwners() consignment {
	c, owners := consignment{laneOf: make([]uint8, len(d.causes)), done: func() {}}, make([]string, len(d.causes))
	for i, first := range d.causes {
		c.laneOf[i] = noLane
		if first != (firstCauses{}) {
			owners[i] = d.shard.Owner(i)
			c.laneOf[i] = laneOf(owners[i])
		}
	}
	c.count = func(lane, i int) {
		d.countForOwner(d.byOwner[lane], i, Repaired, ownerKey{owners[i], d.causes[i].repaired, true})
		d.countForOwner(d.byOwner[lane], i, Broke, ownerKey{owners[i], d.causes[i].broken, false})
	}
	return c
}

func (d *shardDiff) countForOwner(sums map[ownerKey]*OwnerChange, i int, kind string, key ownerKey) {
	if key.cause == verdict.NoCause {
		return
	}
	sum := sums[key]
	if sum == nil {
		sum = &OwnerChange{OwnerShift: OwnerShift{key.owner, kind, key.cause.String()}, first: d.first + i}
		sums[key] = sum
	}
	sum.add(d.usersOf(i))
	if sum.Resolvers == 1 || d.usersOf(i) > sum.Largest.Users {
		sum.Largest = d.run.Describe(d.shard, i)
	}
}

func (c *comparison) sortedOwners() (all []*OwnerChange) {
	c.waiting.flush()
	for _, sums := range c.byOwner {
		all = slices.AppendSeq(all, maps.Values(sums))
	}
	slices.SortFunc(all, func(a, b *OwnerChange) int {
		return cmp.Or(largestFirst(a.Tally, b.Tally), a.first-b.first, strings.Compare(b.Kind, a.Kind))
	})
	return all
}
