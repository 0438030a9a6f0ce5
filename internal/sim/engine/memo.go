package engine

import (
	"bytes"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/sim/load"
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

// memos holds the memos of the latest cut-offs and the latest division.
type memos struct {
	mutex    sync.Mutex
	latest   *memo
	division atomic.Pointer[divisionMemo]
}

// divisionOf returns the memo for half a pass. A pass that no division holds for forgets it.
func (m *memos) divisionOf(o *orders) *divisionMemo {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch known := m.division.Load(); {
	case o.Division == Key{}:
		m.division.Store(nil)
	case o.Pass.Half == wholePass:
		return nil
	case known == nil || known.key != o.Division:
		m.division.Store(&divisionMemo{key: o.Division, watched: o.Watched, shards: make([]atomic.Pointer[halfJudged], o.Units)})
	}
	return m.division.Load()
}

// firstHalf returns what a first half left of a shard, if that holds for the orders, or nil.
func (m *memos) firstHalf(o *orders, shard int) *halfJudged {
	if d := m.division.Load(); d != nil && d.key == o.Division {
		return d.shards[shard].Load()
	}
	return nil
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
	m.division.Store(nil)
	m.mutex.Unlock()
	if latest != nil && bytes.Equal(latest.cutoffs, final) {
		latest.release(keep)
	}
}
