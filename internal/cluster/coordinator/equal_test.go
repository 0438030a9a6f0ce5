package coordinator_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
)

var cases = flag.Uint64("cases", 5, "random cases to compare with the plain scheduler")

func TestRecordsEqualThePlainSchedulers(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var clusters []*cluster
	for _, size := range []struct{ coordinators, workers int }{{1, 1}, {1, 2}, {3, 7}} {
		c := newCluster(t, size.coordinators, size.workers)
		c.deadline.Stop() // Each case has its own, which leaves out the plain scheduler's time.
		clusters = append(clusters, c)
	}
	for seed := range *cases {
		example := populationtest.New(seed)
		if seed%8 == 0 {
			example = populationtest.Brief(seed, population.ShardSize*3/2).Recent()
		}
		p, pop := example.Load(t)
		job := must(engine.NewJob(p, pop.Manifest, pop.Chunks, seed))(t)
		name := fmt.Sprint("case-", seed)
		for _, c := range clusters {
			c.submit(name, p, pop, seed)
		}
		terms := must(job.Census(t.Context(), engine.Options{}))(t).Terms
		want := must(reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), terms))(t)
		for i, c := range clusters {
			c.deadline.Reset(patience)
			if diff := c.differences(c.finish(name), job, want); diff != "" {
				t.Fatalf("seed %d, cluster %d: %s\n%s", seed, i, diff, example)
			}
			c.deadline.Stop()
		}
	}
}

// differences describes the first record that is not the plain scheduler's.
func (c *cluster) differences(run journal.Run, job *engine.Job, want *reference.Outcome) string {
	for phase, sealed := range run.Phases {
		resolver := 0
		for shard, block := range must(c.node(first).Blocks(c.ctx, run.Inputs, phase, sealed.Seal.Digest, nil))(c.t) {
			for _, got := range must(job.Records(shard, block))(c.t) {
				if want := want.Records[resolver][phase]; got != want {
					return fmt.Sprintf("resolver %d in phase %d (-plain +cluster):\n%s",
						resolver, phase, cmp.Diff(want, got))
				}
				resolver++
			}
		}
		if resolver != len(want.Records) {
			return fmt.Sprintf("phase %d has %d records, want %d", phase, resolver, len(want.Records))
		}
	}
	return ""
}
