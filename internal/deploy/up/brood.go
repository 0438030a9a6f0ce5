package up

import (
	"context"
	"sync"
	"time"

	"halvard.example/rollcall/internal/deploy/folder"
)

// followEvery is the gap between two looks at the folder's layout.
const followEvery = 200 * time.Millisecond

// A brood is the nodes that one `up` runs.
type brood struct {
	cfg      Config
	home     *folder.Folder
	table    *table
	running  *sync.WaitGroup
	announce func(node string, why error)
	giveUp   func(node string, why error)
	stops    map[string]context.CancelFunc // by name
}

func (b *brood) start(ctx context.Context, c *child) {
	ctx, b.stops[c.name] = context.WithCancel(ctx)
	b.table.add(c)
	b.running.Go(func() {
		defer b.table.remove(c)
		defer c.port.Close()
		c.keepAlive(ctx, func(ended error) {
			b.table.changed()
			if ended != nil {
				b.announce(c.name, ended)
			}
		}, func(why error) { b.giveUp(c.name, why) })
	})
}

// follow stops the nodes that have been removed, and starts those that have been added.
func (b *brood) follow(ctx context.Context) {
	layout, err := b.home.Layout()
	if err != nil {
		return // The nodes need no folder to go on.
	}
	for _, name := range layout.Removed {
		if stop := b.stops[name]; stop != nil {
			stop()
		}
	}
	for _, peer := range layout.Peers() {
		if b.stops[peer.Name] != nil {
			continue
		}
		if !b.home.Enrolled(peer.Name) {
			continue // It is about to be enrolled.
		}
		// The others keep their parts of the budget until the next `up`.
		budgets, err := divide(size{len(layout.Replicas), len(layout.Coordinators), b.cfg.Workers})
		if err != nil {
			budgets.replica, budgets.coordinator = leastMemory, leastMemory
		}
		b.start(ctx, newChild(b.cfg, b.home, peer, peer.Name, budgets)) // It opens its own port.
	}
}
