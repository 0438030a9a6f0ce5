package engine

import (
	"bytes"
	"sync"

	"halvard.example/rollcall/internal/load"
)

// memo is what a worker remembers from earlier rounds under one set of cut-offs.
// It only saves time: a worker that joins late works the same things out again.
type memo struct {
	cutoffs []byte
	scene   *scene
	shards  []shardMemo
}

type shardMemo struct {
	sync.Mutex
	// log is the attempts of all its resolvers, and sampled those of the sample.
	log, sampled load.Log
	// blocks wait here until their cut-offs are known to be final. Until then they must not be stored under a key.
	blocks []keptBlock
	troupe *troupe
}

type keptBlock struct {
	key   Key
	block []byte
}

func (m *memo) lock(shard int) *shardMemo {
	m.shards[shard].Lock()
	return &m.shards[shard]
}

// release hands over the blocks, now that they are final.
func (m *memo) release(keep func(Key, int, []byte)) {
	for shard := range m.shards {
		kept := m.lock(shard)
		blocks := kept.blocks
		kept.blocks = nil
		kept.Unlock()
		for _, b := range blocks {
			if keep != nil {
				keep(b.key, shard, b.block)
			}
		}
	}
}

// memos holds the memo of the latest cut-offs.
type memos struct {
	mutex  sync.Mutex
	latest *memo
}

func (m *memos) of(j *Job, cutoffs []byte) (*memo, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latest == nil || !bytes.Equal(m.latest.cutoffs, cutoffs) || m.latest.scene.failure() != nil {
		scene, err := j.newScene(j.world.End, cutoffs)
		if err != nil {
			return nil, err
		}
		m.latest = &memo{cutoffs: cutoffs, scene: scene, shards: make([]shardMemo, j.Shards())}
	}
	return m.latest, nil
}

// end releases the blocks that were computed under the final cut-offs, and forgets the rest.
func (m *memos) end(final []byte, keep func(Key, int, []byte)) {
	m.mutex.Lock()
	latest := m.latest
	m.latest = nil
	m.mutex.Unlock()
	if latest != nil && bytes.Equal(latest.cutoffs, final) {
		latest.release(keep)
	}
}
