package replica_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// loseRecord lowers the count of each leaf of an open file whose last key is that of a blob, and returns those blobs.
func loseRecord(t *testing.T, dir string) (lost [][32]byte) {
	t.Helper()
	const page, leaf, prefix = 4096, 2, "4/blob/"
	file := must.Have(os.OpenFile(filepath.Join(dir, replica.FileName), os.O_RDWR, 0))
	defer file.Close()
	data := must.Have(io.ReadAll(file))
	for at := 2 * page; at < len(data); at += page {
		count := int(data[at+10])
		if binary.NativeEndian.Uint64(data[at:]) != uint64(at/page) || data[at+8] != leaf || count < 2 {
			continue
		}
		last := data[at+16*count:]
		if key, ok := bytes.CutPrefix(last[binary.NativeEndian.Uint32(last[4:]):], []byte(prefix)); ok {
			must.Have(file.WriteAt([]byte{byte(count - 1)}, int64(at+10)))
			lost = append(lost, [32]byte(key))
		}
	}
	return lost
}

func TestAReplicaThatHasLostARecordStopsRatherThanHandTheLossOn(t *testing.T) {
	for name, use := range map[string]func(c *cluster, damaged int, lost [][32]byte) error{
		"a backup": func(c *cluster, damaged int, _ [][32]byte) error {
			return c.members[damaged].node().Backup(c.t.Context(), io.Discard)
		},
		"a read": func(c *cluster, damaged int, lost [][32]byte) (err error) {
			for _, hash := range lost {
				_, failure := c.members[damaged].node().Blob(hash)
				err = errors.Join(err, failure)
			}
			return err
		},
		"a download": func(c *cluster, damaged int, _ [][32]byte) error {
			c.stop(1 - damaged)
			c.replace(1 - damaged)
			return disk.ErrDamaged
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "damage", 2) // So there is only one to download from.
			c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), randomBlobs(200, 100)) })
			for i := range 6 {
				c.propose(0, fmt.Sprintf("drop %032d", i)) // Each brings on a checkpoint.
			}
			damaged := c.leader()
			node := c.members[damaged].node()
			if err := use(c, damaged, loseRecord(t, c.members[damaged].dir)); err == nil || errors.Is(err, replica.ErrNoBlob) {
				t.Errorf("got %v", err)
			}
			select {
			case <-node.Done():
			case <-time.After(30 * time.Second):
			}
			if err := c.members[damaged].running.Swap(nil).Close(); !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

// With both headers damaged, bbolt panics while it holds the lock that every transaction and its Close need.
func TestAReplicaWhoseHeadersAreDamagedEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "headers", 1)
	node, blobs := c.members[0].running.Swap(nil), randomBlobs(1, 100)
	c.retry(func() error { return node.PutBlobs(t.Context(), blobs) })
	file := must.Have(os.OpenFile(filepath.Join(c.members[0].dir, replica.FileName), os.O_RDWR, 0))
	defer file.Close()
	for _, magic := range []int64{16, 4096 + 16} {
		must.Have(file.WriteAt([]byte{0}, magic))
	}
	go node.HasBlob([32]byte{})
	select {
	case <-node.Done():
	case <-time.After(30 * time.Second):
		t.Fatal("it has not ended")
	}
	if err := node.Close(); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("it ended with %v", err)
	}
}

// A stuck machine holds up the Core's goroutine, as a write to a disk that hangs does.
type stuck struct {
	list
	release chan struct{}
}

func (s *stuck) Apply([]byte) any { return <-s.release }

func TestAReplicaThatHangsDoesNotPassForHealthy(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	c, machine := newCluster(t, "stuck", 1), &stuck{release: make(chan struct{})}
	cfg := c.config(0)
	cfg.Machine = machine
	node := must.Have(replica.Start(cfg))
	c.members[0].running.Store(node)
	await := func(healthy bool) {
		c.retry(func() error {
			if s := node.Status(); (s.DiskError == "") != healthy || (s.Leader != "") != healthy {
				return fault.Unavailablef("its status is %+v", s)
			}
			return nil
		})
	}
	go func() { _, _ = node.Propose(t.Context(), []byte("never")) }() // Only the status matters.
	await(false)
	close(machine.release)
	await(true)
}
