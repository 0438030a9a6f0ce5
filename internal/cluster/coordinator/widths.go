package coordinator

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/load"
)

// Each further troupe adds to what the coordinators must take in, and each exchange waits for the slowest. So a play
// gets usualThreads, and more only if each would have over mostPerThread shards. See journal/small-machines.md.
const usualThreads, mostPerThread = 64, 16

// usefulThreads returns the most that make a play quicker. One with the most load has work for half as many again.
func usefulThreads(shards int) int { return min(shards, max(usualThreads, shards/mostPerThread)) }

// abreast is an engine.Rehearsal's. Narrow crews waste least, so plays that are sure to be needed go side by side as
// soon as each has a few threads. The others get only what the records' play leaves.
func (c *Coordinator) abreast(order link.Order, shards int, footprint engine.Footprint, sure bool) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	width, useful := c.machine.Width(order.Claim.Run), usefulThreads(shards)
	plays := 1 + (width-useful)/(useful/4+1)
	if sure {
		plays = width / (useful/20 + 1)
	}
	var room int64
	for _, worker := range c.liveWorkers {
		room += engine.RoomIn(worker.Memory)
	}
	room = room / int64(max(c.pool.Threads(false), 1)) * int64(width)
	return max(min(plays, footprint.Abreast(room)), 1)
}

// threadsWanted is called with the lock held.
func (c *Coordinator) threadsWanted(p *ledPlay, theft theft) int {
	useful := usefulThreads(p.shards)
	if p.failures > 0 {
		return useful << min(2*p.failures, 20)
	}
	var all []load.Lottery
	for _, other := range c.siblings(p) {
		all = append(all, other.lottery)
	}
	width := math.Round(float64(c.machine.Width(p.order.Claim.Run)) * theft.steady)
	return threadsFor(p.lottery, all, int(width), useful)
}

// threadsFor divides some among the lotteries of a rehearsal. The records' comes first, since a no-go waits for it
// alone. But a go waits longest for that with the most load, which has twice the work. The others get what is left.
func threadsFor(own load.Lottery, all []load.Lottery, width, useful int) int {
	records, parts := min(useful, width), 0
	if slices.ContainsFunc(all, isLongest) {
		records = min(records, width/2)
	}
	if own.Number == 0 {
		return records
	}
	for _, other := range all {
		if other.Number == 0 {
			width -= records
		} else {
			parts += partsOf(other)
		}
	}
	if own.Most {
		useful += useful / 2
	}
	return min(useful, width*partsOf(own)/parts)
}

func partsOf(l load.Lottery) int {
	switch {
	case isLongest(l):
		return 3
	case l.Most:
		return 2
	}
	return 1
}

// isLongest reports whether it is the first with the most load. Later ones pass over the calm that this has found.
func isLongest(l load.Lottery) bool { return l.Most && l.Number == 1 }
