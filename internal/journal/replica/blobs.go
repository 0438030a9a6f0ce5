package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// blobs holds the committed blobs. Any goroutine may read it.
//
// A blob's log entry keeps it safe until the next checkpoint moves it to a record of its own. It must not
// show before it is committed: a client that finds it here would skip an upload that a majority never got.
type blobs struct {
	disk disk.Disk
	now  func() time.Time

	mu    sync.Mutex
	fresh map[[32]byte][]byte // applied since the checkpoint; nil for one that was dropped
	// doubted has a bit for each peer that is known to hold the blob too. See mend.go.
	doubted map[[32]byte]uint64
	// arrived is when the log last brought each blob. The others were here at found.
	arrived map[[32]byte]time.Time
	found   time.Time
	watches []*dropWatch
}

func newBlobs(d disk.Disk, now func() time.Time) *blobs {
	return &blobs{disk: d, now: now, fresh: map[[32]byte][]byte{}, arrived: map[[32]byte]time.Time{}, found: now()}
}

func hashIn(key string) [32]byte { return [32]byte([]byte(key[len(blobPrefix):])) }

func (b *blobs) add(blob []byte) {
	hash := sha256.Sum256(blob)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fresh[hash], b.arrived[hash] = blob, b.now()
	delete(b.doubted, hash)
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
		b.forget(hash)
	}
	return result, freed
}

func (b *blobs) drop(hash [32]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(hash)
}

func (b *blobs) forget(hash [32]byte) {
	b.fresh[hash] = nil
	for _, watch := range b.watches {
		watch.dropped[hash] = true
	}
	delete(b.doubted, hash)
	delete(b.arrived, hash)
}

func (b *blobs) unsaved() (records []disk.Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, hash := range sortedHashes(b.fresh) {
		records = append(records, disk.Record{Key: blobKey(hash), Value: b.fresh[hash]})
	}
	return records
}

// saved follows the writing of what unsaved gave. A blob may have come or gone since.
func (b *blobs) saved(records []disk.Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range records {
		if hash := hashIn(r.Key); (b.fresh[hash] == nil) == (r.Value == nil) {
			delete(b.fresh, hash)
		}
	}
}

// replaced follows the installation of a checkpoint, which has brought its own blobs.
func (b *blobs) replaced() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.fresh)
	clear(b.arrived)
	b.found = b.now()
}

func (b *blobs) get(hash [32]byte) ([]byte, error) {
	b.mu.Lock()
	blob, ok := b.fresh[hash]
	b.mu.Unlock()
	var err error
	blob = slices.Clone(blob)
	if !ok {
		blob, err = disk.Get(b.disk, blobKey(hash))
	}
	if err == nil && blob == nil {
		return nil, ErrNoBlob
	}
	return blob, err
}

func (b *blobs) cloneFresh() map[[32]byte][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.fresh)
}

// list returns the hashes of all blobs, without reading the large ones.
func (b *blobs) list() (map[[32]byte]bool, error) {
	fresh, held := b.cloneFresh(), map[[32]byte]bool{}
	keys, err := b.disk.Keys(blobPrefix)
	for _, key := range keys {
		held[hashIn(key)] = true
	}
	for hash, blob := range fresh {
		held[hash] = blob != nil
	}
	maps.DeleteFunc(held, func(_ [32]byte, here bool) bool { return !here })
	return held, err
}

func (b *blobs) find(match func([]byte) bool) (hashes [][32]byte, err error) {
	fresh := b.cloneFresh()
	for hash, blob := range fresh {
		if blob != nil && match(blob) {
			hashes = append(hashes, hash)
		}
	}
	err = b.disk.Scan(blobPrefix, func(key string, blob []byte) bool {
		if !strings.HasPrefix(key, blobPrefix) {
			return false
		}
		if _, newer := fresh[hashIn(key)]; !newer && match(blob) {
			hashes = append(hashes, hashIn(key))
		}
		return true
	})
	return hashes, err
}

// survey returns the blobs that a machine needs, and those of them that are not here.
// Commands may be applied meanwhile, and a blob that one of them drops does not count as missing.
func (b *blobs) survey(needs Needs) (needed map[[32]byte]bool, missing [][32]byte, err error) {
	watch := &dropWatch{dropped: map[[32]byte]bool{}}
	b.mu.Lock()
	b.watches = append(b.watches, watch)
	b.mu.Unlock()
	needed, missing, err = b.look(needs)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watches = slices.DeleteFunc(b.watches, func(w *dropWatch) bool { return w == watch })
	return needed, slices.DeleteFunc(missing, func(hash [32]byte) bool { return watch.dropped[hash] }), err
}

// A dropWatch collects the blobs that are dropped during a survey.
type dropWatch struct{ dropped map[[32]byte]bool }

// look counts a blob as missing if needs could not read it, even if it has come since: those that it names are unknown.
func (b *blobs) look(needs Needs) (needed map[[32]byte]bool, missing [][32]byte, err error) {
	var unread [][32]byte
	hashes, err := needs(func(hash [32]byte) ([]byte, error) {
		blob, err := b.get(hash)
		if err != nil {
			unread = append(unread, hash)
		}
		return blob, err
	})
	held, listErr := b.list()
	for _, hash := range unread {
		delete(held, hash)
	}
	needed = map[[32]byte]bool{}
	for _, hash := range hashes {
		if !needed[hash] && !held[hash] {
			missing = append(missing, hash)
		}
		needed[hash] = true
	}
	return needed, missing, errors.Join(err, listErr)
}

func (b *blobs) doubtAll() error {
	held, err := b.list()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.doubted = map[[32]byte]uint64{}
	for hash := range held {
		b.doubted[hash] = 0
	}
	return err
}

func (b *blobs) inDoubt(hash [32]byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, doubted := b.doubted[hash]
	return doubted
}

// unconfirmed lists the doubted blobs that a peer has not said it holds.
func (b *blobs) unconfirmed(peer int) [][32]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(sortedHashes(b.doubted), func(hash [32]byte) bool { return b.doubted[hash]>>peer&1 != 0 })
}

// confirm notes that one of so many peers holds some blobs. Once all do, the needed ones are beyond doubt.
func (b *blobs) confirm(hashes [][32]byte, peer int, peers int, needed map[[32]byte]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, hash := range hashes {
		if holders, doubted := b.doubted[hash]; doubted {
			b.doubted[hash] = holders | 1<<peer
		}
		if bits.OnesCount64(b.doubted[hash]) == peers && needed[hash] {
			delete(b.doubted, hash)
		}
	}
}

// unconfirm forgets which peers hold the doubted blobs that are not needed.
func (b *blobs) unconfirm(needed map[[32]byte]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for hash := range b.doubted {
		if !needed[hash] {
			b.doubted[hash] = 0
		}
	}
}

// Blob returns the committed blob with the given SHA-256 hash, or ErrNoBlob. Any goroutine may call it.
func (c *Core) Blob(hash [32]byte) ([]byte, error) { return c.store.blobs.get(hash) }

// Blobs lists the hashes of the committed blobs, in order. Any goroutine may call it.
func (c *Core) Blobs() ([][32]byte, error) {
	held, err := c.store.blobs.list()
	return sortedHashes(held), err
}

// FindBlobs returns the hashes of this replica's blobs that match. Match must not keep what it is given.
func (n *Node) FindBlobs(match func(blob []byte) bool) ([][32]byte, error) {
	hashes, err := n.core.store.blobs.find(match)
	if err != nil {
		return nil, n.unreadable(err)
	}
	return hashes, nil
}

// Arrival is the latest time at which a blob can have been put through a peer, or before a restart.
// But see Config.Brief.
func (n *Node) Arrival(hash [32]byte) time.Time {
	b := n.core.store.blobs
	b.mu.Lock()
	defer b.mu.Unlock()
	if n.brief && n.core.alone() {
		return time.Time{}
	} else if at, ok := b.arrived[hash]; ok {
		return at
	}
	return b.found
}

// Vouch returns once a majority holds each of the blobs that this replica holds. The others it returns.
func (n *Node) Vouch(ctx context.Context, hashes [][32]byte) (missing [][32]byte, err error) {
	var doubted [][]byte
	for _, hash := range hashes {
		inDoubt := n.core.store.blobs.inDoubt(hash) // It is asked first, since dropping a blob ends the doubt too.
		switch blob, err := n.Blob(hash); {
		case errors.Is(err, ErrNoBlob):
			missing = append(missing, hash)
		case err != nil:
			return nil, err
		case inDoubt:
			doubted = append(doubted, blob)
		}
	}
	if len(doubted) == 0 {
		return missing, nil
	}
	return missing, n.PutBlobs(ctx, doubted)
}
