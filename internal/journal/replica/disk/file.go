package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/atomicfile"
)

const (
	checksumSize = 8
	// A larger value gets a bucket of its own. bbolt keeps up to four values in a leaf
	// however large they are, and would rewrite them all whenever one of them changes.
	largeValue = 2 << 10
	// mapHeadroom is mapped beyond twice the file. To map more, bbolt waits for every reader and holds up new ones.
	mapHeadroom = 1 << 30
	// A file that has to grow does so by half its size, within these bounds.
	leastGrowth, mostGrowth = 16 << 10, 16 << 20
)

var (
	recordsBucket = []byte("records")
	largeKey      = []byte("value")
)

// File is a Disk in one bbolt file.
//
// bbolt does not notice damage to its data pages. So each value starts with a checksum of itself and
// its key, and the bucket's sequence number holds the XOR of all checksums, which shows a missing record.
type File struct {
	// OnDamage, unless nil, hears of damage that any reader finds. After that, other calls may never return.
	OnDamage func(error)

	path string // no link, since Shrink renames a file to it
	// Shrink holds shrinking throughout, and the other two while it replaces db.
	// A write holds writing, and a reader holds replacing until its transaction has begun.
	shrinking, writing sync.Mutex
	replacing          sync.RWMutex
	db                 *bbolt.DB
	// missed gathers what is written while Shrink copies. It is nil at other times.
	missed []Record
	// keys are those that should be in the file, so that a lost record is not taken for one that never was.
	keys keySet
	// newest is the last transaction that was committed. bbolt falls back to the one before if its header is damaged.
	newest atomic.Int64
	// end is where its pages end, and owed the sum of owedFor over its records.
	end, owed atomic.Int64
}

// Create makes a new file, which appears under its name only once fill has succeeded.
// It returns an error that matches fs.ErrExist if the name is taken.
func Create(path string, fill func(Disk) error) error {
	// The folders above its own may have to let another user through, to whom a service manager hands that one.
	if err := atomicfile.MakeFolder(filepath.Dir(filepath.Dir(path)), 0o755); err != nil {
		return err
	}
	return atomicfile.Create(path, func(draft *os.File) error {
		db, err := openBolt(draft.Name(), false)
		if err != nil {
			return err
		}
		return errors.Join(fill(&File{path: draft.Name(), db: db}), db.Close())
	})
}

// Open checks a whole file, and locks it for this process.
func Open(path string) (*File, error) {
	f := &File{path: atomicfile.Target(path)}
	err := guard(func() (err error) {
		if err := verify(path, f); err != nil {
			return err
		}
		f.db, err = openBolt(path, false)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Copy checks a file that no process has open, and copies it to a new one.
func Copy(from, to string) error {
	return guard(func() error {
		if err := verifyLength(from); err != nil {
			return err
		}
		db, err := openBolt(from, true) // It keeps writers out.
		if err != nil {
			return err
		}
		defer func() { _ = db.Close() }()
		if err := cmp.Or(verify(from, new(File)), os.MkdirAll(filepath.Dir(to), 0o700)); err != nil {
			return err
		}
		return db.View(func(tx *bbolt.Tx) error { return tx.CopyFile(to, 0o600) })
	})
}

func openBolt(path string, readOnly bool) (*bbolt.DB, error) {
	options := &bbolt.Options{
		Timeout:        time.Millisecond,
		ReadOnly:       readOnly,
		NoFreelistSync: true, // A stored list of free pages would have no checksum.
		FreelistType:   bbolt.FreelistMapType,
		PageSize:       pageSize,
		Logger:         newTripwire(),
	}
	if !readOnly && !hasFewAddresses() {
		options.InitialMmapSize = mapHeadroom
		if info, err := os.Stat(path); err == nil {
			options.InitialMmapSize += 2 * int(info.Size())
		}
	}
	db, err := bbolt.Open(path, 0o600, options)
	if errors.Is(err, unix.ENOMEM) {
		options.InitialMmapSize = 0
		db, err = bbolt.Open(path, 0o600, options)
	}
	_, fromSystem := errors.AsType[*fs.PathError](err)
	switch {
	case err == nil:
		db.AllocSize = leastGrowth
		return db, nil
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, ErrLocked
	case outOfSpace(err):
		return nil, ErrFull
	case readOnly && !fromSystem:
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	default:
		return nil, err
	}
}

// hasFewAddresses reports whether the process has a limit on them. The memory budget then counts on all that are left.
func hasFewAddresses() bool {
	var limit unix.Rlimit
	return unix.Getrlimit(unix.RLIMIT_AS, &limit) == nil && limit.Cur != unix.RLIM_INFINITY
}

// Close releases the file.
func (f *File) Close() error { return f.db.Close() }

// Write implements Disk.
func (f *File) Write(batch []Record) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	var id int
	var owed int64
	err := guard(func() error {
		// Not Update: after a panic, that walks the damaged tree in a goroutine beyond the guard's reach.
		tx, err := f.db.Begin(true)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }() // After a commit it does nothing.
		id = tx.ID()
		if int64(id) <= f.newest.Load() {
			return errForgetful
		}
		if tx.Bucket(recordsBucket) == nil && !f.keys.empty() {
			return errNoRecords
		}
		owed, err = store(tx, batch, f.needsPieces(batch))
		if err != nil {
			return err
		}
		f.db.AllocSize = min(max(int(tx.Size()/2), leastGrowth), mostGrowth)
		return f.commit(tx)
	})
	if outOfSpace(err) && !f.holds(id) {
		return ErrFull
	}
	if err != nil {
		return err
	}
	f.newest.Store(int64(id))
	f.keys.follow(batch)
	f.owed.Add(owed)
	f.noteEnd()
	if f.missed != nil {
		f.missed = append(f.missed, batch...)
	}
	return nil
}

// noteEnd follows a change of the file's pages.
func (f *File) noteEnd() {
	_ = f.read(func(tx *bbolt.Tx) error { // A file that cannot be read fails at its next use.
		f.end.Store(tx.Size())
		return nil
	})
	f.hold()
}

var (
	errForgetful = fmt.Errorf("%w: its last write is gone", ErrDamaged)
	errNoRecords = fmt.Errorf("%w: it has no records", ErrDamaged)
)

// holds reports whether a transaction may have reached the file although its commit failed.
func (f *File) holds(id int) bool {
	newest := id
	err := f.db.View(func(tx *bbolt.Tx) error {
		newest = tx.ID()
		return nil
	})
	return err != nil || newest >= id
}

// outOfSpace goes by the error's text, which is all that bbolt keeps of a failure to grow the file.
func outOfSpace(err error) bool {
	return err != nil &&
		slices.ContainsFunc([]unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EFBIG}, func(cause unix.Errno) bool {
			return strings.HasSuffix(err.Error(), cause.Error())
		})
}

// store returns how much more the file then owes.
func store(tx *bbolt.Tx, batch []Record, inPieces bool) (owed int64, _ error) {
	bucket, err := tx.CreateBucketIfNotExists(recordsBucket)
	if err != nil {
		return 0, err
	}
	total := bucket.Sequence()
	for _, r := range batch {
		key := []byte(r.Key)
		removed, size, err := remove(bucket, key)
		if err != nil {
			return 0, err
		}
		total, owed = total^removed, owed-owedFor(r.Key, size)
		if r.Value == nil {
			continue
		}
		sum := checksum(key, r.Value)
		total, owed = total^sum, owed+owedFor(r.Key, checksumSize+len(r.Value))
		stored := append(binary.BigEndian.AppendUint64(nil, sum), r.Value...)
		if err := insert(bucket, key, stored, inPieces && len(r.Value) > onePage); err != nil {
			return 0, err
		}
	}
	return owed, bucket.SetSequence(total)
}

func insert(bucket *bbolt.Bucket, key, stored []byte, inPieces bool) error {
	if len(stored) <= largeValue {
		return bucket.Put(key, stored)
	}
	own, err := bucket.CreateBucket(key)
	if err != nil {
		return err
	}
	if inPieces {
		return putPieces(own, stored)
	}
	return own.Put(largeKey, stored)
}

// remove deletes a record and returns its checksum and its stored size, which are 0 if there was none.
func remove(bucket *bbolt.Bucket, key []byte) (sum uint64, size int, _ error) {
	stored := lookUp(bucket, key)
	switch {
	case stored == nil:
		return 0, 0, nil
	case len(stored) <= largeValue:
		return binary.BigEndian.Uint64(stored), len(stored), bucket.Delete(key)
	default:
		return binary.BigEndian.Uint64(stored), len(stored), bucket.DeleteBucket(key)
	}
}

func lookUp(bucket *bbolt.Bucket, key []byte) []byte {
	own := bucket.Bucket(key)
	if own == nil {
		return bucket.Get(key)
	}
	if whole := own.Get(largeKey); whole != nil {
		return whole
	}
	return joinPieces(own)
}

func checksum(key, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(key)) }

// read returns the value and the checksum of a record that must exist.
func read(bucket *bbolt.Bucket, key []byte) ([]byte, uint64, error) {
	if stored := lookUp(bucket, key); len(stored) >= checksumSize {
		sum, value := binary.BigEndian.Uint64(stored), stored[checksumSize:]
		if sum == checksum(key, value) {
			return value, sum, nil
		}
	}
	return nil, 0, fmt.Errorf("%w: a record does not match its checksum", ErrDamaged)
}

// Scan implements Disk.
func (f *File) Scan(from string, visit func(key string, value []byte) bool) error {
	return f.view(from, func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, _ := cursor.Seek([]byte(from)); key != nil; key, _ = cursor.Next() {
			value, _, err := read(bucket, key)
			if err != nil || !visit(string(key), value) {
				return err
			}
		}
		return nil
	})
}

// Keys implements Disk.
func (f *File) Keys(prefix string) (keys []string, err error) {
	err = f.view(prefix, func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, small := cursor.Seek([]byte(prefix)); key != nil; key, small = cursor.Next() {
			if small != nil {
				if _, _, err := read(bucket, key); err != nil {
					return err
				}
			}
			if !bytes.HasPrefix(key, []byte(prefix)) {
				break
			}
			keys = append(keys, string(key))
		}
		return nil
	})
	return keys, err
}

// view lets look read the records from a key on. If that key is missing, it first checks the
// record before the gap, because damage to a key could otherwise pass for its absence.
func (f *File) view(from string, look func(*bbolt.Bucket) error) error {
	expected, isNew := f.keys.has(from), f.keys.empty()
	return f.read(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(recordsBucket)
		if bucket == nil && isNew {
			return nil
		} else if bucket == nil {
			return errNoRecords
		}
		if key := beforeGap(bucket.Cursor(), []byte(from)); key != nil {
			if _, _, err := read(bucket, key); err != nil {
				return err
			}
		}
		// It may just have been deleted. Only the whole file can tell.
		if found, _ := bucket.Cursor().Seek([]byte(from)); expected && string(found) != from {
			if err := verifyRecords(tx, nil); err != nil {
				return err
			}
		}
		return look(bucket)
	})
}

// read lets look see the file as the last write left it.
func (f *File) read(look func(*bbolt.Tx) error) error {
	err := guard(func() error {
		tx, newest, err := f.begin()
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }() // It has changed nothing.
		if int64(tx.ID()) < newest {
			return errForgetful
		}
		return look(tx)
	})
	if f.OnDamage != nil && errors.Is(err, ErrDamaged) {
		f.OnDamage(err)
	}
	return err
}

// begin returns a transaction for reading, and the last one that it must show.
func (f *File) begin() (tx *bbolt.Tx, newest int64, err error) {
	f.replacing.RLock()
	defer f.replacing.RUnlock()
	newest = f.newest.Load()
	tx, err = f.db.Begin(false)
	return tx, newest, err
}

// beforeGap returns the key that comes before a missing one, or nil.
func beforeGap(cursor *bbolt.Cursor, wanted []byte) (key []byte) {
	switch found, _ := cursor.Seek(wanted); {
	case found == nil:
		key, _ = cursor.Last()
	case !bytes.Equal(found, wanted):
		key, _ = cursor.Prev()
	}
	return key
}
