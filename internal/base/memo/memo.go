// Package memo keeps the values that were asked for most recently, and loads each only once.
package memo

import (
	"context"
	"encoding/json"
	"sync"
)

// entryBytes is what an entry takes beside its value.
const entryBytes = 300

// A Memo is safe for concurrent use. Readers who ask for the same key at once share one load.
type Memo[K comparable, V any] struct {
	places *Pool
	// bytes is nil unless the values also draw from Shared.
	bytes func(V) int
	dear  bool

	mu      sync.Mutex
	entries map[K]*entry[V]
}

type entry[V any] struct {
	loading chan struct{} // is a lock, and guards the next two fields
	loaded  bool
	value   V

	claims []*Claim // guarded by the Memo's lock
}

// New returns a Memo that keeps size values, and at least one. It is for values that end with some piece of work.
func New[K comparable, V any](size int) *Memo[K, V] {
	return &Memo[K, V]{places: NewPool(int64(max(size, 1))), entries: map[K]*entry[V]{}}
}

// NewShared is New for values that also draw from Shared, as those of every cache must that lives as long as its
// process. The size keeps values that are seldom asked for twice from filling a large pool.
func NewShared[K comparable, V any](size int, bytes func(V) int) *Memo[K, V] {
	m := New[K, V](size)
	m.bytes = bytes
	return m
}

// NewDear is NewShared for a few large values that are seldom used and dear to make. They draw from Spare if that has
// room for them, since all else that is used between two times would push them out of Shared.
func NewDear[K comparable, V any](size int, bytes func(V) int) *Memo[K, V] {
	m := NewShared[K](size, bytes)
	m.dear = true
	return m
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
	return m.Await(context.Background(), key, load)
}

// Await is Get for a load that may take long. It waits for another reader's only until ctx ends.
func (m *Memo[K, V]) Await(ctx context.Context, key K, load func() (V, error)) (none V, _ error) {
	e := m.entry(key)
	select {
	case e.loading <- struct{}{}:
		defer func() { <-e.loading }()
	case <-ctx.Done():
		return none, ctx.Err()
	}
	if e.loaded {
		return e.value, nil
	}
	value, err := load()
	if err != nil {
		m.remove(key, e)
		return value, err
	}
	e.value, e.loaded = value, true
	evict := func() { m.remove(key, e) }
	claims := []*Claim{m.places.Claim(1, evict)}
	if m.bytes != nil {
		pool, weight := Shared, int64(entryBytes+m.bytes(value))
		if _, spare := Spare.Load(); m.dear && 2*weight <= spare {
			pool = Spare
		}
		claims = append(claims, pool.Claim(weight, evict))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	e.claims = claims
	if m.entries[key] != e { // It was forgotten meanwhile.
		e.release()
	}
	return value, nil
}

// Has reports whether a key's value is kept or being loaded.
func (m *Memo[K, V]) Has(key K) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.entries[key] != nil
}

// Put keeps a value, unless its key has one.
func (m *Memo[K, V]) Put(key K, value V) {
	_, _ = m.Get(key, func() (V, error) { return value, nil })
}

// Replace keeps a value in place of any other.
func (m *Memo[K, V]) Replace(key K, value V) {
	m.Forget(key)
	m.Put(key, value)
}

// Forget drops the value for a key.
func (m *Memo[K, V]) Forget(key K) { m.remove(key, nil) }

// Empty drops all values that are loaded.
func (m *Memo[K, V]) Empty() { m.places.Empty() }

func (m *Memo[K, V]) entry(key K) *entry[V] {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.entries[key]
	if e == nil {
		e = &entry[V]{loading: make(chan struct{}, 1)}
		m.entries[key] = e
	}
	for _, claim := range e.claims {
		claim.Touch()
	}
	return e
}

// remove drops a key's entry, provided that it is the one given, or none is given.
func (m *Memo[K, V]) remove(key K, only *entry[V]) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[key]; e != nil && (only == nil || only == e) {
		e.release()
		delete(m.entries, key)
	}
}

func (e *entry[V]) release() {
	for _, claim := range e.claims {
		claim.Release()
	}
}
