// Package volume tells how much space a file system has, and sets some aside.
package volume

import (
	"math"

	"golang.org/x/sys/unix"
)

// Free returns the bytes that are left on the file system of a path.
func Free(path string) (int64, error) {
	var space unix.Statfs_t
	err := unix.Statfs(path, &space)
	return int64(min(available(&space), math.MaxInt64/4)), err
}
