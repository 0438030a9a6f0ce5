package disk

import (
	"sync"

	"github.com/zeebo/xxh3"
)

// A keySet holds the hashes of keys. It is safe for concurrent use.
type keySet struct {
	mu     sync.Mutex
	hashes map[uint64]struct{}
}

func (s *keySet) add(key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	s.hashes[xxh3.Hash(key)] = struct{}{}
}

func (s *keySet) remove(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.hashes, xxh3.HashString(key))
}

func (s *keySet) has(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.hashes[xxh3.HashString(key)]
	return ok
}

func (s *keySet) empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.hashes) == 0
}

// follow makes the changes that a batch does.
func (s *keySet) follow(batch []Record) {
	for _, r := range batch {
		if r.Value == nil {
			s.remove(r.Key)
		} else {
			s.add([]byte(r.Key))
		}
	}
}
