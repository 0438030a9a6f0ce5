package fastforward

// Roomy reports whether the automaton has used less than half of its room, so that another population may share it.
func (root *Root) Roomy() bool {
	a := root.automaton
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.room.Load() > mostBytes/2 && len(a.classes) < mostClasses/2 && len(a.views) < unknownView/2
}
