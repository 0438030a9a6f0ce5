//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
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
