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
	info, err := os.Stat(f.path)
	if err != nil || 4*int64(f.freeBytes()) < info.Size() {
		return err
	}
	draft := f.path + ".shrunk"
	_ = os.Remove(draft) // A crash may have left one.
	smaller, err := openBolt(draft, false)
	if err == nil {
		err = guard(func() error { return bbolt.Compact(smaller, f.db, copyBytes) })
		if err == nil {
			err = os.Rename(draft, f.path)
		}
		if err != nil {
			_ = smaller.Close() // It is about to be removed.
		}
	}
	if err != nil {
		_ = os.Remove(draft) // The old file is as good as before, and its free pages will be reused.
		return nil
	}
	f.replacing.Lock()
	defer f.replacing.Unlock()
	old := f.db
	f.db = smaller
	f.newest.Store(0) // The new file counts its transactions anew.
	return errors.Join(atomicfile.SyncFolder(filepath.Dir(f.path)), old.Close())
}
