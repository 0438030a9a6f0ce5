//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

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

// TestMixedWorkers holds 16 lotteries on workers of 1 to 16 threads that have just the manual's memory, while they and
// the coordinators restart.
func TestMixedWorkers(t *testing.T) {
	t.Parallel()
	for _, seed := range seedRange(*seedFlag, *crowdsFlag) {
		b := newBench(t, "testdata/lotteries", seed)
		b.cores = busyCores
		for _, threads := range [][]int{{16}, {16, 1, 1 + int(seed*7%16)}} {
			t.Run(fmt.Sprint(seed, threads), func(t *testing.T) {
				t.Parallel()
				b.restartMixed(t, seed, threads)
			})
		}
	}
}

func (b *bench) restartMixed(t *testing.T, seed uint64, threads []int) {
	const resolvers, restarts = 4003, 6
	dir, budget := evidenceDir(t), int64(150_000_000+650*resolvers/len(threads))
	cluster := b.startSized(t, dir, rig.Size{Replicas: 1, Coordinators: 2, Workers: len(threads)})
	cluster.MixWorkers(budget, threads)
	ctx, cancel := context.WithTimeout(t.Context(), 3**patienceFlag)
	defer cancel()
	storm, calm := context.WithCancel(ctx)
	var restarting sync.WaitGroup
	restarting.Go(func() {
		nodes, random := slices.Concat(cluster.Workers(), cluster.Coordinators()), rand.New(rand.NewPCG(seed, 0))
		for left := restarts; left > 0 && clients.Sleep(storm, time.Duration(random.Int64N(int64(time.Second)))); left-- {
			nodes[random.IntN(len(nodes))].Stop()()
		}
	})
	operator, last := b.newSession(*patienceFlag, cluster.Operators...).Client("operator", 0), b.files.Script.Last()
	call := record.Call{Kind: record.Rehearse, Run: "mixed", Phase: last, Inputs: record.Inputs{Seed: seed}}
	answer := operator.Repeat(ctx, call)
	calm()
	restarting.Wait()
	if answer.Outcome != record.Done {
		t.Fatalf("the rehearsal did not reach its end: %v", answer)
	}
	check(t, operator.Audit(ctx, call.Run, 1, last))
	if peak, node := cluster.PeakMemory(); peak > budget/4*5 {
		t.Errorf("%s held %d MiB of a budget of %d", node, peak>>20, budget>>20)
	}
	b.judge(t, operator.Session, dir)
}
