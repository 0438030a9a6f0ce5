package pki

import (
	"slices"
	"sync"
)

// mostTellers is as many as a message can name.
const mostTellers = 8

// A Memory holds whether a member knows that its cluster's journal has begun. It is safe for concurrent use.
type Memory struct {
	mu      sync.Mutex
	known   bool
	tellers []string
	keep    func()
	keeping sync.WaitGroup
}

// Learn notes that the journal has begun, on the word of the named member or, without a name, on the member's own.
func (m *Memory) Learn(teller string) {
	m.mu.Lock()
	keep := m.keep
	m.known, m.keep = true, nil
	if teller != "" && len(m.tellers) < mostTellers && !slices.Contains(m.tellers, teller) {
		m.tellers = append(m.tellers, teller)
	}
	if keep != nil {
		m.keeping.Add(1)
		defer m.keeping.Done()
		defer keep() // A slow disk must not hold the lock.
	}
	m.mu.Unlock()
}

// Leave returns once nothing more is kept, since a question that outlasts its node may yet bring news.
func (m *Memory) Leave() {
	m.KeepBy(nil)
	m.keeping.Wait()
}

// KeepBy has the next Learn call keep, which makes the memory outlast the process.
func (m *Memory) KeepBy(keep func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keep = keep
}

// Known reports whether Learn was called.
func (m *Memory) Known() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.known
}

// Tellers names the first members who have said so.
func (m *Memory) Tellers() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(slices.Values(m.tellers))
}
