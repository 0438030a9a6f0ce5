// Package enginetest has what tests need to drive a rehearsal.
package enginetest

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/sim/engine"
)

// An Item is what a rehearsal has put on a Shelf.
type Item struct {
	Key  engine.Key
	Data []byte
}

// A Shelf is an engine.Shelf that forgets nothing. The zero value is empty.
type Shelf struct {
	mu      sync.Mutex
	history []Item
}

// ShelfOf returns one that has been given some items.
func ShelfOf(history []Item) *Shelf { return &Shelf{history: slices.Clone(history)} }

// Keep implements engine.Shelf.
func (s *Shelf) Keep(key engine.Key, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.history = append(s.history, Item{key, data})
}

// Fetch implements engine.Shelf.
func (s *Shelf) Fetch(_ context.Context, keys []engine.Key) map[engine.Key][]byte {
	found := map[engine.Key][]byte{}
	for _, item := range s.History() {
		if slices.Contains(keys, item.Key) {
			found[item.Key] = item.Data
		}
	}
	return found
}

// History returns all that it has been given, in order.
func (s *Shelf) History() []Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.history)
}
