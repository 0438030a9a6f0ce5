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

func (d *shardDiff) addUpOwners() {
	for i, first := range d.causes {
		d.countForOwner(i, Repaired, first.repaired)
		d.countForOwner(i, Broke, first.broken)
	}
}

func (d *shardDiff) countForOwner(i int, kind string, cause verdict.Cause) {
	if cause == verdict.NoCause {
		return
	}
	who := d.run.Describe(d.shard, i)
	key := OwnerShift{who.Owner, kind, cause.String()}
	sum := d.byOwner[key]
	if sum == nil {
		sum = &OwnerChange{OwnerShift: key, Largest: who}
		d.byOwner[key], d.diff.Owners = sum, append(d.diff.Owners, sum)
	}
	sum.add(who.Users)
	if who.Users > sum.Largest.Users {
		sum.Largest = who
	}
}

func (d *Diff) sortOwners() {
	slices.SortStableFunc(d.Owners, func(a, b *OwnerChange) int { return largestFirst(a.Tally, b.Tally) })
}
