package analysis

import (
	"cmp"
	"math/bits"
	"slices"

	"halvard.example/rollcall/verdict"
)

// A typicalFinder picks one resolver to stand for an owner's worst trouble, without keeping them all.
type typicalFinder struct{ kinds []troubleKind }

// A troubleKind is the resolvers with one cause whose time spent failing is within a factor of two.
type troubleKind struct {
	Tally
	magnitude int
	largest   Finding
}

func (t *typicalFinder) see(f Finding) {
	if len(t.kinds) > 0 && f.Trouble != t.kinds[0].largest.Trouble {
		if f.Trouble < t.kinds[0].largest.Trouble {
			return
		}
		t.kinds = t.kinds[:0]
	}
	magnitude := bits.Len64(uint64(f.SecondsFailing))
	i := slices.IndexFunc(t.kinds, func(k troubleKind) bool { return k.magnitude == magnitude && k.largest.cause == f.cause })
	if i < 0 {
		i, t.kinds = len(t.kinds), append(t.kinds, troubleKind{magnitude: magnitude, largest: f})
	}
	if t.kinds[i].add(f.Users); f.Users > t.kinds[i].largest.Users {
		t.kinds[i].largest = f
	}
}

// typical takes the cause that hurts the most users, and a resolver that fails about as long as the median one.
func (t *typicalFinder) typical() Finding {
	var byCause [verdict.Causes]Tally
	for _, k := range t.kinds {
		byCause[k.largest.cause].merge(k.Tally)
	}
	main := slices.MinFunc(t.kinds, func(a, b troubleKind) int {
		return largestFirst(byCause[a.largest.cause], byCause[b.largest.cause])
	}).largest.cause
	kinds := slices.DeleteFunc(t.kinds, func(k troubleKind) bool { return k.largest.cause != main })
	slices.SortFunc(kinds, func(a, b troubleKind) int { return cmp.Compare(a.magnitude, b.magnitude) })
	for below := byCause[main].Resolvers / 2; below >= kinds[0].Resolvers; kinds = kinds[1:] {
		below -= kinds[0].Resolvers
	}
	return kinds[0].largest
}
