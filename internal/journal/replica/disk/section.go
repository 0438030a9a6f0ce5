package disk

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A Section is the records under one prefix of a disk, together with changes that are not yet written.
// It is safe for concurrent use.
//
// A read that fails looks as if nothing was found, and Err reports it from then on.
// So ask Err before you act on what you have read.
type Section struct {
	disk   Disk
	prefix string

	mu      sync.Mutex
	unsaved map[string][]byte // nil for a record that is deleted
	err     error
}

// NewSection returns a section whose keys leave the prefix out.
func NewSection(d Disk, prefix string) *Section {
	return &Section{disk: d, prefix: prefix, unsaved: map[string][]byte{}}
}

// Get returns the value under key, or nil if there is none. The caller must not change it.
func (s *Section) Get(key string) []byte {
	s.mu.Lock()
	value, changed := s.unsaved[key]
	s.mu.Unlock()
	if changed {
		return value
	}
	value, err := Get(s.disk, s.prefix+key)
	s.Fail(err)
	return value
}

// Keys lists, in order, the keys that start with prefix.
func (s *Section) Keys(prefix string) (keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saved, err := s.disk.Keys(s.prefix + prefix)
	s.err = cmp.Or(s.err, err)
	for _, key := range saved {
		if _, changed := s.unsaved[key[len(s.prefix):]]; !changed {
			keys = append(keys, key[len(s.prefix):])
		}
	}
	for key, value := range s.unsaved {
		if value != nil && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// Put changes a record in memory. A nil value deletes it. The value must not be modified afterwards.
func (s *Section) Put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved[key] = value
}

// Changes returns the records that are not yet written, and what to call once they are. Puts may go on meanwhile.
func (s *Section) Changes() (batch []Record, written func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := maps.Clone(s.unsaved)
	for _, key := range slices.Sorted(maps.Keys(taken)) {
		batch = append(batch, Record{s.prefix + key, taken[key]})
	}
	return batch, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.DeleteFunc(s.unsaved, func(key string, now []byte) bool {
			value, ok := taken[key]
			return ok && bytes.Equal(value, now) && (value == nil) == (now == nil)
		})
	}
}

// Save writes the changes. If the disk refuses them, they stay in memory. After a failed read it writes nothing.
func (s *Section) Save() error {
	batch, written := s.Changes()
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.disk.Write(batch); err != nil {
		return err
	}
	written()
	return nil
}

// Fail notes that a record could not be read, unless err is nil.
func (s *Section) Fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
}

// Err returns the first failure of a read.
func (s *Section) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}
