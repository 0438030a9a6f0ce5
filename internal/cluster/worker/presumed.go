package worker

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/sim/engine"
)

// presumedBlocks holds the verdict blocks of a computation whose shares may yet change. They would be stored under the
// same keys as the right ones. It is safe for concurrent use.
type presumedBlocks struct {
	mu     sync.Mutex
	blocks []presumedBlock
}

type presumedBlock struct {
	key   engine.Key
	shard int
	data  []byte
}

func (p *presumedBlocks) add(key engine.Key, shard int, data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks = append(p.blocks, presumedBlock{key, shard, data})
}

func (p *presumedBlocks) take() (blocks []presumedBlock) {
	p.mu.Lock()
	defer p.mu.Unlock()
	blocks, p.blocks = p.blocks, nil
	return blocks
}

// keepPresumed stores those of a task that has turned out to be final.
func (w *Worker) keepPresumed(key string) {
	w.computations.mu.Lock()
	all := slices.Clone(w.computations.all)
	w.computations.mu.Unlock()
	for _, c := range all {
		if c.Key != key {
			continue
		}
		for _, b := range c.presumed.take() {
			w.blocks.Put(b.key, b.shard, b.data)
		}
	}
}
