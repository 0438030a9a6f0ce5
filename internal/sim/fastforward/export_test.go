package fastforward

import "errors"

// LearnAtOnce has stand-ins play for a class from its first member on, so that small populations reach the automaton.
// They are given ceilings too.
func (root *Root) LearnAtOnce() { root.automaton.quorum, root.manyRisks = 0, 2 }

// LimitTo leaves the automaton so many bytes, and Room returns what is left of them.
func (root *Root) LimitTo(bytes int64) { root.automaton.room.Store(bytes) }
func (root *Root) Room() int64         { return root.automaton.room.Load() }

// CheckStruggles fails if any edge that the Player has at hand for a struggle changes a resolver's dates.
func (p *Player) CheckStruggles() error {
	for _, at := range p.stations {
		for _, passages := range at.passages {
			for _, way := range passages {
				if way.edge != nil && !way.to.shape.DatedLike(&at.node.shape) {
					return errors.New("a resolver may struggle along an edge that changes a date")
				}
			}
		}
	}
	return nil
}
