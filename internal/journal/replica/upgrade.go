package replica

import "halvard.example/rollcall/internal/base/fault"

// A replica stops at a command in a format that it does not know, rather than apply it differently.
// So that an upgrade does not stop the replicas that are still to be upgraded, a newer one follows
// and leads as usual, but leaves it to them to take commands. Its clients turn to them by themselves.

// goneTicks is the silence after which an older peer is no longer waited for.
const goneTicks = 3 * greetingTicks

// olderPeer names a running peer that could not apply this replica's commands, if there is one.
func (c *Core) olderPeer() string {
	for _, p := range c.peers {
		if p.boot != 0 && p.format < c.cfg.Format && c.ticks-p.heard < goneTicks {
			return p.name
		}
	}
	return ""
}

// declineForOlderPeer fails the commands that have not been sent anywhere.
func (c *Core) declineForOlderPeer() {
	older := c.olderPeer()
	if older == "" {
		return
	}
	c.failProposals(func(p *proposal) error {
		if p.kind != commandEntry || p.sent.term != 0 {
			return nil
		}
		return fault.Unavailablef("journal replica %s takes no writes while %s runs an older release",
			c.cfg.Identity.Name, older).
			WithFix("upgrade %s", older)
	})
}
