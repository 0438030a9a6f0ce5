package coordinator

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/sim/engine"
)

const (
	shelfDiskBudget = 256 << 20
	// heirs is how many peers get what a run puts on its shelf. An item can have megabytes, and holds up the cues
	// behind it.
	heirs = 3
	// shelfPatience is how long a rehearsal waits for peers, who mostly have nothing.
	shelfPatience = time.Second / 4
)

// A shelf is a run's engine.Shelf. It keeps each item on disk, here and on the run's heirs.
type shelf struct {
	*Coordinator
	run string
	// owner is the key of its last phase.
	owner engine.Key
}

func (s shelf) Keep(key engine.Key, item []byte) {
	news := &link.Checkpoint{Key: key, Owner: s.owner, Data: item}
	s.shelve(news)
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.machine.Succession(s.run)
	for _, m := range s.members {
		if m.peer && slices.Contains(next[:min(heirs, len(next))], m.status.Name) {
			m.link.Send(link.Message{Checkpoint: news})
		}
	}
}

// shelve also lists the item under its owner.
func (c *Coordinator) shelve(news *link.Checkpoint) {
	c.shelved.Replace(news.Key, sealItem, news.Data)
	c.shelved.Put(news.Owner, int(binary.LittleEndian.Uint32(news.Key[:])>>1), news.Key[:])
}

// bequeath sends a peer that has just joined the shelves of the runs that are led here. The lock is held.
func (c *Coordinator) bequeath(peer *member) {
	for _, led := range c.leading {
		owner := led.owner.Load()
		if owner == nil {
			continue
		}
		go func() {
			for _, listed := range c.shelved.Read(*owner) {
				key := engine.Key(listed)
				if item := c.shelved.Read(key)[sealItem]; item != nil {
					peer.link.Send(link.Message{Checkpoint: &link.Checkpoint{Key: key, Owner: *owner, Data: item}})
				}
			}
		}()
	}
}

// discard removes what is kept under a phase's key, and the items that it owns.
func (c *Coordinator) discard(owner engine.Key) {
	c.outcomes.discard(owner.String())
	for _, key := range c.shelved.Read(owner) {
		c.shelved.Remove(engine.Key(key))
	}
	c.shelved.Remove(owner)
}

func (s shelf) Fetch(ctx context.Context, keys []engine.Key) map[engine.Key][]byte {
	found := s.stored(keys)
	missing := slices.DeleteFunc(slices.Clone(keys), func(key engine.Key) bool { return found[key] != nil })
	ctx, cancel := context.WithTimeout(ctx, shelfPatience)
	defer cancel()
	maps.Copy(found, s.askPeers(ctx, missing))
	return found
}

// stored returns the items of shelves, and the outcomes, that this coordinator has under some keys.
func (c *Coordinator) stored(keys []engine.Key) map[engine.Key][]byte {
	found := map[engine.Key][]byte{}
	for _, key := range keys {
		for _, disk := range []*store.Store{c.outcomes.disk, c.shelved} {
			if item := disk.Read(key)[sealItem]; item != nil {
				found[key] = item
			}
		}
	}
	return found
}

// askPeers returns what those that answer in time have stored under some keys.
func (c *Coordinator) askPeers(ctx context.Context, keys []engine.Key) map[engine.Key][]byte {
	found, asking := map[engine.Key][]byte{}, parallel.NewGroup()
	c.mu.Lock()
	for _, m := range c.members {
		if !m.peer || m.silent >= dispatch.Silence || m.status.Mismatch() != "" || len(keys) == 0 {
			continue
		}
		heard := m.whileHeard()
		asking.Go(func() error {
			answer, err := callWhile(ctx, heard, m.link, "", link.Order{Fetch: keys})
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, key := range keys {
				if err == nil && answer.Stored[key] != nil {
					found[key] = answer.Stored[key]
				}
			}
			return err
		})
	}
	c.mu.Unlock()
	_ = asking.Wait() // What a peer does not send is computed.
	return found
}
