package up

import (
	"context"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/transport/pki"
)

// followEvery is the gap between two looks at the folder's layout.
const followEvery = 200 * time.Millisecond

// A brood is the nodes that one `up` runs.
type brood struct {
	cfg      Config
	home     *folder.Folder
	table    *table
	running  *sync.WaitGroup
	announce func(news func())
	giveUp   func(node string, why error)
	// stops holds what ends each node and waits for that, and waiting the added ones for which there is no room.
	stops   map[string]func()
	waiting map[string]bool
	// ofWorkers is the workers' shares together.
	ofWorkers int64
}

func (b *brood) start(ctx context.Context, c *child) {
	ctx, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	b.stops[c.name] = func() {
		stop()
		<-stopped
	}
	for _, lodger := range c.lodgers {
		b.stops[lodger.name] = b.stops[c.name]
	}
	b.table.add(c)
	b.running.Go(func() {
		defer close(stopped)
		defer b.table.remove(c)
		c.keepAlive(ctx, func(ended error) {
			b.table.changed()
			if ended != nil {
				b.announce(func() { b.cfg.Ended(c.name, ended) })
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
	freed := false
	for _, c := range b.table.list() {
		if slices.Contains(layout.Removed, c.name) {
			b.stops[c.name]()
			_ = c.port.Close() // One that was added has none.
			freed = true
		}
	}
	for _, peer := range layout.Peers() {
		if b.stops[peer.Name] != nil {
			continue
		}
		if !b.home.Enrolled(peer.Name) {
			continue // It is about to be enrolled.
		}
		b.admit(ctx, peer)
	}
	if freed {
		b.reclaim(ctx)
	}
}

// reclaim gives what removed nodes have left to the coordinators and workers.
func (b *brood) reclaim(ctx context.Context) {
	s, kept := b.count()
	if s.replicas == 0 || s.coordinators == 0 {
		return
	}
	shares, err := divide(s, kept...)
	if err == nil && shares.together == 0 {
		_ = b.resize(ctx, shares) // If it fails, all go on with their old shares.
	}
}

// admit starts a node that has been added, once the budget has room for it.
// If that takes smaller shares, the coordinators and workers start again with those. The journal goes on meanwhile.
func (b *brood) admit(ctx context.Context, peer pki.Peer) {
	shares, err := b.sharesWith(peer)
	if err == nil {
		err = b.resize(ctx, shares)
	}
	if err == nil {
		b.start(ctx, newChild(b.cfg, b.home, peer, peer.Name, shares)) // It opens its own port.
	} else if !b.waiting[peer.Name] {
		b.waiting[peer.Name] = true
		b.announce(func() { b.cfg.Waits(peer.Name, err) })
	}
}

// count returns the number of nodes that run, and the replicas' shares.
func (b *brood) count() (size, []int64) {
	s := size{workers: b.cfg.Workers}
	var kept []int64
	for _, c := range b.table.list() {
		switch c.role {
		case node.Kind(pki.Replica):
			kept = append(kept, c.memory)
		case node.Kind(pki.Coordinator):
			s.coordinators++
		}
	}
	s.replicas = len(kept)
	return s, kept
}

// sharesWith divides the budget among the nodes that run and one more.
func (b *brood) sharesWith(peer pki.Peer) (budgets, error) {
	s, kept := b.count()
	if peer.Role == pki.Replica {
		s.replicas++
	} else {
		s.coordinators++
	}
	return divide(s, kept...)
}

// resize starts the coordinators and the workers again, if their shares change.
func (b *brood) resize(ctx context.Context, shares budgets) error {
	var workers []*child
	if shares.ofWorkers(b.cfg.Workers) != b.ofWorkers {
		var err error
		workers, err = planWorkers(b.cfg, b.home, shares)
		if err != nil {
			return err
		}
		b.ofWorkers = shares.ofWorkers(b.cfg.Workers)
	}
	next := workers
	for _, c := range b.table.list() {
		if c.role == node.Kind(pki.Coordinator) && c.memory != shares.coordinator {
			again := newChild(b.cfg, b.home, pki.Peer{Name: c.name, Role: pki.Coordinator}, c.name, shares)
			again.port = c.port
			next = append(next, again)
		}
	}
	var stopping sync.WaitGroup
	for _, c := range next {
		stopping.Go(b.stops[c.name])
	}
	stopping.Wait()
	for _, c := range next {
		b.start(ctx, c)
	}
	return nil
}
