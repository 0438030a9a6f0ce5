package coordinator

import "halvard.example/rollcall/internal/cluster/link"

// Each further troupe adds to what the conductor must take in, and each exchange waits for the slowest. So a play gets
// usualThreads, and more only if each would have over mostPerThread shards, or if the quickest part of the cluster has
// more. See journal/scheduler-on-machines.md.
const usualThreads, mostPerThread, fewestPerThread, quickestOneIn = 64, 16, 4, 4

// usefulThreads returns the most that make a play quicker. The lock is held.
func (c *Coordinator) usefulThreads(shards int) int {
	threads := 0
	for _, worker := range c.liveWorkers {
		if !worker.Crowded { // Those share their cores.
			threads += worker.Threads
		}
	}
	return min(shards, max(usualThreads, shards/mostPerThread, min(threads/quickestOneIn, shards/fewestPerThread)))
}

// abreast is an engine.Rehearsal's. Narrow crews waste least, so plays that are sure to be needed go side by side as
// soon as each has a few threads. The others get only what the records' play leaves.
func (c *Coordinator) abreast(order link.Order, shards int, sure bool) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	width, useful := c.machine.Width(order.Claim.Run), c.usefulThreads(shards)
	plays := 1 + (width-useful)/(useful/4+1)
	if sure {
		plays = width / (useful/20 + 1)
	}
	var memory int64
	for _, worker := range c.liveWorkers {
		memory += worker.Memory / 2
	}
	memory = memory / int64(max(c.pool.Threads(false), 1)) * int64(width)
	return max(min(plays, int(memory/(int64(shards)*bytesPerShard+1))), 1)
}

// threadsWanted gives the records' play all that it can use. The others share the rest, and one with the most load
// counts twice. The lock is held.
func (c *Coordinator) threadsWanted(p *ledPlay) int {
	width, useful := c.machine.Width(p.order.Claim.Run), c.usefulThreads(p.shards)
	switch {
	case p.failures > 0:
		return useful << min(2*p.failures, 20)
	case p.lottery.Number == 0:
		return min(useful, width)
	}
	parts := 0
	for _, other := range c.siblings(p) {
		if other.lottery.Number == 0 {
			width -= useful
		} else {
			parts += other.parts()
		}
	}
	return min(useful, width*p.parts()/parts)
}

func (p *ledPlay) parts() int {
	if p.lottery.Most {
		return 2
	}
	return 1
}
