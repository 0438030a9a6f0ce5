package replica_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/base/volume"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// smallDisk mounts a small file system, and returns a function that leaves it without a free byte.
func smallDisk(t *testing.T) (dir string, fill func() (empty func())) { return diskOf(t, 16) }

func diskOf(t *testing.T, mebibytes int) (dir string, fill func() (empty func())) {
	t.Helper()
	dir = t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", mebibytes)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	ballast := filepath.Join(dir, "ballast")
	return dir, func() func() {
		if err := os.WriteFile(ballast, make([]byte, mebibytes<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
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

func TestAnEmptiedReplicaStartsOnAFullFileSystem(t *testing.T) {
	dir, fill := smallDisk(t)
	c := newCluster(t, "full", 3)
	c.members[0].dir = dir
	check(t, os.WriteFile(filepath.Join(dir, "other"), []byte{0}, 0o600)) // The ballast alone would just fit.
	empty := fill()
	node, err := replica.Start(c.config(0))
	if err == nil {
		check(t, node.Close())
	}
	known.Issue(t, err, disk.ErrFull)
	empty()
	c.start(0)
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

// The journal fills some of the disks, by uploads or by small runs, and other files take all that is left of those.
func TestFullDisksRefuseWritesAndNothingElse(t *testing.T) {
	testsize.Long(t)
	for _, c := range []struct{ replicas, small int }{{1, 1}, {3, 1}, {3, 2}, {3, 3}} {
		for _, mebibytes := range []int{5, 7, 12} {
			for load, blobSize := range map[string]int{"uploads": 100 << 10, "small runs": 1500} {
				t.Run(fmt.Sprintf("%d of %d with %d MiB and %s", c.small, c.replicas, mebibytes, load), func(t *testing.T) {
					t.Parallel()
					fillAndFree(t, c.replicas, c.small, mebibytes, blobSize)
				})
			}
		}
	}
}

func fillAndFree(t *testing.T, replicas, small, mebibytes, blobSize int) {
	dirs, fills := make([]string, small), make([]func() func(), small)
	for i := range dirs {
		dirs[i], fills[i] = diskOf(t, mebibytes)
	}
	c := newCluster(t, "full", replicas)
	for i := range replicas {
		if i < small {
			c.members[i].dir = dirs[i]
		}
		c.start(i)
	}
	last := replicas - 1
	for i := range replicas {
		c.read(i)
	}
	c.propose(last, "first")
	blobs, node := randomBlobs(mebibytes<<20/blobSize, blobSize), c.members[last].node()
	sent := 0
	for refusals := 0; sent < len(blobs) && refusals < 3; {
		upload := blobs[sent:min(sent+64, len(blobs))]
		missing := slices.DeleteFunc(slices.Clone(upload), func(blob []byte) bool { return node.HasBlob(sha256.Sum256(blob)) })
		if err := node.PutBlobs(t.Context(), missing); err == nil {
			sent, refusals = sent+len(upload), 0
		} else if errors.Is(err, disk.ErrFull) {
			refusals++
		}
	}
	if refused := sent < len(blobs); refused != (2*small > replicas) {
		t.Fatalf("%d of %d blobs were saved", sent, len(blobs))
	}
	var empties []func()
	for _, fill := range fills {
		empties = append(empties, fill())
	}

	// A full minority falls behind, and a client then turns to the others.
	anywhere := func(request func(*replica.Node) error) {
		c.retry(func() error {
			last = (last + 1) % replicas
			return request(c.members[last].node())
		})
	}
	anywhere(func(n *replica.Node) error { return n.Barrier(t.Context()) })
	anywhere(func(n *replica.Node) error { return n.Backup(t.Context(), io.Discard) })
	for some := range slices.Chunk(blobs[:min(sent+64, len(blobs))], len(blobs)/8) {
		drop := "drop "
		for _, blob := range some {
			hash := sha256.Sum256(blob)
			drop += string(hash[:])
		}
		anywhere(func(n *replica.Node) error {
			_, err := n.Propose(t.Context(), []byte(drop))
			return err
		})
	}
	for _, empty := range empties {
		empty()
	}
	for i, m := range c.members {
		c.retry(func() error { return m.node().PutBlobs(t.Context(), blobs[i:i+1]) })
	}
	for i := 0; t.Failed() && i < replicas; i++ {
		m := c.members[i]
		has := func(blob []byte) bool { return m.node().HasBlob(sha256.Sum256(blob)) }
		kept := len(blobs) - len(slices.DeleteFunc(slices.Clone(blobs), has))
		t.Logf("%+v holds %d blobs, with %d bytes free", m.node().Status(), kept, must.Have(volume.Free(m.dir)))
	}
}

// While a replica is down, the full one is needed, and uses up all that it has held back.
func TestReplicasRestartBesideAFullFileSystem(t *testing.T) {
	testsize.Long(t)
	for _, restarted := range [][]int{{1}, {2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(restarted), func(t *testing.T) {
			t.Parallel()
			dir, fill := diskOf(t, 5)
			c := newCluster(t, "full", 3)
			c.members[0].dir = dir
			for i := range 3 {
				c.start(i)
			}
			c.leader()
			for some := range slices.Chunk(randomBlobs(80, 100<<10), 8) {
				c.retry(func() error { return c.members[1].node().PutBlobs(t.Context(), some) })
			}
			fill()
			for _, i := range restarted {
				c.stop(i)
			}
			if other := c.members[3-restarted[len(restarted)-1]].node(); other != nil {
				_, _ = other.Propose(t.Context(), []byte("step")) // It waits in vain.
			}
			for _, i := range restarted {
				c.start(i)
			}
			c.propose(1, "step")
			c.expect(2, []string{"step"})
		})
	}
}
