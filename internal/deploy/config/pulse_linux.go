package config

import (
	"os"
	"syscall"
	"time"
)

// identify returns what no copy of a file can keep, or zeros.
func identify(file *os.File) (inode uint64, changed time.Time) {
	var stat syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &stat) != nil {
		return 0, time.Time{}
	}
	return stat.Ino, time.Unix(stat.Ctim.Unix())
}
