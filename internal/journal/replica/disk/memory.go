package disk

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
)

// Memory is a Disk for simulations.
type Memory struct {
	mu       sync.Mutex
	records  map[string][]byte
	sorted   []string // its keys, or nil if they have to be sorted anew
	size     int
	owed     int // the part of that which is not sealed
	capacity int
}

// NewMemory returns an empty disk of unlimited capacity.
func NewMemory() *Memory {
	return &Memory{records: map[string][]byte{}, capacity: math.MaxInt}
}

// Clone returns an independent copy, without any limit.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{records: maps.Clone(m.records), size: m.size, owed: m.owed, capacity: math.MaxInt}
}

// Limit leaves this many bytes free.
func (m *Memory) Limit(free int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = m.size + min(free, math.MaxInt-m.size)
}

// Write implements Disk. Like a copy-on-write file, it needs room for the old and the new values.
func (m *Memory) Write(batch []Record) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	needed := m.size
	for _, r := range batch {
		needed += len(r.Value)
	}
	if needed > m.capacity {
		return ErrFull
	}
	m.sorted = nil
	for _, r := range batch {
		growth := len(r.Value) - len(m.records[r.Key])
		m.size += growth
		if !strings.HasPrefix(r.Key, SealedPrefix) {
			m.owed += growth
		}
		if r.Value == nil {
			delete(m.records, r.Key)
		} else {
			m.records[r.Key] = slices.Clone(r.Value)
		}
	}
	return nil
}

// Scan implements Disk.
func (m *Memory) Scan(from string, visit func(key string, value []byte) bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sorted == nil {
		m.sorted = slices.Sorted(maps.Keys(m.records))
	}
	first, _ := slices.BinarySearch(m.sorted, from)
	for _, key := range m.sorted[first:] {
		if !visit(key, m.records[key]) {
			break
		}
	}
	return nil
}

// Keys implements Disk.
func (m *Memory) Keys(prefix string) (keys []string, err error) {
	records, err := List(m, prefix)
	for _, r := range records {
		keys = append(keys, r.Key)
	}
	return keys, err
}

// Room implements Disk, as a File would with one page for its reserve.
func (m *Memory) Room() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.capacity-m.size-m.owed-pageSize, 0) / amplification
}

// Shrink implements Disk.
func (*Memory) Shrink() error { return nil }

// Verify implements Disk.
func (*Memory) Verify() error { return nil }
