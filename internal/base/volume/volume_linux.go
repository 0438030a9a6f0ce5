package volume

import (
	"os"

	"golang.org/x/sys/unix"
)

// available counts in Frsize. Bsize is only the best size for a transfer, and may be far larger under FUSE.
func available(space *unix.Statfs_t) float64 { return float64(space.Bavail) * float64(space.Frsize) }

// Hold gives a file the space for some bytes, even past its end, so that nobody else can take it.
func Hold(file *os.File, from, bytes int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, from, bytes)
}
