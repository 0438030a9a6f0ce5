package disk

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/volume"
)

// Room.
//
// bbolt frees a page only by writing a copy of it, so a file without space can delete nothing. A file therefore owes
// the space for a second copy of all that may change: the log, the state and the tree's own pages. That pays for any
// checkpoint. The file holds this and a reserve past its end, where no other writer can take them.

// SealedPrefix begins the keys whose values never change, and so need no second copy.
const SealedPrefix = "4/"

const (
	// Reserve lets elections and deletions go on when other writes are refused.
	Reserve = 1 << 20
	// amplification covers a write, the copy that it then owes, and the tree's own pages.
	amplification = 3
)

// owedFor is the most that a second copy of a stored value takes. A leaf may be half empty.
func owedFor(key string, stored int) int64 {
	inLeaf := func(bytes int) int64 { return 2 * int64(elementSize+len(key)+bytes) }
	switch {
	case stored == 0:
		return 0
	case stored <= largeValue:
		return inLeaf(stored)
	case strings.HasPrefix(key, SealedPrefix):
		return inLeaf(bucketHeaderSize)
	}
	return inLeaf(bucketHeaderSize) + int64(stored+pageSize)
}

// Room implements Disk. The file's own free pages count, since bbolt uses those first.
func (f *File) Room() int {
	spare := f.roomToGrow() + int64(f.freeBytes()) - f.owed.Load()
	return int(max(spare/amplification, 0))
}

// roomToGrow may be negative. Beside the file's own reserve, it leaves one to the volume's other files.
func (f *File) roomToGrow() int64 {
	free, _ := volume.Free(f.path) // A volume that cannot be asked has none.
	return free + f.held() - 2*Reserve
}

// held is the space that the file has beyond its last page.
func (f *File) held() int64 {
	var info unix.Stat_t
	_ = unix.Stat(f.path, &info) // Then it has none.
	return max(info.Blocks*512-f.end.Load(), 0)
}

// hold follows a write. Where it fails, the space is only counted.
func (f *File) hold() {
	wanted, held := Reserve+max(f.owed.Load()-int64(f.freeBytes()), 0), f.held()
	if held >= wanted {
		return
	}
	free, _ := volume.Free(f.path)
	if file, err := os.OpenFile(f.path, os.O_WRONLY, 0); err == nil {
		_, _ = volume.Hold(file, f.end.Load(), min(wanted+wanted/8, held+free)), file.Close()
	}
}

func (f *File) freeBytes() int {
	f.replacing.RLock()
	defer f.replacing.RUnlock()
	stats := f.db.Stats()
	return (stats.FreePageN + stats.PendingPageN) * pageSize
}

// Room returns ErrFull unless the file system of a path could take so many bytes, and another file's reserve.
func Room(path string, size int) error {
	free, err := volume.Free(path)
	if err == nil && free < int64(Reserve+size) {
		return ErrFull
	}
	return err
}
