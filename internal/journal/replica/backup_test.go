package replica_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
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
	must.Have(replica.ReadBackup(bytes.NewReader(backup), offline))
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

func TestARepeatedRestoreRemovesTheDraftOfOneThatWasKilled(t *testing.T) {
	c, dir := startCluster(t, "old", 1), t.TempDir()
	c.propose(0, "saved")
	for _, left := range []string{".restoring-journal", replica.FileName + ".new-1234"} { // As every release leaves them.
		must.Have(0, os.WriteFile(filepath.Join(dir, left), nil, 0o600))
	}
	err := replica.Restore(bytes.NewReader(c.backup(0)), dir, identity("new", 0, 1))
	if left := must.Have(os.ReadDir(dir)); err != nil || len(left) != 1 {
		t.Errorf("got %v, and the folder holds %v", err, left)
	}
}

func TestTwoBackupsInOneFileAreRefused(t *testing.T) {
	c := startCluster(t, "old", 1)
	both := c.backup(0)
	c.propose(0, "saved")
	both = append(both, c.backup(0)...)
	if _, err := replica.ReadBackup(bytes.NewReader(both), &list{}); fault.KindOf(err) != fault.BadInput {
		t.Errorf("got %v", err)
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
			if _, err := replica.ReadBackup(bytes.NewReader(damaged), &list{}); fault.KindOf(err) != fault.BadInput {
				t.Fatalf("damage at byte %d of %d gave %v", at, len(backup), err)
			}
		}
	}
	err := replica.Restore(bytes.NewReader(backup[:len(backup)-1]), dir, identity("new", 0, 1))
	if left := must.Have(os.ReadDir(dir)); err == nil || len(left) > 0 {
		t.Errorf("a restore that was cut short gave %v and left %v", err, left)
	}
}

// A snapshotting reader copies a folder when it is first read, as a crash would leave it.
type snapshotting struct {
	from, to string
	once     sync.Once
}

func (s *snapshotting) Read([]byte) (int, error) {
	s.once.Do(func() { must.Have(0, os.CopyFS(s.to, os.DirFS(s.from))) })
	return 0, io.EOF
}

func TestNoReplicaStartsEmptyWhereARestoreWasKilled(t *testing.T) {
	backup, c := backups(t, "old", "saved")[0], newCluster(t, "new", 1)
	id, dir := identity("new", 0, 1), c.members[0].dir
	crash := &snapshotting{from: t.TempDir(), to: dir}
	check(t, replica.Restore(io.MultiReader(crash, bytes.NewReader(backup)), crash.from, id))
	if _, err := replica.Start(c.config(0)); fault.KindOf(err) != fault.BadInput {
		t.Fatalf("starting gave %v", err)
	}
	check(t, replica.Restore(bytes.NewReader(backup), dir, id))
	if left := must.Have(os.ReadDir(dir)); len(left) != 1 {
		t.Errorf("the repeat leaves %v", left)
	}
	c.start(0)
	c.expect(0, []string{"saved"})
}

func TestABackupThatTheDiskFailsToReadIsNotTakenForDamaged(t *testing.T) {
	failing := iotest.ErrReader(&os.PathError{Op: "read", Path: "backup", Err: syscall.EIO})
	_, err := replica.ReadBackup(failing, &list{})
	if !errors.Is(err, syscall.EIO) || strings.Contains(err.Error(), "undamaged") {
		t.Errorf("got %v", err)
	}
}

// A heldMachine does not finish its first checkpoint until it is released.
type heldMachine struct {
	list
	held    atomic.Bool
	release chan struct{}
}

func (m *heldMachine) Checkpoint() {
	if len(m.read()) > 0 {
		m.held.Store(true)
		<-m.release
	}
	m.list.Checkpoint()
}

func TestAReplicaThatIsStuckInACheckpointLeavesTheBackupToOthers(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	c := startCluster(t, "held", 3)
	c.leader()
	c.stop(2)
	machine, cfg := &heldMachine{release: make(chan struct{})}, c.config(2)
	defer close(machine.release)
	cfg.Machine = machine
	c.members[2].running.Store(must.Have(replica.Start(cfg)))
	c.members[2].machine = &machine.list
	c.read(2)
	for serial := 0; !machine.held.Load(); serial++ { // One that lags is sent the leader's checkpoint instead.
		c.propose(0, fmt.Sprint(serial, string(randomBlobs(1, 5<<20)[0])))
		time.Sleep(time.Second)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := c.members[2].node().Backup(ctx, io.Discard); fault.KindOf(err) != fault.Unavailable || ctx.Err() != nil {
		t.Errorf("the backup gives %v", err)
	}
}
