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

// TestCrowds shows that one run fits the nodes' budget, and then starts several at once, under faults.
func TestCrowds(t *testing.T) {
	t.Parallel()
	const budget, crowd = "160MiB", 8
	b := newBench(t, "testdata/starved", 1)
	for _, seed := range seedRange(*seedFlag, *crowdsFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			cluster := b.startCluster(t, dir, 3+2*int(seed%2))
			cluster.LimitMemory(budget)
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
		})
	}
}
