//go:build !linux

package volume

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func available(space *unix.Statfs_t) float64 { return float64(space.Bavail) * float64(space.Bsize) }

// Hold works only on Linux.
func Hold(*os.File, int64, int64) error { return errors.ErrUnsupported }
