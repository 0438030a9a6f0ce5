package service

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/plan"
)

// uploadLife is how long an uploaded chunk may wait for the write that names it.
const uploadLife = 10 * time.Minute

// uploads knows what clients of this replica have last done with each chunk, so that deletions spare those
// which they are about to name. Of the other replicas' clients, the log tells when they uploaded one.
type uploads struct {
	mu   sync.Mutex
	last map[string]use
	// overflowed is set from an upload that found no room until the next deletion. That spares none, or the part
	// which did fit would keep the disk full. A client that still wants its chunks sends them again.
	overflowed atomic.Bool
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

// A stocktaking holds what a deletion has read, so that its next try takes no longer than the news.
type stocktaking struct {
	// unnamed holds all chunks, and the plans and manifests that no run names. It is true for those that are uploaded
	// ahead of their write. A plan or a manifest comes with the write, which puts it again after any deletion.
	unnamed map[string]bool
	chunks  map[string][][32]byte // by population
}

func (l *Local) takeStock(ledger *journal.Ledger) (*stocktaking, error) {
	named := map[[32]byte]bool{}
	for _, run := range ledger.Summaries() {
		for _, hash := range slices.Concat(run.Inputs()) {
			named[hash] = true
		}
	}
	s := &stocktaking{unnamed: map[string]bool{}, chunks: map[string][][32]byte{}}
	chunks, err := l.store.FindBlobs(func(blob []byte) bool {
		if store.IsChunk(blob) {
			return true
		}
		if sum := sha256.Sum256(blob); !named[sum] && isInput(blob) {
			s.unnamed[hex.EncodeToString(sum[:])] = false
		}
		return false
	})
	for _, hash := range chunks {
		s.unnamed[hash] = true
	}
	return s, err
}

func isInput(blob []byte) bool {
	if !json.Valid(blob) {
		return false
	}
	_, err := population.DecodeManifest(blob)
	if err != nil {
		_, err = plan.Parse("a stored plan", blob)
	}
	return err == nil
}

// idle returns the unnamed blobs that no upload is waiting to name, whether or not a manifest does.
func (l *Local) idle(s *stocktaking) map[string]bool {
	idle := map[string]bool{}
	for hash, uploaded := range s.unnamed {
		if !uploaded || l.uploads.overflowed.Load() || !l.uploads.expects(hash, l.store.Arrival(hash)) {
			idle[hash] = true
		}
	}
	return idle
}
