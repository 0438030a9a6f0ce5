package analysis

import (
	"cmp"
	"slices"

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

func (d *shardDiff) addUpOwners() {
	for i, first := range d.causes {
		if first == (firstCauses{}) {
			continue
		}
		owner := d.shard.Owner(i)
		d.countForOwner(i, Repaired, ownerKey{owner, first.repaired, true})
		d.countForOwner(i, Broke, ownerKey{owner, first.broken, false})
	}
}

func (d *shardDiff) countForOwner(i int, kind string, key ownerKey) {
	if key.cause == verdict.NoCause {
		return
	}
	sum := d.byOwner[key]
	if sum == nil {
		sum = &OwnerChange{OwnerShift: OwnerShift{key.owner, kind, key.cause.String()}}
		d.byOwner[key], d.diff.Owners = sum, append(d.diff.Owners, sum)
	}
	sum.add(d.usersOf(i))
	if sum.Resolvers == 1 || d.usersOf(i) > sum.Largest.Users {
		sum.Largest = d.run.Describe(d.shard, i)
	}
}

func (d *Diff) sortOwners() {
	slices.SortStableFunc(d.Owners, func(a, b *OwnerChange) int { return largestFirst(a.Tally, b.Tally) })
}
