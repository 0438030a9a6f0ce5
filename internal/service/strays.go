package service

import (
	"encoding/hex"
	"maps"
	"sync"
	"time"

	"halvard.example/rollcall/internal/population/store"
)

// uploadLife is how long an uploaded chunk may wait for the write that names it.
const uploadLife = 10 * time.Minute

// uploads knows what clients of this replica have last done with each chunk, so that deletions spare those
// which they are about to name. Of the other replicas' clients, the log tells when they uploaded one.
type uploads struct {
	mu   sync.Mutex
	last map[string]use
}

type use struct {
	at      time.Time
	settled bool // A write that named the chunk has been saved or refused.
}

func (u *uploads) note(settled bool, hashes []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.last == nil {
		u.last = map[string]use{}
	}
	now := time.Now()
	maps.DeleteFunc(u.last, func(_ string, last use) bool { return now.Sub(last.at) > uploadLife })
	for _, hash := range hashes {
		u.last[hash] = use{now, settled}
	}
}

func (u *uploads) expect(hashes ...string) { u.note(false, hashes) }

func (u *uploads) settle(chunks [][32]byte) {
	hashes := make([]string, len(chunks))
	for i, sum := range chunks {
		hashes[i] = hex.EncodeToString(sum[:])
	}
	u.note(true, hashes)
}

// expects reports whether a write may yet name a chunk, given when the log last brought it.
func (u *uploads) expects(hash string, arrival time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	last := u.last[hash]
	if arrival.After(last.at) {
		last = use{at: arrival}
	}
	return !last.settled && time.Since(last.at) < uploadLife
}

// idleChunks returns the stored chunks that no upload is waiting to name, whether or not a run needs them.
func (l *Local) idleChunks() (map[string]bool, error) {
	hashes, err := l.store.FindBlobs(store.IsChunk)
	idle := map[string]bool{}
	for _, hash := range hashes {
		if !l.uploads.expects(hash, l.store.Arrival(hash)) {
			idle[hash] = true
		}
	}
	return idle, err
}
