package disk

import (
	"maps"
	"math"
	"slices"
	"sync"
)

// Memory is a Disk for simulations and for reading backups.
type Memory struct {
	mu       sync.Mutex
	records  map[string][]byte
	size     int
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
	return &Memory{records: maps.Clone(m.records), size: m.size, capacity: math.MaxInt}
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
	for _, r := range batch {
		m.size += len(r.Value) - len(m.records[r.Key])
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
	for _, key := range slices.Sorted(maps.Keys(m.records)) {
		if key >= from && !visit(key, m.records[key]) {
			break
		}
	}
	return nil
}

// Room implements Disk.
func (m *Memory) Room(bytes int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.size+bytes > m.capacity {
		return ErrFull
	}
	return nil
}

// Shrink implements Disk.
func (*Memory) Shrink() error { return nil }
