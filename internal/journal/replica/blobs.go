package replica

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// blobs holds the committed blobs. Any goroutine may read it.
//
// A blob's log entry keeps it safe until the next checkpoint moves it to a record of its own. It must not
// show before it is committed: a client that finds it here would skip an upload that a majority never got.
type blobs struct {
	disk disk.Disk

	mu    sync.Mutex
	fresh map[string][]byte // applied since the checkpoint; nil for one that was dropped
}

func (b *blobs) add(blob []byte) {
	key := blobKey(sha256.Sum256(blob))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fresh[key] = blob
}

// dropAfter applies a command and drops the blobs that it leaves unused.
// Whoever has seen the command's effect finds those blobs gone.
func (b *blobs) dropAfter(apply func() any) (result any, freed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	result = apply()
	var unused [][32]byte
	if f, ok := result.(Freeing); ok {
		unused, freed = f.Freed()
	}
	for _, hash := range unused {
		b.fresh[blobKey(hash)] = nil
	}
	return result, freed
}

func (b *blobs) unsaved() (records []disk.Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(b.fresh)) {
		records = append(records, disk.Record{Key: key, Value: b.fresh[key]})
	}
	return records
}

func (b *blobs) saved() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.fresh)
}

func (b *blobs) get(hash [32]byte) ([]byte, error) {
	key := blobKey(hash)
	b.mu.Lock()
	blob, ok := b.fresh[key]
	b.mu.Unlock()
	var err error
	blob = slices.Clone(blob)
	if !ok {
		blob, err = disk.Get(b.disk, key)
	}
	if err == nil && blob == nil {
		return nil, ErrNoBlob
	}
	return blob, err
}

func (b *blobs) find(match func([]byte) bool) (hashes [][32]byte, err error) {
	b.mu.Lock()
	fresh := maps.Clone(b.fresh)
	b.mu.Unlock()
	visit := func(key string, blob []byte) {
		if blob != nil && match(blob) {
			hashes = append(hashes, [32]byte([]byte(key[len(blobPrefix):])))
		}
	}
	for key, blob := range fresh {
		visit(key, blob)
	}
	err = b.disk.Scan(blobPrefix, func(key string, blob []byte) bool {
		if !strings.HasPrefix(key, blobPrefix) {
			return false
		}
		if _, newer := fresh[key]; !newer {
			visit(key, blob)
		}
		return true
	})
	return hashes, err
}

// FindBlobs returns the hashes of this replica's blobs that match. Match must not keep what it is given.
func (n *Node) FindBlobs(match func(blob []byte) bool) ([][32]byte, error) {
	return n.core.store.blobs.find(match)
}

// Blob returns the committed blob with the given SHA-256 hash, or ErrNoBlob. Any goroutine may call it.
func (c *Core) Blob(hash [32]byte) ([]byte, error) { return c.store.blobs.get(hash) }
