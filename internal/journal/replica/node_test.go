package replica_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func TestALoneReplicaKeepsItsStateAndReadsWithoutWriting(t *testing.T) {
	c := startCluster(t, "lone", 1)
	for i := range 300 { // past a checkpoint
		if got := c.propose(0, fmt.Sprint("command ", i)); got != i+1 {
			t.Fatalf("command %d got the result %d", i, got)
		}
	}
	want := c.read(0)
	c.stop(0)
	path := filepath.Join(c.members[0].dir, replica.FileName)
	before := must.Have(os.ReadFile(path))
	c.start(0)
	c.expect(0, want)
	if !bytes.Equal(before, must.Have(os.ReadFile(path))) {
		t.Error("starting and reading changed the file")
	}
	if got := c.propose(0, "one more"); got != 301 {
		t.Errorf("the next command got the result %d", got)
	}
}

func TestEveryReplicaTakesProposalsAndAgrees(t *testing.T) {
	c := startCluster(t, "agree", 3)
	var clients sync.WaitGroup
	for i := range 3 {
		clients.Go(func() {
			for k := range 20 {
				c.propose(i, fmt.Sprint(i, "/", k))
			}
		})
	}
	clients.Wait()
	want := c.read(0)
	if len(want) != 60 {
		t.Fatalf("%d commands were applied, want 60", len(want))
	}
	c.expect(1, want)
	c.expect(2, want)
}

func TestTheClusterOutlivesItsLeaderAndThenATotalPowerLoss(t *testing.T) {
	c := startCluster(t, "power", 3)
	c.propose(0, "first")
	leader := c.leader()
	c.stop(leader)
	c.propose((leader+1)%3, "second")
	c.stop((leader + 1) % 3)
	c.stop((leader + 2) % 3)
	for i := range 3 {
		c.start(i)
	}
	c.expect(leader, []string{"first", "second"})
}

func TestAnEmptyReplacementAtANewAddressGetsStateAndBlobs(t *testing.T) {
	c := startCluster(t, "replace", 3)
	c.leader()
	c.stop(2)
	blobs := randomBlobs(1000, 50<<10) // enough that the log no longer reaches back to the start
	c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), blobs) })
	c.propose(0, "registered")
	c.replace(2)
	c.expect(2, []string{"registered"})
	for _, blob := range blobs {
		if got, err := c.members[2].node().Blob(sha256.Sum256(blob)); err != nil || !bytes.Equal(got, blob) {
			t.Fatalf("a blob did not arrive: %v", err)
		}
	}
	if c.members[2].machine.restores() < 2 {
		t.Error("the replacement caught up without a checkpoint")
	}
	if _, err := c.members[2].node().Blob([32]byte{1}); !errors.Is(err, replica.ErrNoBlob) {
		t.Errorf("an unknown blob gave %v", err)
	}
}

func TestAFolderServesOneProcessAndOneIdentity(t *testing.T) {
	c := startCluster(t, "own", 1)
	cfg := c.config(0)
	if _, err := replica.Start(cfg); !errors.Is(err, replica.ErrLocked) {
		t.Errorf("a second start gave %v", err)
	}
	c.stop(0)
	for _, other := range []replica.Identity{
		{Cluster: "another", Name: "r0", Members: []string{"r0"}},
		{Cluster: "own", Name: "r1", Members: []string{"r1"}},
		{Cluster: "own", Name: "r0", Members: []string{"r0", "r1", "r2"}},
	} {
		cfg.Identity = other
		if _, err := replica.Start(cfg); fault.KindOf(err) != fault.BadInput ||
			!strings.Contains(err.Error(), "belongs to") {
			t.Errorf("%v gave %v", other, err)
		}
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	check(t, disk.Create(filepath.Join(dir, replica.FileName), func(d disk.Disk) error {
		return d.Write([]disk.Record{{Key: "0/identity", Value: []byte(`{"format":3}`)}})
	}))
	_, err := replica.Start(replica.Config{Identity: identity("new", 0, 1), Dir: dir, Machine: &list{}})
	if err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("got %v", err)
	}
}

func TestADamagedBlobStopsTheReplica(t *testing.T) {
	c := startCluster(t, "rot", 1)
	node, blob := c.members[0].node(), randomBlobs(1, 5<<20)[0] // large enough for a checkpoint
	check(t, node.PutBlobs(t.Context(), [][]byte{blob}))
	check(t, node.Backup(t.Context(), io.Discard)) // It waits for the checkpoint.
	path := filepath.Join(c.members[0].dir, replica.FileName)
	file := must.Have(os.OpenFile(path, os.O_WRONLY, 0))
	must.Have(file.WriteAt(bytes.ReplaceAll(must.Have(os.ReadFile(path)), blob[:16], make([]byte, 16)), 0))
	check(t, file.Close())

	if _, err := node.Blob(sha256.Sum256(blob)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("reading gave %v", err)
	}
	<-node.Done()
	c.members[0].running.Store(nil)
	if _, err := replica.Start(c.config(0)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("starting again gave %v", err)
	}
}

func TestAnOversizedCommandIsRefused(t *testing.T) {
	node := startCluster(t, "large", 1).members[0].node()
	if _, err := node.Propose(t.Context(), make([]byte, replica.MaxCommand+1)); fault.KindOf(err) != fault.BadInput {
		t.Errorf("got %v", err)
	}
}
