package replica_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

func (c *cluster) backup(i int) []byte {
	var backup bytes.Buffer
	c.retry(func() error {
		backup.Reset()
		return c.members[i].node().Backup(c.t.Context(), &backup)
	})
	return backup.Bytes()
}

func TestABackupOfABusyClusterRestoresIntoANewOne(t *testing.T) {
	old := startCluster(t, "old", 3)
	blobs := randomBlobs(100, 50<<10) // some pass into a checkpoint, and the last stay in the log
	old.retry(func() error { return old.members[0].node().PutBlobs(t.Context(), blobs) })
	old.propose(0, "acknowledged")
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := range 50 {
			old.propose(1, fmt.Sprint(i))
		}
	})
	backup := old.backup(2)
	writer.Wait()

	offline := &list{}
	check(t, replica.ReadBackup(bytes.NewReader(backup), offline, nil))
	want := offline.read()
	if len(want) == 0 || !slices.Equal(want, old.read(0)[:len(want)]) {
		t.Fatalf("the backup holds %q, which is not how the journal begins", want)
	}

	restored := newCluster(t, "new", 5)
	check(t, replica.Restore(bytes.NewReader(backup), restored.members[3].dir, identity("new", 3, 5)))
	for i := range 5 {
		restored.start(i)
	}
	restored.propose(0, "afterwards")
	for i, m := range restored.members {
		restored.expect(i, append(want, "afterwards"))
		if slices.ContainsFunc(blobs, func(blob []byte) bool { return !m.node().HasBlob(sha256.Sum256(blob)) }) {
			t.Errorf("replica %d lacks a blob", i)
		}
	}
}

func TestARestoreNeedsANewIdentityAndAnEmptyFolder(t *testing.T) {
	c := startCluster(t, "old", 1)
	c.propose(0, "saved")
	backup := c.backup(0)
	if err := replica.Restore(bytes.NewReader(backup), t.TempDir(),
		identity("old", 0, 1)); fault.KindOf(err) != fault.Refused {
		t.Errorf("restoring into the same cluster gave %v", err)
	}
	if err := replica.Restore(bytes.NewReader(backup), c.members[0].dir,
		identity("new", 0, 1)); fault.KindOf(err) != fault.Refused {
		t.Errorf("restoring over a journal gave %v", err)
	}
}

func TestADamagedBackupIsRefusedAndLeavesNothing(t *testing.T) {
	c := startCluster(t, "old", 1)
	c.propose(0, "saved")
	backup, dir := c.backup(0), t.TempDir()
	for at := range backup {
		flipped := bytes.Clone(backup)
		flipped[at] ^= 0xff
		for _, damaged := range [][]byte{flipped, backup[:at]} {
			if err := replica.ReadBackup(bytes.NewReader(damaged), &list{}, nil); fault.KindOf(err) != fault.BadInput {
				t.Fatalf("damage at byte %d of %d gave %v", at, len(backup), err)
			}
		}
	}
	err := replica.Restore(bytes.NewReader(backup[:len(backup)-1]), dir, identity("new", 0, 1))
	if left := must.Have(os.ReadDir(dir)); err == nil || len(left) > 0 {
		t.Errorf("a restore that was cut short gave %v and left %v", err, left)
	}
}
