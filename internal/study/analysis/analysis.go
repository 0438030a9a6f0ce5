// Package analysis answers an operator's questions from per-resolver records:
// whose resolvers break, who differs between two runs, and what a back-out would do.
//
// Results are plain JSON-tagged values, for the command line, the API and the console alike.
package analysis

import (
	"cmp"
	"slices"
)

// A Tally counts resolvers and the users that they serve.
type Tally struct {
	Resolvers int64 `json:"resolvers"`
	Users     int64 `json:"users"`
}

func (t *Tally) add(users int64) {
	t.Resolvers++
	t.Users += users
}

func (t *Tally) merge(other Tally) {
	t.Resolvers += other.Resolvers
	t.Users += other.Users
}

// largestFirst orders tallies by users, and then by resolvers.
func largestFirst(a, b Tally) int {
	return cmp.Or(cmp.Compare(b.Users, a.Users), cmp.Compare(b.Resolvers, a.Resolvers))
}

// keepTop adds item to top, which holds the n items with the most users, most first.
// Among equals the earlier item wins, so the result does not depend on timing.
func keepTop[T any](top []T, item T, n int, users func(T) int64) []T {
	at := len(top)
	for at > 0 && users(top[at-1]) < users(item) {
		at--
	}
	if at >= n {
		return top
	}
	return slices.Insert(top[:min(len(top), n-1)], at, item)
}
