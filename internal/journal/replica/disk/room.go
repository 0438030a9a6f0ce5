package disk

import "golang.org/x/sys/unix"

const (
	// reserve is the space that Room keeps free, so that elections and deletions go on when other writes are refused.
	reserve = 1 << 20
	// amplification covers a blob's second copy in the log, and the tree's own pages.
	amplification = 3
)

// Room implements Disk. The file's own free pages count, since bbolt uses those first.
func (f *File) Room(size int) error { return room(f.path, size, f.freeBytes()) }

func (f *File) freeBytes() int {
	f.replacing.RLock()
	defer f.replacing.RUnlock()
	stats := f.db.Stats()
	return (stats.FreePageN + stats.PendingPageN) * pageSize
}

// Room is Disk.Room for the file system that a path is on.
func Room(path string, size int) error { return room(path, size, 0) }

func room(path string, size, reusable int) error {
	var space unix.Statfs_t
	if err := unix.Statfs(path, &space); err != nil {
		return err
	}
	if available(&space)+float64(reusable) < float64(reserve+amplification*size) {
		return ErrFull
	}
	return nil
}
