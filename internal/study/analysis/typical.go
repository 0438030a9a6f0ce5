package analysis

import (
	"cmp"
	"math/bits"
	"slices"

	"halvard.example/rollcall/verdict"
)

// A typicalFinder picks one resolver to stand for those with a cause, without keeping them all.
type typicalFinder struct{ kinds []troubleKind }

// A troubleKind is the resolvers with one cause whose time spent failing is within a factor of two.
type troubleKind struct {
	resolvers int64
	magnitude int
	largest   Finding
	// users are those for which the largest answers.
	users int64
}

// see counts a finding, which answers for some resolvers: itself, or those behind it.
func (t *typicalFinder) see(f *Finding, answersFor Tally) {
	magnitude := bits.Len64(uint64(f.SecondsFailing))
	i := 0
	for i < len(t.kinds) && (t.kinds[i].magnitude != magnitude || t.kinds[i].largest.cause != f.cause) {
		i++
	}
	if i == len(t.kinds) {
		t.kinds = append(t.kinds, troubleKind{magnitude: magnitude, largest: *f})
	}
	kind := &t.kinds[i]
	kind.resolvers += answersFor.Resolvers
	if answersFor.Users > kind.users {
		kind.largest, kind.users = *f, answersFor.Users
	}
}

// typical returns a resolver with a cause that it has seen, which fails about as long as the median one.
func (t *typicalFinder) typical(cause verdict.Cause, resolvers int64) Finding {
	kinds := slices.DeleteFunc(t.kinds, func(k troubleKind) bool { return k.largest.cause != cause })
	slices.SortFunc(kinds, func(a, b troubleKind) int { return cmp.Compare(a.magnitude, b.magnitude) })
	for below := resolvers / 2; below >= kinds[0].resolvers; kinds = kinds[1:] {
		below -= kinds[0].resolvers
	}
	return kinds[0].largest
}
