// Package store keeps data that can be recomputed, such as verdict blocks, on a local disk.
//
// Each key has one file of checksummed items, appended in the background and never
// synced. Whatever is damaged, evicted or could not be written simply reads as absent.
package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/volume"
)

const (
	format = 1
	suffix = ".items"
	// linger gathers the items of one computation into one write.
	linger       = 250 * time.Millisecond
	giveWayEvery = 2 * time.Second
)

// Key names a set of items.
type Key = [32]byte

// Store is safe for concurrent use.
type Store struct {
	dir    string
	budget int64
	log    *slog.Logger

	mu           sync.Mutex // guards the next four fields
	pending      map[Key][]byte
	replaced     map[Key]bool
	pendingBytes int
	closed       bool

	disk  sync.Mutex // guards the files and the fields below; taken before mu
	files map[string]file
	total int64
}

type file struct {
	size int64
	used time.Time
}

// Open creates or reopens a store that will hold at most budget bytes.
func Open(dir string, budget int64, log *slog.Logger) (*Store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	s := &Store{dir: dir, budget: budget, log: log, files: map[string]file{}}
	s.takePending()
	for _, entry := range entries {
		_, version, ours := strings.Cut(entry.Name(), suffix)
		if !ours {
			continue
		}
		if n, _ := strconv.Atoi(version); n > format {
			return nil,
				fmt.Errorf("%s has format %d, but this release reads only format %d; upgrade, or delete the folder",
					dir, n, format)
		}
		if info, err := entry.Info(); err == nil {
			s.note(entry.Name(), info.Size(), info.ModTime())
		}
	}
	s.giveWay()
	return s, nil
}

// Put adds an item without waiting for the disk. It replaces an earlier one with the same index.
func (s *Store) Put(key Key, index int, data []byte) { s.add(key, index, data, false) }

// Replace is Put for a key's only item, which may be large and change often. The earlier one stays until it is written.
func (s *Store) Replace(key Key, index int, data []byte) { s.add(key, index, data, true) }

func (s *Store) add(key Key, index int, data []byte, only bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, maxPending := memo.Shared.Load() // A slow disk may tie up as much as the caches do.
	if s.closed || int64(s.pendingBytes) > maxPending {
		return
	}
	if len(s.pending) == 0 {
		time.AfterFunc(linger, s.flush)
	}
	if only {
		s.pendingBytes -= len(s.pending[key])
		s.pending[key], s.replaced[key] = nil, true
	}
	s.pending[key] = appendItem(s.pending[key], index, data)
	s.pendingBytes += len(data)
}

// Read returns a key's intact items by index, including those not yet written.
func (s *Store) Read(key Key) map[int][]byte {
	s.disk.Lock()
	defer s.disk.Unlock()
	items := map[int][]byte{}
	s.readFile(fileName(key), items)
	s.mu.Lock()
	pending := s.pending[key]
	s.mu.Unlock()
	readItems(pending, items)
	return items
}

// Remove drops all the items of a key.
func (s *Store) Remove(key Key) {
	s.disk.Lock()
	defer s.disk.Unlock()
	s.mu.Lock()
	delete(s.pending, key)
	s.mu.Unlock()
	s.removeFile(fileName(key))
}

// Clear drops all items.
func (s *Store) Clear() {
	s.disk.Lock()
	defer s.disk.Unlock()
	s.takePending()
	for name := range s.files {
		s.removeFile(name)
	}
}

// Size returns the bytes on disk.
func (s *Store) Size() int64 {
	s.disk.Lock()
	defer s.disk.Unlock()
	return s.total
}

// Close writes what is pending. Later items are dropped.
func (s *Store) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.flush()
}

func fileName(key Key) string { return hex.EncodeToString(key[:]) + suffix + strconv.Itoa(format) }

// readFile cuts off a damaged tail, so that what is appended next can be read.
func (s *Store) readFile(name string, items map[int][]byte) {
	path := filepath.Join(s.dir, name)
	data, err := os.ReadFile(path)
	if err != nil {
		s.warn("cannot read stored items", err)
		return
	}
	intact := readItems(data, items)
	if intact < len(data) {
		s.log.Warn("dropping damaged items; they will be recomputed", "file", path, "bytes", len(data)-intact)
		s.warn("cannot drop damaged items", os.Truncate(path, int64(intact)))
	}
	s.note(name, int64(intact), time.Now())
}

func (s *Store) takePending() (pending map[Key][]byte, replaced map[Key]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pending, replaced = s.pending, s.replaced
	s.pending, s.replaced = map[Key][]byte{}, map[Key]bool{}
	s.pendingBytes = 0
	return pending, replaced
}

func (s *Store) flush() {
	s.disk.Lock()
	defer s.disk.Unlock()
	pending, replaced := s.takePending()
	room := s.room()
	for key, data := range pending {
		if replaced[key] {
			s.removeFile(fileName(key))
		}
		if s.total+int64(len(data)) > room {
			s.evictTo(room - int64(len(data)))
		}
		if int64(len(data)) <= room {
			s.warn("cannot store items; they will be recomputed", s.appendFile(fileName(key), data))
		}
	}
	s.evictTo(s.budget)
}

// room is half of the space that the store could have. The rest is for the journal, or whatever shares its volume.
func (s *Store) room() int64 {
	free, err := volume.Free(s.dir)
	if err != nil {
		return s.budget
	}
	return (s.total + free) / 2
}

// giveWay keeps the store within its budget and its room until it is closed, also while it is idle.
func (s *Store) giveWay() {
	s.disk.Lock()
	defer s.disk.Unlock()
	s.mu.Lock()
	closed := s.closed
	s.mu.Unlock()
	if !closed {
		s.evictTo(min(s.budget, s.room()))
		time.AfterFunc(giveWayEvery, s.giveWay)
	}
}

func (s *Store) appendFile(name string, data []byte) error {
	f, err := os.OpenFile(filepath.Join(s.dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	written, err := f.Write(data)
	s.note(name, s.files[name].size+int64(written), time.Now())
	return errors.Join(err, f.Close())
}

func (s *Store) note(name string, size int64, used time.Time) {
	s.total += size - s.files[name].size
	s.files[name] = file{size, used}
}

// evictTo removes the files that were used longest ago until the rest take so many bytes at most.
func (s *Store) evictTo(most int64) {
	if s.total <= most {
		return
	}
	names := slices.SortedFunc(maps.Keys(s.files), func(a, b string) int {
		return cmp.Or(s.files[a].used.Compare(s.files[b].used), cmp.Compare(a, b))
	})
	for _, name := range names {
		if s.total <= most {
			return
		}
		s.removeFile(name)
	}
}

func (s *Store) removeFile(name string) {
	s.warn("cannot remove stored items", os.Remove(filepath.Join(s.dir, name)))
	s.total -= s.files[name].size
	delete(s.files, name)
}

func (s *Store) warn(message string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn(message, "error", err)
	}
}
