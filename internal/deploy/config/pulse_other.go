//go:build !linux

package config

import (
	"os"
	"time"
)

// identify cannot tell a copy here, so no pulse counts.
func identify(*os.File) (inode uint64, changed time.Time) { return 0, time.Time{} }
