// Package memo keeps the values that were asked for most recently, and loads each only once.
package memo

import (
	"encoding/json"
	"sync"
)

// entryBytes is what an entry takes beside its value.
const entryBytes = 300

// A Memo is safe for concurrent use. Readers who ask for the same key at once share one load.
type Memo[K comparable, V any] struct {
	pool  *Pool
	weigh func(V) int64

	mu      sync.Mutex
	entries map[K]*entry[V]
}

type entry[V any] struct {
	loading sync.Mutex // guards the next two fields
	loaded  bool
	value   V

	claim *Claim // guarded by the Memo's lock
}

// New returns a Memo that keeps size values, and at least one. It is for values that end with some piece of work.
func New[K comparable, V any](size int) *Memo[K, V] {
	return &Memo[K, V]{pool: NewPool(int64(max(size, 1))), weigh: func(V) int64 { return 1 }, entries: map[K]*entry[V]{}}
}

// NewShared returns a Memo that draws from Shared, as every cache must that lives as long as its process.
func NewShared[K comparable, V any](bytes func(V) int) *Memo[K, V] {
	weigh := func(value V) int64 { return entryBytes + int64(bytes(value)) }
	return &Memo[K, V]{pool: Shared, weigh: weigh, entries: map[K]*entry[V]{}}
}

// Bytes weighs a slice of bytes.
func Bytes[V ~[]byte](value V) int { return cap(value) }

// AsJSON estimates the memory of a value whose fields all show in its JSON.
func AsJSON[V any](value V) int {
	text, _ := json.Marshal(value) // What has no JSON counts as an entry alone.
	return 2 * len(text)
}

// Get returns the value for a key. A failed load is not kept: the next reader tries their own.
func (m *Memo[K, V]) Get(key K, load func() (V, error)) (V, error) {
	e := m.entry(key)
	e.loading.Lock()
	defer e.loading.Unlock()
	if e.loaded {
		return e.value, nil
	}
	value, err := load()
	if err != nil {
		m.remove(key, e)
		return value, err
	}
	e.value, e.loaded = value, true
	claim := m.pool.Claim(m.weigh(value), func() { m.remove(key, e) })
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries[key] == e {
		e.claim = claim
	} else {
		claim.Release() // It was forgotten meanwhile.
	}
	return value, nil
}

// Put keeps a value, unless its key has one.
func (m *Memo[K, V]) Put(key K, value V) {
	_, _ = m.Get(key, func() (V, error) { return value, nil })
}

// Forget drops the value for a key.
func (m *Memo[K, V]) Forget(key K) { m.remove(key, nil) }

func (m *Memo[K, V]) entry(key K) *entry[V] {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.entries[key]
	if e == nil {
		e = new(entry[V])
		m.entries[key] = e
	} else if e.claim != nil {
		e.claim.Touch()
	}
	return e
}

// remove drops a key's entry, provided that it is the one given, or none is given.
func (m *Memo[K, V]) remove(key K, only *entry[V]) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[key]; e != nil && (only == nil || only == e) {
		e.claim.Release()
		delete(m.entries, key)
	}
}
