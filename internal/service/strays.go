package service

import (
	"encoding/hex"
	"maps"
	"sync"
	"time"

	"halvard.example/rollcall/internal/population"
)

// uploadLife is how long an uploaded chunk may wait for the write that names it.
const uploadLife = 10 * time.Minute

// uploads knows the chunks that clients of this replica are about to name, so that deletions spare them.
// A deletion through another replica does not, which costs such a client a second upload: see Resending.
type uploads struct {
	mu    sync.Mutex
	until map[string]time.Time
}

func (u *uploads) expect(hashes ...string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.until == nil {
		u.until = map[string]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(u.until, func(_ string, until time.Time) bool { return until.Before(now) })
	for _, hash := range hashes {
		u.until[hash] = now.Add(uploadLife)
	}
}

// settle notes that a write which named some chunks has been saved or refused.
func (u *uploads) settle(chunks [][32]byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, sum := range chunks {
		delete(u.until, hex.EncodeToString(sum[:]))
	}
}

func (u *uploads) expects(hash string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Now().Before(u.until[hash])
}

// idleChunks returns the stored chunks that no upload is waiting to name, whether or not a run needs them.
func (l *Local) idleChunks() (map[string]bool, error) {
	hashes, err := l.store.FindBlobs(population.IsChunk)
	idle := map[string]bool{}
	for _, hash := range hashes {
		if !l.uploads.expects(hash) {
			idle[hash] = true
		}
	}
	return idle, err
}
