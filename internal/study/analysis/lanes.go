package analysis

import (
	"runtime"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/parallel"
)

// Adding up by owner is mostly waiting for the owners' memory, and one core would take a second over it where most
// resolvers are in trouble. So the owners are shared out among lanes, each with sums of its own. A lane still sees its
// resolvers in the population's order, and no sum depends on timing.
const lanes, noLane = 16, 255

func laneOf(owner string) uint8 { return uint8(xxh3.HashString(owner) % lanes) }

// A consignment is one shard's items on their way to the lanes.
type consignment struct {
	// laneOf has each item's, or noLane.
	laneOf []uint8
	count  func(lane, item int)
	done   func()
}

// A backlog gathers consignments until they are worth waking other cores for.
type backlog []consignment

func (b *backlog) add(c consignment) {
	const most, bytesEach = 32, 1 << 20
	*b = append(*b, c)
	if len(*b) >= parallel.Affordable(bytesEach, min(2*runtime.GOMAXPROCS(0), most)) {
		b.flush()
	}
}

func (b *backlog) flush() {
	parallel.For(lanes, func(lane int) {
		for _, c := range *b {
			for item, own := range c.laneOf {
				if int(own) == lane {
					c.count(lane, item)
				}
			}
		}
	})
	for _, c := range *b {
		c.done()
	}
	*b = nil
}
