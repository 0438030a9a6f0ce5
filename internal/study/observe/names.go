package observe

import (
	"maps"
	"slices"
	"strconv"
)

// namesToKeep returns the names by which a run is to read all its logs from now on, given those that it has.
// Tags trade their names only by signals that are saved again, and tell them apart. Otherwise a mix-up in one
// command would turn what an earlier log lacks into what it holds.
func (s Signals) namesToKeep(had map[string]string, again bool) map[string]string {
	names := maps.Clone(s.Tags)
	for former, key := range had {
		for tag, named := range s.Tags {
			if named == key && had[tag] != "" && (!again || !s.separates(tag, former)) {
				names[tag] = had[tag]
			}
		}
	}
	return names
}

// separates reports whether any signal has just one of two tags.
func (s Signals) separates(one, other string) bool {
	return slices.ContainsFunc(s.Log.Sets, func(set []uint16) bool {
		has := func(tag string) bool {
			return slices.ContainsFunc(set, func(held uint16) bool { return strconv.Itoa(int(held)) == tag })
		}
		return has(one) != has(other)
	})
}
