// Package journaltest runs a ledger in memory, without replicas or disks, for tests.
package journaltest

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// New returns an empty journal.
func New() *journal.Store { return Losing(losesNone) }

// Losing returns an empty journal that some commands never reach.
func Losing(loses func(command []byte) bool) *journal.Store {
	return open(loses, func() {}, time.Time{})
}

// BeforeBlobs returns an empty journal that calls do before it looks for a blob.
func BeforeBlobs(do func()) *journal.Store { return open(losesNone, do, time.Time{}) }

// JustStarted returns an empty journal that dates every blob to now, as a replica does after a restart.
func JustStarted() *journal.Store { return open(losesNone, func() {}, time.Now()) }

func losesNone([]byte) bool { return false }

func open(loses func([]byte) bool, beforeBlob func(), started time.Time) *journal.Store {
	ledger := journal.NewLedger()
	return journal.NewStore(ledger, &memoryLog{
		ledger: ledger, loses: loses, beforeBlob: beforeBlob, started: started,
		changed: make(chan struct{}), blobs: map[[32]byte][]byte{},
	})
}

type memoryLog struct {
	ledger     *journal.Ledger
	loses      func(command []byte) bool
	beforeBlob func()
	started    time.Time

	mu      sync.Mutex
	changed chan struct{}
	blobs   map[[32]byte][]byte
}

func (m *memoryLog) Propose(ctx context.Context, command []byte) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if m.loses(command) {
		return nil, fault.Unavailablef("the command was lost")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	outcome := m.ledger.Apply(command)
	unused, _ := outcome.(journal.Outcome).Freed()
	for _, sum := range unused {
		delete(m.blobs, sum)
	}
	close(m.changed)
	m.changed = make(chan struct{})
	return outcome, nil
}

type beforeReadsKey struct{}

// BeforeReads returns a context with which each read of the journal first calls do.
func BeforeReads(ctx context.Context, do func()) context.Context {
	return context.WithValue(ctx, beforeReadsKey{}, do)
}

func (m *memoryLog) Barrier(ctx context.Context) error {
	if do, ok := ctx.Value(beforeReadsKey{}).(func()); ok {
		do()
	}
	return ctx.Err()
}

func (m *memoryLog) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

type withoutRoomKey struct{}

// WithoutRoom returns a context with which no blob fits the disk.
func WithoutRoom(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutRoomKey{}, true)
}

func (m *memoryLog) PutBlobs(ctx context.Context, blobs [][]byte) error {
	if ctx.Value(withoutRoomKey{}) != nil {
		return fault.Unavailablef("nothing was saved: %w", disk.ErrFull)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, blob := range blobs {
		m.blobs[sha256.Sum256(blob)] = blob
	}
	return nil
}

func (m *memoryLog) HasBlob(hash [32]byte) bool {
	_, err := m.Blob(hash)
	return err == nil
}

func (m *memoryLog) Vouch(_ context.Context, hashes [][32]byte) (missing [][32]byte, _ error) {
	return slices.DeleteFunc(slices.Clone(hashes), m.HasBlob), nil
}

func (m *memoryLog) Arrival([32]byte) time.Time { return m.started }

func (m *memoryLog) Blob(hash [32]byte) ([]byte, error) {
	m.beforeBlob()
	m.mu.Lock()
	defer m.mu.Unlock()
	if blob, ok := m.blobs[hash]; ok {
		return blob, nil
	}
	return nil, errors.New("no such blob")
}

func (m *memoryLog) FindBlobs(match func([]byte) bool) (hashes [][32]byte, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for hash, blob := range m.blobs {
		if match(blob) {
			hashes = append(hashes, hash)
		}
	}
	return hashes, nil
}

func (m *memoryLog) Backup(context.Context, io.Writer) error {
	return errors.New("a journal in memory has no backup")
}
