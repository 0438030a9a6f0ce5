package replica_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

// dropping is the result of a list's command "drop HASHES".
type dropping string

func (d dropping) Freed() (blobs [][32]byte, freed bool) {
	for ; len(d) > 0; d = d[32:] {
		blobs = append(blobs, [32]byte([]byte(d)))
	}
	return blobs, true
}

func TestDroppedBlobsLeaveEveryDisk(t *testing.T) {
	c := startCluster(t, "drop", 3)
	blobs := randomBlobs(80, 100<<10)
	c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), blobs) })
	c.leader()
	c.stop(2) // It misses so much that it is sent a checkpoint.
	command := []byte("drop ")
	for _, blob := range blobs[1:] {
		sum := sha256.Sum256(blob)
		command = append(command, sum[:]...)
	}
	c.propose(0, string(command))
	for i := range 6 {
		c.propose(0, fmt.Sprint("drop ", strings.Repeat(fmt.Sprint(i), 32)))
	}
	c.start(2)
	for i, m := range c.members {
		c.read(i)
		c.propose(i, fmt.Sprint("after ", i))
		for k, blob := range blobs {
			if held := m.node().HasBlob(sha256.Sum256(blob)); held != (k == 0) {
				t.Fatalf("replica %d: holding blob %d is %t", i, k, held)
			}
		}
		c.retry(func() error { // The file is copied beside the writes.
			if size := must.Have(os.Stat(filepath.Join(m.dir, replica.FileName))).Size(); size > 1<<20 {
				return fault.Unavailablef("replica %d still takes %d bytes", i, size)
			}
			return nil
		})
	}
	if c.members[2].machine.restores() < 2 {
		t.Error("the replica that was away got no checkpoint")
	}
	want := c.read(0)
	c.stop(0)
	c.start(0)
	c.expect(0, want)
}

func TestNewerReplicaLeavesWritesToAnOlderOne(t *testing.T) {
	c := startCluster(t, "upgrade", 3)
	c.propose(0, "before")
	upgrade := func(i int) {
		c.leader()
		c.stop(i)
		cfg := c.config(i)
		cfg.Format, c.members[i].machine = 2, cfg.Machine.(*list)
		c.members[i].running.Store(must.Have(replica.Start(cfg)))
	}
	upgrade(0)
	upgrade(1)
	c.leader()
	_, err := c.members[0].node().Propose(t.Context(), []byte("too new"))
	if fault.KindOf(err) != fault.Unavailable || !strings.Contains(err.Error(), "r2 runs an older release") {
		t.Errorf("got %v", err)
	}
	c.propose(2, "during")
	upgrade(2)
	c.propose(0, "after")
	c.expect(1, []string{"before", "during", "after"})
}
