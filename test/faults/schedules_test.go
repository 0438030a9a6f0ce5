//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var schedulesFlag = flag.Int("schedules", 2, "run this many fault schedules, -parallel at a time")

func TestSchedules(t *testing.T) {
	eachSchedule(t, busyCores, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		b.runSchedule(t, cluster, seed, dir)
	})
}

// eachSchedule gives each seed a cluster, and a folder for its evidence.
// Odd seeds have five replicas, and even ones three.
func eachSchedule(t *testing.T, cores int, run func(_ *testing.T, _ *bench, _ *rig.Cluster, seed uint64, dir string)) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = cores
	for _, seed := range seedRange(*seedFlag, *schedulesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			run(t, b, b.startCluster(t, dir, 3+2*int(seed%2)), seed, dir)
		})
	}
}

// runSchedule breaks a cluster under load, heals it, demands progress and checks the record.
func (b *bench) runSchedule(t *testing.T, cluster *rig.Cluster, seed uint64, dir string) {
	load := b.newLoad(cluster, seed)
	busy, rest := context.WithCancel(t.Context())
	defer rest()
	var working sync.WaitGroup
	working.Go(func() { load.Run(busy) })
	breakUntilTested(t, cluster, load, rest)
	working.Wait()

	settle(t, load)
	b.judge(t, load.Session, dir)
}

// breakUntilTested breaks a cluster for -duration, and ends the load with rest. A record without an acknowledged step
// would pass for want of work, so on a starved machine further schedules follow, and then the test fails.
//
// With -round-trip, the failed test goes on with the same faults further apart, to give the checker a step to judge.
// A schedule at full pace then meets that step. See journal/schedules-at-a-distance.md.
func breakUntilTested(t *testing.T, cluster *rig.Cluster, load *clients.Load, rest func()) {
	t.Helper()
	defer rest()
	const mostSchedules, tripsPerSecond = 12, 24
	// schedule reports whether a step had been acknowledged when its faults ended, and then calls onceTested.
	schedule := func(n uint64, stretch float64, onceTested func()) bool {
		storm, calm := context.WithTimeout(t.Context(), time.Duration(stretch*float64(*durationFlag)))
		defer calm()
		tested := make(chan bool)
		context.AfterFunc(storm, func() {
			enough := hasStepped(load)
			if enough {
				onceTested()
			} else {
				t.Log("no step has been acknowledged yet")
			}
			tested <- enough
		})
		for _, event := range cluster.BreakStretched(storm, load.Seed+n<<32, load.Start, stretch) {
			t.Log(event)
		}
		return <-tested
	}
	for n := range uint64(mostSchedules) {
		if schedule(n, 1, rest) {
			return
		}
	}
	t.Errorf("no step was acknowledged in %d schedules, so the record shows too little", mostSchedules)
	for n := uint64(0); n < mostSchedules && *tripFlag > 0; n++ {
		if schedule(n, 1+tripsPerSecond*tripFlag.Seconds(), func() {}) {
			schedule(mostSchedules, 1, rest)
			return
		}
	}
}

// underSchedule breaks a cluster for -duration, beside a load that ends by itself once the faults have.
func underSchedule(t *testing.T, cluster *rig.Cluster, c *clients.Contests, load func(ctx, storm context.Context)) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *durationFlag+*patienceFlag)
	defer cancel()
	storm, calm := context.WithTimeout(ctx, *durationFlag)
	defer calm()
	var working sync.WaitGroup
	working.Go(func() { load(ctx, storm) })
	for _, event := range cluster.Break(storm, c.Seed, c.Start) {
		t.Log(event)
	}
	working.Wait()
	if ctx.Err() != nil {
		t.Error("the load did not end after the faults had")
	}
}

// hasStepped reports whether a step has been acknowledged.
func hasStepped(load *clients.Load) bool {
	return slices.ContainsFunc(load.Calls(), func(c *record.Call) bool {
		return c.Kind == record.Step && c.Outcome == record.Done
	})
}

func (b *bench) newLoad(cluster *rig.Cluster, seed uint64) *clients.Load {
	// All schedules rehearse the same seeds, so they share their fault-free runs.
	load := &clients.Load{
		Session: b.newSession(3*time.Second, cluster.Operators...), Seed: seed, Seeds: seedRange(1, 100),
	}
	load.Site, load.Distant = cluster.Site(), b.roundTrip() > 0
	return load
}

func (b *bench) startCluster(t *testing.T, dir string, replicas int) *rig.Cluster {
	t.Helper()
	return b.startSized(t, dir, rig.Size{Replicas: replicas, Coordinators: 2, Workers: 3})
}

func (b *bench) startSized(t *testing.T, dir string, size rig.Size) *rig.Cluster {
	t.Helper()
	b.reserveCores(t)
	size.Distance = rig.Distance{RoundTrip: b.roundTrip(), Loss: b.distance.Loss}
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
