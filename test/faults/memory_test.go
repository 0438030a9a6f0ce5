//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"syscall"
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var crowdsFlag = flag.Int("crowds", 1, "crowd the nodes' memory under this many fault schedules, -parallel at a time")

const crowdsBudget = 160 << 20

// TestCrowds shows that one run fits the nodes' budget, and then starts several at once, under faults.
func TestCrowds(t *testing.T) {
	t.Parallel()
	// A node interrupts work at four fifths of its budget, and goes on growing until that work has stopped.
	const full, tooMuch = crowdsBudget / 5 * 4, crowdsBudget / 4 * 5
	for folder, least := range map[string]int64{"starved": 1, "crowded": full} {
		b := newBench(t, "testdata/"+folder, 1)
		if least == full {
			b.cores = busyCores
		}
		for _, seed := range seedRange(*seedFlag, *crowdsFlag) {
			t.Run(fmt.Sprint(folder, "-", seed), func(t *testing.T) {
				t.Parallel()
				peak, node := b.crowd(t, seed)
				t.Logf("%s held %d MiB", node, peak>>20)
				if peak < least || peak > tooMuch {
					t.Errorf("want from %d to %d MiB", least>>20, tooMuch>>20)
				}
			})
		}
	}
}

func (b *bench) crowd(t *testing.T, seed uint64) (peak int64, node string) {
	const crowd = 8
	dir := evidenceDir(t)
	cluster := b.startCluster(t, dir, 3+2*int(seed%2))
	cluster.LimitMemory(crowdsBudget)
	contests := &clients.Contests{Session: b.newSession(*patienceFlag, cluster.Operators...), Seed: seed}
	ctx, cancel := context.WithTimeout(t.Context(), *durationFlag+2**patienceFlag)
	defer cancel()
	contests.Crowd(ctx, 1)

	storm, calm := context.WithTimeout(ctx, *durationFlag)
	defer calm()
	var breaking sync.WaitGroup
	breaking.Go(func() { t.Log(cluster.Break(storm, seed, contests.Start)) })
	contests.Crowd(ctx, crowd)
	breaking.Wait()
	if ctx.Err() != nil {
		t.Error("not every run finished")
	}
	conclude(t, contests.Calls(), record.CheckContests(contests.Calls()), dir)
	return cluster.PeakMemory()
}

// Each new leader cuts the shards that nobody holds anew, and a worker must not take on all those pieces at once.
func TestFreezesKeepToTheBudget(t *testing.T) {
	t.Parallel()
	const freezes, tooMuch = 6, crowdsBudget / 4 * 5
	b, dir := newBench(t, "testdata/crowded", *seedFlag), evidenceDir(t)
	b.cores = busyCores
	s := b.newStriker(t, dir, rig.Size{Replicas: 3, Coordinators: 3, Workers: 3})
	s.cluster.LimitMemory(crowdsBudget)
	s.awaitWorkers(3)
	frozen := 0
	for try := 0; try < tries && frozen < freezes; try++ {
		s.rehearse(func(ctx context.Context) {
			for frozen < 2*freezes && s.pass(ctx, 1+s.random.IntN(8)) {
				if leader := s.awaitLeader(ctx, 0); s.strike(ctx, leader, leader, syscall.SIGSTOP) {
					frozen++
				}
			}
		})
	}
	if peak, node := s.cluster.PeakMemory(); peak > tooMuch || frozen < freezes {
		t.Errorf("after %d freezes, %s has held %d MiB", frozen, node, peak>>20)
	}
	for _, worker := range s.cluster.Workers() {
		if worker.Logged("needs more memory") {
			t.Errorf("%s says that a run which fits does not", worker.Name)
		}
	}
	b.judge(t, s.operator.Session, dir)
}
