package disk

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// copyBytes bounds the memory that copying a file takes.
const copyBytes = 32 << 20

// Shrink implements Disk. bbolt reuses free pages but never gives them back, so once
// they are a quarter of the file, the records are copied into a new one that takes its place.
func (f *File) Shrink() error {
	f.shrinking.Lock()
	defer f.shrinking.Unlock()
	draft := f.path + ".shrunk"
	_ = os.Remove(draft) // A crash may have left one.
	info, err := os.Stat(f.path)
	free := f.freeBytes()
	if err != nil || 4*int64(free) < info.Size() {
		return err
	}
	if Room(f.path, int(info.Size())-free) != nil { // The copy would take the room of other writes.
		return nil
	}
	defer func() { _ = os.Remove(draft) }()
	smaller, err := openBolt(draft, false)
	if err != nil {
		return nil // The old file is as good as before, and its free pages will be reused.
	}
	f.writing.Lock()
	f.missed = []Record{}
	f.writing.Unlock()
	copied := f.read(func(tx *bbolt.Tx) error { return copyRecords(smaller, tx) })
	unused, err := f.changeOver(smaller, copied == nil)
	return errors.Join(err, unused.Close()) // That waits for its readers.
}

// copyRecords is not bbolt.Compact, which commits its last values after their pages have been released to writers.
func copyRecords(to *bbolt.DB, from *bbolt.Tx) error {
	var batch []Record
	size := 0
	err := verifyRecords(from, func(key, value []byte) error {
		batch, size = append(batch, Record{string(key), value}), size+len(key)+len(value)
		if size < copyBytes {
			return nil
		}
		err := pack(to, batch)
		batch, size = nil, 0
		return err
	})
	if err != nil {
		return err
	}
	return pack(to, batch)
}

// pack writes to a copy, and fills its pages.
func pack(db *bbolt.DB, batch []Record) error {
	return db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(recordsBucket)
		if err != nil {
			return err
		}
		bucket.FillPercent = 1
		_, err = store(tx, batch, false)
		return err
	})
}

// changeOver brings a copy up to date and puts it in the file's place, if it can. It returns the one that is left over.
// The copy may have some of the missed records already, which does no harm since they are written in order.
func (f *File) changeOver(smaller *bbolt.DB, whole bool) (unused *bbolt.DB, err error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	missed := f.missed
	f.missed = nil
	if !whole || len(missed) > 0 && pack(smaller, missed) != nil || os.Rename(smaller.Path(), f.path) != nil {
		return smaller, nil
	}
	f.replacing.Lock()
	unused, f.db = f.db, smaller
	f.newest.Store(0) // The new file counts its transactions anew.
	f.replacing.Unlock()
	f.noteEnd()
	return unused, atomicfile.SyncFolder(filepath.Dir(f.path))
}
