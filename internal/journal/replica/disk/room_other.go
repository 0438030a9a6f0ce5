//go:build !linux

package disk

import "golang.org/x/sys/unix"

func available(space *unix.Statfs_t) float64 { return float64(space.Bavail) * float64(space.Bsize) }
