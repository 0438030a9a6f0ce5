package replica

import "slices"

// Every wait is set for a near network and quick disks, and grows by what has been measured beyond that.
// Both measures are in whole ticks, so on a near network they are 0. No promise rests on them.

const (
	// mostTripTicks bounds the round trip that is allowed for.
	mostTripTicks = 30
	// stuckTicks is how long a write may take before its disk counts as dead.
	stuckTicks = int(stuckAfter / TickInterval)
)

// tripTicks is the longest round trip to a peer.
func (c *Core) tripTicks() (most int) {
	if c.cfg.RoundTrip == nil {
		return 0
	}
	for _, p := range c.peers {
		most = max(most, int(c.cfg.RoundTrip(p.name)/TickInterval))
	}
	return min(most, mostTripTicks)
}

// quorumWriteTicks is how long a write takes on the slowest disk that a majority cannot do without.
// Voters that are silent are of no help, and a leader is known to be so sooner than any other.
func (c *Core) quorumWriteTicks() int {
	voters, took := c.store.roster.Names(Voter), []int{c.saving.took}
	for _, p := range c.others(voters) {
		gone := p.id == c.lastLeader && p.heard < c.led && c.led < c.ticks
		if p.boot != 0 && c.ticks-p.heard < 2*greetingTicks && !gone {
			took = append(took, p.writeTicks)
		}
	}
	slices.Sort(took)
	return took[min(len(voters)/2, len(took)-1)]
}

// isSlow reports whether a majority could save an entry well before a disk whose writes take so long.
func (c *Core) isSlow(writeTicks int) bool { return writeTicks > c.quorumWriteTicks()+c.tripTicks() }

// exchangeTicks allows for two round trips with a majority that writes in each, or for one that is held up by a lost
// packet and an earlier write.
func (c *Core) exchangeTicks() int { return 2 * (c.tripTicks() + c.quorumWriteTicks()) }

// requestSlack allows for the way through the leader, and for this replica's own disk too.
func (c *Core) requestSlack() int { return c.exchangeTicks() + 2*max(c.saving.took, c.writingTicks()) }
