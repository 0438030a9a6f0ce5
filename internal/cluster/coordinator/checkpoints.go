package coordinator

import (
	"context"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

// heirs is how many peers get a shelf's items. Each can have megabytes, and holds up the cues behind it.
const heirs = 3

const mostShelved = 4096

func newCheckpoints() *memo.Memo[engine.Key, []byte] {
	return memo.NewShared[engine.Key](mostShelved, memo.Bytes[[]byte])
}

// A shelf is a run's engine.Shelf. It keeps each item here, and on the run's heirs.
type shelf struct {
	*Coordinator
	run string
	led *ledRun
}

func (s shelf) Keep(key engine.Key, item []byte) {
	news := &link.Checkpoint{Key: key, Data: item}
	s.keepCheckpoint(news)
	s.led.shelved.Store(key, news)
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.machine.Succession(s.run)
	for _, m := range s.members {
		if m.peer && slices.Contains(next[:min(heirs, len(next))], m.status.Name) {
			m.link.Send(link.Message{Checkpoint: news})
		}
	}
}

func (s shelf) Fetch(_ context.Context, keys []engine.Key) map[engine.Key][]byte {
	found := map[engine.Key][]byte{}
	none := func() ([]byte, error) { return nil, errors.New("there is none") }
	for _, key := range keys {
		found[key], _ = s.checkpoints.Load().Get(key, none)
	}
	return found
}

func (c *Coordinator) keepCheckpoint(news *link.Checkpoint) {
	c.checkpoints.Load().Forget(news.Key)
	c.checkpoints.Load().Put(news.Key, news.Data)
}

// brief sends a peer that has just joined the items of the runs that are led here. The lock is held.
func (c *Coordinator) brief(peer *member) {
	for _, led := range c.leading {
		for _, news := range led.shelved.Range {
			peer.link.Send(link.Message{Checkpoint: news.(*link.Checkpoint)})
		}
	}
}
