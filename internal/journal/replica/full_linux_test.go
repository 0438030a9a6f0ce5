package replica_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// smallDisk mounts a small file system, and returns a function that leaves it without a free byte.
func smallDisk(t *testing.T) (dir string, fill func() (empty func())) {
	t.Helper()
	dir = t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=16m"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	ballast := filepath.Join(dir, "ballast")
	return dir, func() func() {
		if err := os.WriteFile(ballast, make([]byte, 16<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("filling the disk gave %v", err)
		}
		return func() { check(t, os.Remove(ballast)) }
	}
}

func TestAFullFileSystemRefusesWritesAndServesReads(t *testing.T) {
	dir, fill := smallDisk(t)
	c := newCluster(t, "full", 1)
	c.members[0].dir = dir
	c.start(0)
	c.propose(0, "before")
	empty := fill()
	if _, err := c.members[0].node().Propose(t.Context(), []byte("refused")); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a write gave %v", err)
	}
	c.stop(0)
	c.start(0)
	c.expect(0, []string{"before"})
	empty()
	c.propose(0, "after")
	c.expect(0, []string{"before", "after"})
}

func TestAReplicaResumesWhenItsFileSystemHasRoomAgain(t *testing.T) {
	dir, fill := smallDisk(t)
	c := newCluster(t, "full", 3)
	c.members[0].dir = dir
	for i := range 3 {
		c.start(i)
	}
	c.leader()
	empty := fill()
	node := c.members[0].node()
	for i := 0; i < 20 || node.Status().DiskError == ""; i++ { // more than the file's own free pages
		c.propose(1, fmt.Sprint(i, strings.Repeat(".", 50<<10)))
	}
	c.propose(2, "the others carry on")
	empty()
	c.propose(0, "and it is back")
	want := c.read(1)
	c.expect(0, want)
	c.stop(0)
	c.start(0)
	c.expect(0, want)
}

func TestADeletionMakesRoomInAFullJournal(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		dirs := make([]string, replicas) // They come first, so that they outlast the replicas.
		for i := range dirs {
			dirs[i], _ = smallDisk(t)
		}
		c := newCluster(t, "full", replicas)
		for i, dir := range dirs {
			c.members[i].dir = dir
			c.start(i)
		}
		c.propose(0, "first")
		node := c.members[0].node()
		blobs, saved := randomBlobs(200, 100<<10), 0
		for !errors.Is(node.PutBlobs(t.Context(), blobs[saved:saved+1]), disk.ErrFull) {
			saved++
		}
		for _, blob := range blobs[:saved/4] { // So few that no smaller copy of the file would fit beside it.
			hash := sha256.Sum256(blob)
			c.propose(0, "drop "+string(hash[:]))
		}
		c.retry(func() error { return node.PutBlobs(t.Context(), blobs[saved:saved+1]) })
	}
}
