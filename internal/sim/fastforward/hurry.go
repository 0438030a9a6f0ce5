package fastforward

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

// The rules play all events of a hurried class. Its members use the automaton only to coast.

// nextLook returns from when a member of such a class should look ahead. For any other resolver that is never.
func (p *Player) nextLook() int64 {
	if p.class == nil || !p.class.Hurried() || p.r.Wire != nil {
		return keyset.Never
	}
	return p.lookedTo
}

// coastInHurry is coastOn. Some fail in each signing cycle, so each look that is in vain doubles the wait for the next.
func (p *Player) coastInHurry(now int64) bool {
	const mostDoublings = 9
	coasted := p.locate(now) && p.coastOn(now)
	p.vainLooks = min(p.vainLooks+1, mostDoublings)
	if coasted {
		p.vainLooks = 0
	}
	p.lookedTo = max(p.lookedTo, now+input.Hour<<p.vainLooks)
	return coasted
}

// mayStartTwice reports whether such a resolver can land at any start of the crossing. It takes that start's edge, and
// then has the rules restart it in the same second, which changes nothing but its timers.
func (c *crossing) mayStartTwice() bool {
	return c.restart != nil && c.restart.OverwritesHurry &&
		(c.entry == nil || sameStart([]*edge{c.entry, c.restart}) != nil)
}
