package fastforward

// Enlarge lets a new root's automaton take more than the usual bytes, as one of observed resolvers needs.
func (root *Root) Enlarge(bytes int64) {
	a := root.automaton
	a.size = min(max(bytes, usualBytes), mostBytes)
	a.room.Store(a.size)
}

// Unlearned returns the same root with an automaton of its own, which has learned nothing.
func (root *Root) Unlearned() *Root {
	other := &Root{World: root.World, sites: root.sites, automaton: newAutomaton()}
	other.Enlarge(root.automaton.size)
	return other
}

// Roomy reports whether the automaton has used less than half of its room, so that another population may share it.
func (root *Root) Roomy() bool {
	a := root.automaton
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.room.Load() > a.size/2 && len(a.classes) < mostClasses/2 && len(a.views) < unknownView/2
}
