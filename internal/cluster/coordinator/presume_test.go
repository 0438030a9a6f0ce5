package coordinator_test

import (
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/population"
)

func TestManyWorkersComputeTheVerdictsDuringThePlayAndKeepThem(t *testing.T) {
	testsize.Long(t)
	if bubbleThreads > 0 {
		t.Skip("with the race detector, so many resolvers take most of a minute")
	}
	inCluster(t, 2, dispatch.ManyMachines, func(t *testing.T, c *cluster) {
		var presumed, plain atomic.Int64
		config := worker.Config{Name: "watched", Instance: "watched"}
		c.startWorkerBy("watched", config, c.through(func(m link.Message) bool {
			if a := m.Assign; a != nil && a.Presumed {
				presumed.Add(1)
			} else if a != nil && a.Task != nil && a.Task.String() == "verdicts" {
				plain.Add(1)
			}
			if m.Call != nil { // The clock stands still until all else is done, so the play cannot outrun the leader.
				time.Sleep(time.Millisecond)
			}
			return true
		}))
		c.awaitWorkers(dispatch.ManyMachines + 1)
		time.Sleep(time.Second) // for the leader to count them
		c.submit("run", parsePlan(t, `
start: 2030-01-01
end: 50d
zone: {dnskey_ttl: 1d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 500}]
steps: [{id: one, at: 1d}]`), must(population.Parse("population.yaml", []byte(`groups:
  - {name: calm, count: 131000, software: powerdns}
  - {name: box, count: 1000, software: powerdns, restarts: [{at: 2d}]}`)))(t), 1)
		run := c.finishExample()
		if presumed.Load() == 0 || plain.Load() > 0 {
			t.Errorf("a worker got %d presumed ranges, and %d others", presumed.Load(), plain.Load())
		}
		must(c.node(first).Blocks(c.ctx, run.Inputs, 1, run.Phases[1].Seal.Digest, nil))(t)
		if rebuilt := c.metric(first, "coordinator_blocks_rebuilt_total", ""); rebuilt > 0 {
			t.Errorf("%d blocks were not kept", rebuilt)
		}
	})
}
