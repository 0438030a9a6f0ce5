package api

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// A node is as near as the nearest, unless it is over twice as far and nearEnough more.
	nearEnough = 20 * time.Millisecond
	// handshakesWithin is how long a first call waits to see which nodes are near.
	handshakesWithin = 100 * time.Millisecond
	// Only a node that has answered within heardWithin is turned to, and none within stayFor of any node's failure.
	heardWithin, stayFor = 2 * time.Second, 5 * time.Second
)

// first returns the node to ask first: the one that answered last, unless another is much nearer.
func (p *peers) first(ctx context.Context, addresses []string) int {
	if p.inOrder {
		return 0
	}
	if len(addresses) > 1 && !p.begun.Swap(true) {
		brief, cancel := context.WithTimeout(ctx, handshakesWithin)
		_ = p.client.Ready(brief) // That greets every replica. The call itself waits for the outcome.
		cancel()
	}
	preferred := int(p.preferred.Load()) % len(addresses)
	if failed := p.failed.Load(); failed != nil && time.Since(*failed) < stayFor {
		return preferred
	}
	distances := make([]wire.Distance, len(addresses))
	for i, address := range addresses {
		distances[i] = wire.DistanceTo(address)
	}
	return nearest(distances, preferred)
}

// nearest draws one of the nearest nodes that answer, unless the preferred one is as near.
func nearest(distances []wire.Distance, preferred int) int {
	var live []int
	var least time.Duration
	for i, d := range distances {
		if time.Since(d.Heard) < heardWithin {
			if live == nil || d.Trip < least {
				least = d.Trip
			}
			live = append(live, i)
		}
	}
	far := func(i int) bool { return distances[i].Heard.IsZero() || distances[i].Trip > 2*least+nearEnough }
	if live == nil || !far(preferred) {
		return preferred
	}
	live = slices.DeleteFunc(live, far)
	return live[rand.IntN(len(live))]
}

// probeSlack is what distance adds to a probe: twice the way to the node, and from there to a quorum.
func probeSlack(address string) time.Duration {
	d := wire.DistanceTo(address)
	return 2 * (d.Trip + d.Onward)
}
