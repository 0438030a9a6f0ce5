package volume

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeBlocksAreCountedInFragments(t *testing.T) {
	if got := available(&unix.Statfs_t{Bavail: 10, Bsize: 1 << 20, Frsize: 512}); got != 5120 {
		t.Errorf("it finds %v bytes", got)
	}
}
