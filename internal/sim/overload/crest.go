package overload

import "slices"

// A crest is a load that must be allowed for before the second to.
type crest struct {
	load float64
	to   int64
}

// crests holds those that may yet be the highest. Each is lower than the one before, and lasts longer.
type crests []crest

func (cs *crests) add(c crest) {
	if slices.ContainsFunc(*cs, func(o crest) bool { return o.load >= c.load && o.to >= c.to }) {
		return
	}
	*cs = slices.DeleteFunc(*cs, func(o crest) bool { return o.load <= c.load && o.to <= c.to })
	place := 0
	for place < len(*cs) && (*cs)[place].load > c.load {
		place++
	}
	*cs = slices.Insert(*cs, place, c)
}

// highest forgets those that are over by a second.
func (cs *crests) highest(now int64) float64 {
	for ; len(*cs) > 0; *cs = (*cs)[1:] {
		if c := (*cs)[0]; c.to > now {
			return c.load
		}
	}
	return 0
}

// beyond adds a crest, and returns by how much an earlier one is higher.
func (cs *crests) beyond(c crest, now int64) float64 {
	if c.load > 0 {
		cs.add(c)
	}
	return max(cs.highest(now)-c.load, 0)
}
