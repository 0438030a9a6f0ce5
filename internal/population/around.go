package population

import (
	"bytes"
	"slices"
)

// Around returns a generated group, with every group that it may depend on or that may depend on it.
// Where no site is overloaded, their resolvers fare as they do in the whole population.
// With an inventory, any of whose rows may be such a resolver, it returns the whole.
func (m *Manifest) Around(group string) *Manifest {
	if len(m.Inventory) > 0 {
		return m
	}
	// A stored value holds a name as its text. A chance match only makes the part larger.
	names := func(g, other Group) bool { return bytes.Contains(g.Fields, []byte(other.Name)) }
	within := map[string]bool{group: true}
	queue := slices.DeleteFunc(slices.Clone(m.Groups), func(g Group) bool { return g.Name != group })
	for ; len(queue) > 0; queue = queue[1:] {
		for _, g := range m.Groups {
			if !within[g.Name] && (names(g, queue[0]) || names(queue[0], g)) {
				within[g.Name], queue = true, append(queue, g)
			}
		}
	}
	part := *m
	part.Groups = slices.DeleteFunc(slices.Clone(m.Groups), func(g Group) bool { return !within[g.Name] })
	return &part
}
