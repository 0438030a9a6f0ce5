package coordinator

import (
	"context"
	"slices"
)

// SetPeers replaces the addresses of the other coordinators.
func (c *Coordinator) SetPeers(addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers = addresses
	if c.running != nil && c.running.Err() == nil {
		c.relayForPeers()
	}
}

// relayForPeers keeps one relay going for each peer. The lock is held.
func (c *Coordinator) relayForPeers() {
	for address, stop := range c.relays {
		if !slices.Contains(c.peers, address) {
			stop()
			delete(c.relays, address)
		}
	}
	for _, address := range c.peers {
		if c.relays[address] == nil {
			var ctx context.Context
			ctx, c.relays[address] = context.WithCancel(c.running)
			c.tasks.Go(func() { c.relayFor(ctx, address) })
		}
	}
}
