//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

// This shows that a leader lasts, and times a failover. It is off because it is timed, long and needs strace. Turn it
// on after a change to elections or the transport. See journal/distant-replicas.md.
var soakFlag = flag.Duration("soak", 0, "keep five distant replicas, one with a slow disk, under load for so long")

// TestDistantReplicas is a schedule at each distance. It begins with one old disk, and then an empty one.
func TestDistantReplicas(t *testing.T) {
	t.Parallel()
	near := newBench(t, "testdata", 1)
	for i, ms := range []int{80, 200, 600} {
		t.Run(fmt.Sprint(ms, "ms"), func(t *testing.T) {
			t.Parallel()
			b, dir := *near, evidenceDir(t)
			b.distance = rig.Distance{RoundTrip: time.Duration(ms) * time.Millisecond, Loss: 0.01}
			cluster := b.startCluster(t, dir, 3+2*(i%2))
			load := b.newLoad(cluster, *seedFlag+uint64(i))
			busy, rest := context.WithCancel(t.Context())
			defer rest()
			var working sync.WaitGroup
			working.Go(func() { load.Run(busy) })
			leader := cluster.Replicas(busy)[0]
			leader.CopyDisk()
			awaitStep(t, load)
			leader.RollBack()
			awaitReady(t, cluster)
			cluster.Replicas(busy)[0].Wipe()
			awaitReady(t, cluster)
			breakUntilTested(t, cluster, load, rest)
			working.Wait()
			settleFromAfar(t, load)
			b.judge(t, load.Session, dir)
		})
	}
}

func settleFromAfar(t *testing.T, load *clients.Load) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	if err := load.SettleFromAfar(ctx); err != nil {
		t.Error(err)
	}
}

func awaitStep(t *testing.T, load *clients.Load) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
	defer cancel()
	for !hasStepped(load) {
		if !clients.Sleep(ctx, 100*time.Millisecond) {
			t.Error("no step was acknowledged")
			return
		}
	}
}

func TestADistantLeaderLasts(t *testing.T) {
	if _, err := exec.LookPath("strace"); *soakFlag == 0 || err != nil {
		t.Skip("needs -soak, and strace")
	}
	b, dir := newBench(t, "testdata", 1), evidenceDir(t)
	b.distance = rig.Distance{RoundTrip: 200 * time.Millisecond, Loss: 0.01}
	cluster := b.startCluster(t, dir, 5)
	slow := rig.Replica{Node: cluster.Node(fmt.Sprint("replica-", 1+*seedFlag%5))}
	slow.SlowSyncs(time.Second)
	awaitReady(t, cluster)
	load := b.newLoad(cluster, *seedFlag)
	busy, rest := context.WithCancel(t.Context())
	defer rest()
	var working sync.WaitGroup
	working.Go(func() { load.Run(busy) })

	replicas := cluster.Replicas(busy)
	elections := func() (count int) {
		for _, r := range replicas {
			count += r.Leads()
		}
		return count
	}
	before := elections()
	t.Logf("%s leads, and %s has the slow disk", replicas[0].Name, slow.Name)
	clients.Sleep(busy, *soakFlag)
	if held := elections() - before; held > 0 {
		t.Errorf("there were %d elections", held)
	}

	for round := range 12 {
		replicas = cluster.Replicas(busy)
		lose := replicas[0].Stop
		if round%2 == 1 {
			lose = replicas[0].Pause
		}
		back, lost := lose(), time.Now()
		saveThroughAny(busy, cluster.Operators, replicas[1:], fmt.Sprint("failover-", round))
		took := time.Since(lost)
		t.Logf("a write was saved %.2f s after %s was lost", took.Seconds(), replicas[0].Name)
		if took > 3*time.Second {
			t.Error("that is too late")
		}
		back()
		clients.Sleep(busy, 5*time.Second)
		awaitReady(t, cluster)
	}
	rest()
	working.Wait()
	settleFromAfar(t, load)
	b.judge(t, load.Session, dir)
}

// saveThroughAny returns once an operator has had a write saved by the replica of their own region. A withdrawal goes
// through the log like any other, and is refused only once it is saved.
func saveThroughAny(ctx context.Context, operators []*clients.Member, replicas []rig.Replica, id string) {
	ctx, saved := context.WithTimeout(ctx, *patienceFlag)
	defer saved()
	var writing sync.WaitGroup
	for _, r := range replicas {
		for i, operator := range operators {
			writing.Go(func() {
				for r.Name == fmt.Sprint("replica-", i+1) && ctx.Err() == nil {
					status, _, _ := operator.Post(ctx, r.Address, "/v1/requests/"+id+"/withdrawal", nil)
					if status == http.StatusConflict {
						saved()
					}
					clients.Sleep(ctx, 50*time.Millisecond)
				}
			})
		}
	}
	writing.Wait()
}
