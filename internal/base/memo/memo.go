// Package memo keeps the values that were asked for most recently, and loads each only once.
package memo

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A Memo is safe for concurrent use. Readers who ask for the same key at once share one load.
type Memo[K comparable, V any] struct{ entries *lru.Cache[K, *entry[V]] }

type entry[V any] struct {
	mu     sync.Mutex
	loaded bool
	value  V
}

// New returns a Memo that keeps size values, and at least one.
func New[K comparable, V any](size int) *Memo[K, V] {
	entries, _ := lru.New[K, *entry[V]](max(size, 1)) // It fails only for a size below one.
	return &Memo[K, V]{entries}
}

// Get returns the value for a key. A failed load is not kept: the next reader tries their own.
func (m *Memo[K, V]) Get(key K, load func() (V, error)) (value V, err error) {
	e, ok := m.entries.Get(key)
	if !ok {
		e = new(entry[V])
		if earlier, found, _ := m.entries.PeekOrAdd(key, e); found {
			e = earlier
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.loaded {
		e.value, err = load()
		e.loaded = err == nil
	}
	return e.value, err
}

// Forget drops the value for a key.
func (m *Memo[K, V]) Forget(key K) { m.entries.Remove(key) }
