package replica_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func needing(blobs ...[]byte) replica.Needs {
	return func(func([32]byte) ([]byte, error)) (hashes [][32]byte, _ error) {
		for _, blob := range blobs {
			hashes = append(hashes, sha256.Sum256(blob))
		}
		return hashes, nil
	}
}

func blobRecord(blob []byte) []disk.Record {
	sum := sha256.Sum256(blob)
	return []disk.Record{{Key: "4/blob/" + string(sum[:]), Value: blob}}
}

// plant restarts a replica with blobs that no entry has brought.
func (c *cluster) plant(i int, needs replica.Needs, blobs ...[]byte) *replica.Node {
	c.leader()
	c.stop(i)
	file := must.Have(disk.Open(filepath.Join(c.members[i].dir, replica.FileName)))
	for _, blob := range blobs {
		check(c.t, file.Write(blobRecord(blob)))
	}
	check(c.t, file.Close())
	cfg := c.config(i)
	cfg.Needs, c.members[i].machine = needs, cfg.Machine.(*list)
	c.members[i].running.Store(must.Have(replica.Start(cfg)))
	return c.members[i].node()
}

func TestTheOnlyCopyOfANeededBlobSpreadsAndAStrayGoes(t *testing.T) {
	needed, stray := []byte("needed"), []byte("stray")
	c := startCluster(t, "mend", 3)
	c.plant(0, needing(needed))
	c.plant(1, needing(needed))
	c.leader()
	if err := c.members[0].node().Backup(t.Context(), io.Discard); !errors.Is(err, replica.ErrIncomplete) {
		t.Errorf("a backup without the blob gave %v", err)
	}
	c.plant(2, needing(needed), needed, stray)
	for _, m := range c.members {
		c.retry(func() error {
			if !m.node().HasBlob(sha256.Sum256(needed)) || m.node().HasBlob(sha256.Sum256(stray)) {
				return fault.Unavailablef("%s is not mended", m.node().Status().Name)
			}
			return nil
		})
	}
	blob := must.Have(replica.ReadBackup(bytes.NewReader(c.backup(0)), &list{}))
	must.Have(blob(sha256.Sum256(needed)))
}

// The peers here answer no query, like those of an earlier release.
func TestNoWriteReliesOnABlobThatOnlyOneReplicaHolds(t *testing.T) {
	c, stray := startCluster(t, "vouch", 3), []byte("stray")
	node, hashes := c.plant(2, needing(), stray), [][32]byte{sha256.Sum256(stray), {1}}
	var missing [][32]byte
	c.retry(func() (err error) {
		missing, err = node.Vouch(t.Context(), hashes)
		return err
	})
	c.read(0)
	if len(missing) != 1 || missing[0] != hashes[1] || !c.members[0].node().HasBlob(hashes[0]) {
		t.Errorf("%x are said to be missing, or the other is not on the peers", missing)
	}
}

func TestACheckpointWithoutANeededBlobDoesNotTakeItsLastCopy(t *testing.T) {
	s, needed := newScript(t, "ABC"), []byte("needed")
	saved := s.fill("AB", nil)
	s.needs = needing(needed)
	check(t, s.actors["C"].disk.Write(append(blobRecord(needed), blobRecord([]byte("stray"))...)))
	s.restart("C")
	s.heal(saved...)
	if held := must.Have(s.actors["C"].Blobs()); len(held) != 1 || held[0] != sha256.Sum256(needed) {
		t.Errorf("C holds %x", held)
	}
}

func TestEveryReplicaKnowsWhenABlobWasUploaded(t *testing.T) {
	c, blob := startCluster(t, "arrival", 3), []byte("chunk")
	c.leader()
	before := time.Now()
	c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), [][]byte{blob}) })
	for i := range 5 {
		c.propose(0, fmt.Sprint("drop ", strings.Repeat(fmt.Sprint(i), 32))) // Each brings on a checkpoint.
	}
	c.leader()
	c.stop(2)
	c.replace(2)
	for i, m := range c.members {
		c.read(i)
		if at := m.node().Arrival(sha256.Sum256(blob)); at.Before(before) {
			t.Errorf("replica %d dates it to %v", i, at)
		}
	}
}

func TestADeletionDuringABackupDoesNotLookLikeALoss(t *testing.T) {
	c, blob := newCluster(t, "race", 1), []byte("chunk")
	cfg, sum := c.config(0), sha256.Sum256(blob)
	cfg.Needs = func(func([32]byte) ([]byte, error)) ([][32]byte, error) {
		c.propose(0, "drop "+string(sum[:])) // just after the needs were read
		return [][32]byte{sum}, nil
	}
	node := must.Have(replica.Start(cfg))
	c.members[0].running.Store(node)
	check(t, node.PutBlobs(t.Context(), [][]byte{blob}))
	check(t, node.Backup(t.Context(), io.Discard))
}

func TestABlobThatArrivesDuringASurveyDoesNotCostTheBlobsThatItNames(t *testing.T) {
	s := newScript(t, "ABC")
	manifest, chunk := []byte("manifest"), []byte("chunk")
	saved := s.fill("ABC", nil)
	check(t, s.actors["C"].disk.Write(blobRecord(chunk)))
	s.needs = needing() // Without any, a replica answers no query.
	for _, name := range []string{"A", "B"} {
		s.restart(name)
		s.heal(saved...)
	}
	// C's first survey finds the manifest missing. It comes in the midst of the second, which settles the chunk's fate.
	surveys := 0
	s.needs = func(blob func([32]byte) ([]byte, error)) ([][32]byte, error) {
		if _, err := blob(sha256.Sum256(manifest)); err == nil {
			return needing(manifest, chunk)(blob)
		}
		surveys++
		if surveys == 2 {
			check(t, s.actors["C"].disk.Write(blobRecord(manifest)))
		}
		return needing(manifest)(blob)
	}
	s.restart("C")
	s.heal(saved...)
	s.pass(200, "ABC", "ABC")
	if _, err := s.actors["C"].Blob(sha256.Sum256(chunk)); err != nil || surveys != 2 {
		t.Errorf("after %d surveys without the manifest, the chunk gives %v", surveys, err)
	}
}

func TestABriefReplicaDatesOnlyWhatArrivesWhileItServes(t *testing.T) {
	c := startCluster(t, "brief", 3)
	earlier, later := []byte("earlier"), []byte("later")
	c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), [][]byte{earlier}) })
	c.leader()
	c.stop(2)
	cfg := c.config(2)
	cfg.Brief, c.members[2].machine = true, cfg.Machine.(*list)
	node := must.Have(replica.Start(cfg))
	c.members[2].running.Store(node)
	c.read(2)
	c.retry(func() error { return node.PutBlobs(t.Context(), [][]byte{later}) })
	if !node.Arrival(sha256.Sum256(earlier)).IsZero() || node.Arrival(sha256.Sum256(later)).IsZero() {
		t.Error("an upload from before its start counts as fresh, or one since does not")
	}
}
