//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

var schedulesFlag = flag.Int("schedules", 2, "run this many fault schedules, -parallel at a time")

// Odd seeds have five replicas, and even ones three.
func TestSchedules(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = busyCores
	for _, seed := range seedRange(*seedFlag, *schedulesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			b.runSchedule(t, b.startCluster(t, dir, 3+2*int(seed%2)), seed, dir)
		})
	}
}

// runSchedule breaks a cluster under load, heals it, demands progress and checks the record.
func (b *bench) runSchedule(t *testing.T, cluster *rig.Cluster, seed uint64, dir string) {
	load := b.newLoad(cluster, seed)
	storm, calm := context.WithTimeout(t.Context(), *durationFlag)
	defer calm()
	var working sync.WaitGroup
	working.Go(func() { load.Run(storm) })
	events := cluster.Break(storm, seed, load.Start)
	working.Wait()
	for _, event := range events {
		t.Log(event)
	}

	settle(t, load)
	b.judge(t, load.Session, dir)
}

func (b *bench) newLoad(cluster *rig.Cluster, seed uint64) *clients.Load {
	// All schedules rehearse the same seeds, so they share their fault-free runs.
	load := &clients.Load{
		Session: b.newSession(3*time.Second, cluster.Operators...), Seed: seed, Seeds: seedRange(1, 100),
	}
	load.Site = cluster.Site()
	return load
}

func (b *bench) startCluster(t *testing.T, dir string, replicas int) *rig.Cluster {
	t.Helper()
	return b.startSized(t, dir, rig.Size{Replicas: replicas, Coordinators: 2, Workers: 3})
}

func (b *bench) startSized(t *testing.T, dir string, size rig.Size) *rig.Cluster {
	t.Helper()
	b.reserveCores(t)
	cluster, err := rig.Start(b.binary, dir, size)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	awaitReady(t, cluster)
	return cluster
}

func awaitReady(t *testing.T, cluster *rig.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	if err := cluster.AwaitReady(ctx); err != nil {
		t.Fatal(err)
	}
}

func settle(t *testing.T, load *clients.Load) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	healed := time.Now()
	if err := load.Settle(ctx); err != nil {
		t.Error(err)
	}
	t.Logf("settled in %.1f s; the load began at %s",
		time.Since(healed).Seconds(), load.Start.UTC().Format(time.StampMilli))
}
