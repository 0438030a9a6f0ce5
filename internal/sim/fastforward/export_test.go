package fastforward

// LearnAtOnce has stand-ins play for a class from its first member on, so that small populations reach the automaton.
// They are given ceilings too.
func (root *Root) LearnAtOnce() { root.automaton.quorum, root.manyRisks = 0, 2 }
