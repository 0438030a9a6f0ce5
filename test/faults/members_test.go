//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

var changesFlag = flag.Int("changes", 1, "change every member under this many fault schedules, -parallel at a time")

// TestChanges grows three replicas to five, replaces each of the first three and a coordinator, and rotates the
// authority. The load and the faults are those of TestSchedules.
func TestChanges(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = busyCores
	for _, seed := range seedRange(*seedFlag, *changesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			b.runChanges(t, b.startCluster(t, dir, 3), seed, dir)
		})
	}
}

func (b *bench) runChanges(t *testing.T, cluster *rig.Cluster, seed uint64, dir string) {
	load := b.newLoad(cluster, seed)
	load.Site = "" // The end of a rotation would shut guests out whom nobody has revoked.
	busy, rest := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer rest()
	working.Go(func() { load.Run(busy) })

	stage := uint64(0)
	underFaults := func(change rig.Change) {
		stage++
		storm, calm := context.WithTimeout(t.Context(), *durationFlag/4)
		defer calm()
		var breaking sync.WaitGroup
		breaking.Go(func() { t.Log(stage, cluster.Break(storm, seed+stage<<32, load.Start)) })
		clients.Sleep(storm, *durationFlag/8)
		err := patiently(t, change.Do)
		breaking.Wait()
		check(t, err)
		change.End()
	}
	// These return with disks and files that name only the first three.
	revertTwo, revertLast := cluster.Snapshot("replica-1", "replica-2"), cluster.Snapshot("replica-3")
	underFaults(cluster.Add("replica-4"))
	underFaults(cluster.Add("replica-5"))
	underFaults(cluster.Add("coordinator-3"))
	awaitVoters(t, cluster)
	revertTwo()
	underFaults(cluster.Rotate())
	awaitVoters(t, cluster)
	underFaults(cluster.Remove("replica-1"))
	underFaults(cluster.Add("replica-6"))
	underFaults(cluster.FinishRotation())
	awaitVoters(t, cluster)
	underFaults(cluster.Remove("replica-2"))
	awaitVoters(t, cluster)
	revertLast()
	underFaults(cluster.Remove("coordinator-1"))
	awaitVoters(t, cluster)
	underFaults(cluster.Remove("replica-3"))
	replicas := awaitVoters(t, cluster)
	await(t, "a step", func() bool { return hasStepped(load) })
	rest()
	working.Wait()

	for _, operator := range cluster.Operators {
		operator.Replicas = replicas
	}
	settle(t, load)
	b.judge(t, load.Session, dir)
}

func patiently(t *testing.T, do func(context.Context) error) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	return do(ctx)
}

func awaitVoters(t *testing.T, cluster *rig.Cluster) (addresses []string) {
	t.Helper()
	check(t, patiently(t, func(ctx context.Context) (err error) {
		addresses, err = cluster.AwaitVoters(ctx)
		return err
	}))
	return addresses
}

// TestNoWriteWaitsForAChange makes such changes without faults, beside a client that has only its first cluster file.
// Whichever replica leads, it is removed at some time.
func TestNoWriteWaitsForAChange(t *testing.T) {
	const longest = 2 * time.Second
	b := newBench(t, "testdata", 1) // It runs before the parallel tests, which would be timed too.
	cluster := b.startCluster(t, evidenceDir(t), 3)
	own := t.TempDir()
	check(t, os.CopyFS(own, os.DirFS(filepath.Dir(cluster.Operators[0].File))))
	file := filepath.Join(own, "cluster.json")
	succeed(t, b.binary, "rehearse", "testdata/plan.yaml", "--population=testdata/population.yaml", "--cluster", file)
	client := node.Connect(must.Have(config.Load(file)), nil)
	defer client.Close()

	busy, rest := context.WithCancel(t.Context())
	var waits []time.Duration
	var writing sync.WaitGroup
	defer writing.Wait()
	defer rest()
	writing.Go(func() {
		for clients.Sleep(busy, 10*time.Millisecond) {
			began := time.Now()
			if _, err := client.Cancel(t.Context(), service.RunRequest{Run: "faults"}); err != nil {
				t.Error(err)
			}
			waits = append(waits, time.Since(began))
		}
	})
	calmly := func(change rig.Change) {
		check(t, patiently(t, change.Do))
		change.End()
		awaitVoters(t, cluster)
	}
	for _, name := range []string{"replica-4", "replica-5", "replica-6"} {
		calmly(cluster.Add(name))
	}
	calmly(cluster.Rotate())
	time.Sleep(node.RenewedWithin)
	for _, name := range []string{"replica-1", "replica-2", "replica-3"} {
		calmly(cluster.Remove(name))
	}
	time.Sleep(node.RevokedWithin)
	rest()
	writing.Wait()
	t.Logf("the longest of %d writes took %v", len(waits), slices.Max(waits))
	if slices.Max(waits) > longest {
		t.Errorf("that is over %v", longest)
	}
}
