//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var transfersFlag = flag.Int("transfers", 1, "break downloads, resend inventories and flip bits under this many seeds")

// TestTransfers has the clients of TestSchedules and one who takes backups, on a journal of many pages.
// First a replica's downloads of it are broken off, and then come the usual faults.
func TestTransfers(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = busyCores
	for _, seed := range seedRange(*seedFlag, *transfersFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			b.runTransfers(t, seed)
		})
	}
}

func (b *bench) runTransfers(t *testing.T, seed uint64) {
	dir := evidenceDir(t)
	cluster := b.startCluster(t, dir, 5)
	victim := cluster.Replicas(t.Context())[1]
	victim.CopyDisk()
	stored := addBallast(t, b.binary, cluster.Operators[0], 500)

	load := b.newLoad(cluster, seed)
	busy, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer rest()
	var backups []*record.Call
	working.Go(func() { load.Run(busy) })
	working.Go(func() { backups = load.Client("keeper", 0).BackUp(busy, filepath.Join(dir, "backup")) })
	random := rand.New(rand.NewPCG(seed, 2))
	// Each checkpoint that it receives goes to the other of two places on its disk.
	for _, spoil := range []func(){victim.RollBack, victim.Wipe} {
		breakDownloads(t, cluster, victim, spoil, random)
	}
	breakUntilTested(t, cluster, load, rest)
	working.Wait()

	settle(t, load)
	for _, replica := range cluster.Replicas(t.Context()) {
		stored.expectOn(replica, b.binary)
	}
	for _, violation := range record.CheckBackups(backups, load.Calls()) {
		t.Error(violation)
	}
	if !slices.ContainsFunc(backups, func(c *record.Call) bool { return c.Outcome == record.Done }) {
		t.Error("no backup succeeded")
	}
	t.Log(summarize(backups))
	b.judge(t, load.Session, dir)
}

// breakDownloads spoils a replica's disk. Whenever it has received some of a checkpoint, it is killed, or else the
// leader who sends that. Each time it gets further, until it has caught up.
func breakDownloads(t *testing.T, cluster *rig.Cluster, victim rig.Replica, spoil func(), random *rand.Rand) {
	t.Helper()
	const page = 1 << 20
	installed, broken := victim.Installed(), 0
	for ration := page/2 + random.IntN(page); ; ration += random.IntN(page) {
		spent, heal := victim.Ration(ration)
		if broken == 0 {
			spoil()
		}
		await(t, "a download", func() bool { return isClosed(spent) || victim.Installed() > installed })
		if victim.Installed() > installed {
			heal()
			break
		}
		struck := victim
		if random.IntN(2) == 0 {
			struck = cluster.Replicas(t.Context())[0]
		}
		restart := struck.Stop()
		heal()
		restart()
		broken++
	}
	t.Logf("%d kills during a download", broken)
	if broken == 0 {
		t.Error("the checkpoint is too small")
	}
	awaitReady(t, cluster)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	for !done() {
		if !clients.Sleep(ctx, 10*time.Millisecond) {
			t.Fatal("no progress: waiting for ", what)
		}
	}
}
