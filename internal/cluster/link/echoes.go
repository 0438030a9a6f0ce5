package link

import (
	"cmp"
	"slices"
)

// WithoutEchoes lists a worker once, although several coordinators tell of it, or it has moved or restarted.
// Clones that are up are each listed. Shorter names come first, so worker-10 follows worker-9.
func WithoutEchoes[W any](workers []W, node func(W) Node) []W {
	up := map[string]bool{}
	for _, w := range workers {
		if n := node(w); n.Up {
			up[n.Name] = true
		}
	}
	workers = slices.DeleteFunc(workers, func(w W) bool { return !node(w).Up && up[node(w).Name] })
	slices.SortFunc(workers, func(v, w W) int {
		a, b := node(v), node(w)
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name),
			cmp.Compare(a.Instance, b.Instance))
	})
	return slices.CompactFunc(workers, func(v, w W) bool {
		a, b := node(v), node(w)
		return a.Name == b.Name && (!a.Up || a.Instance == b.Instance)
	})
}
