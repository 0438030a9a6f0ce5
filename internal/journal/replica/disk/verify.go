package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
)

// The layout of the two pages with which a bbolt file starts. Each begins with its own number.
const (
	pageSize   = 4096
	metaOffset = 16
	metaSize   = 56 // followed by its FNV-1a hash
)

// guard turns bbolt's reactions to a damaged file, a panic or a memory fault, into ErrDamaged.
func guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	return use()
}

// verifyLength must come before bbolt opens a file, since it takes an empty one for new and writes to it.
func verifyLength(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Size() < 2*pageSize {
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	}
	return nil
}

// verify reads the whole file without changing it, and notes in a File what it finds.
func verify(path string, found *File) error {
	if err := verifyLength(path); err != nil {
		return err
	}
	db, err := openBolt(path, true)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := verifyHeaders(file); err != nil {
		return err
	}
	if err := readInOrder(file); err != nil {
		return err
	}
	return db.View(func(tx *bbolt.Tx) error {
		if info, err := os.Stat(path); err != nil || info.Size() < tx.Size() {
			return errors.Join(err, fmt.Errorf("%w: it is cut short", ErrDamaged))
		}
		if err := verifyTree(file, uint64(tx.Cursor().Bucket().Root()), tx.Size()); err != nil {
			return err
		}
		found.end.Store(tx.Size())
		return verifyRecords(tx, func(key, value []byte) error {
			found.keys.add(key)
			found.owed.Add(owedFor(string(key), checksumSize+len(value)))
			return nil
		})
	})
}

// readInOrder brings the rest of a file into the system's cache. The checks go by the order of the keys, and would
// wait for the disk once for each page.
func readInOrder(file *os.File) error {
	for buffer := make([]byte, 256<<10); ; {
		if _, err := file.Read(buffer); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// verifyHeaders demands that both headers are whole. If the newer one is damaged,
// bbolt falls back to the older without a word, and so forgets the last write.
func verifyHeaders(file io.Reader) error {
	for number := range uint64(2) {
		page := make([]byte, pageSize)
		if _, err := io.ReadFull(file, page); err != nil {
			return err
		}
		meta, hash := page[metaOffset:], fnv.New64a()
		_, _ = hash.Write(meta[:metaSize])
		if binary.NativeEndian.Uint64(page) != number || binary.NativeEndian.Uint64(meta[metaSize:]) != hash.Sum64() {
			return fmt.Errorf("%w: a header is misplaced or does not match its checksum", ErrDamaged)
		}
	}
	return nil
}

// Verify implements Disk.
func (f *File) Verify() error {
	return f.read(func(tx *bbolt.Tx) error { return verifyRecords(tx, nil) })
}

// verifyRecords shows each record to found, unless that is nil.
func verifyRecords(tx *bbolt.Tx, found func(key, value []byte) error) error {
	bucket := tx.Bucket(recordsBucket)
	if bucket == nil {
		return errNoRecords
	}
	total := bucket.Sequence()
	err := bucket.ForEach(func(key, _ []byte) error {
		value, sum, err := read(bucket, key)
		total ^= sum
		if err != nil || found == nil {
			return err
		}
		return found(key, value)
	})
	if err != nil {
		return err
	}
	if total != 0 {
		return fmt.Errorf("%w: records are missing", ErrDamaged)
	}
	return nil
}
