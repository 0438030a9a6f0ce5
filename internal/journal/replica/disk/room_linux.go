package disk

import "golang.org/x/sys/unix"

// available counts in Frsize. Bsize is only the best size for a transfer, and may be far larger under FUSE.
func available(space *unix.Statfs_t) float64 { return float64(space.Bavail) * float64(space.Frsize) }
