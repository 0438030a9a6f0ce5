package fastforward

import "slices"

// Enlarge lets a new root's automaton take more than the usual bytes, as one of observed resolvers needs.
func (root *Root) Enlarge(bytes int64) {
	a := root.automaton
	a.size = min(max(bytes, usualBytes), mostBytes)
	a.room.Store(a.size)
}

// Roomy reports whether the automaton has used less than half of its room, so that another population may share it.
func (root *Root) Roomy() bool {
	a := root.automaton
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.room.Load() > a.size/2 && len(a.classes) < mostClasses/2 && len(a.views) < unknownView/2
}

func (c *class) cramp() {
	if !c.cramped.Load() { // All threads read the class.
		c.cramped.Store(true)
	}
}

// Cramped reports whether the rules may have played any event of an Eager player's resolver for lack of room.
func (p *Player) Cramped() bool {
	return slices.ContainsFunc(p.enrolled, func(c *class) bool { return c == nil || c.cramped.Load() })
}

// Apart returns a player with the same settings and shared caches, and a small new automaton of its own.
func (p *Player) Apart() *Player {
	s, root := p.Scene, *p.Scene.Root
	root.automaton = newAutomaton()
	root.automaton.room.Store(usualBytes / 16)
	return &Player{
		Scene: &Scene{Root: &root, Shares: s.Shares, Until: s.Until, Cache: s.Cache, lender: s},
		Rough: p.Rough, Eager: p.Eager, Interrupted: p.Interrupted, Allocate: p.Allocate,
	}
}
