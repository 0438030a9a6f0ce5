package fastforward

// LearnAtOnce has stand-ins play for a class from its first member on, so that small populations reach the automaton.
func (root *Root) LearnAtOnce() { root.automaton.quorum = 0 }
