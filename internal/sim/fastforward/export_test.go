package fastforward

// LearnAtOnce has stand-ins play for a class from its first member on, so that small populations reach the automaton.
func (root *Root) LearnAtOnce() { root.automaton.quorum = 0 }

// LimitTo leaves the automaton so many bytes, and Room returns what is left of them.
func (root *Root) LimitTo(bytes int64) { root.automaton.room.Store(bytes) }
func (root *Root) Room() int64         { return root.automaton.room.Load() }
