package coordinator_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
)

// A host stands between a worker and its coordinator, and notes what passes. If it has a fault, it calls that in place
// of passing the first answer to a Whole.
type host struct {
	fault          func(answer *link.Reply) (passes bool)
	wholes, others atomic.Int64
	struck         atomic.Bool
}

func (h *host) passes(m link.Message) bool {
	switch {
	case m.Assign != nil && m.Assign.Whole != nil:
		h.wholes.Add(1)
	case m.Assign != nil, m.Call != nil && m.Call.Brief != nil:
		h.others.Add(1)
	case m.Reply != nil && m.Reply.Answer.Rehearsed.Phases != nil && h.fault != nil && !h.struck.Swap(true):
		return h.fault(m.Reply)
	}
	return true
}

func TestWholeRunsHaveTheSameDigestsWhateverFails(t *testing.T) {
	const runs = 3
	p, pop := echoingStorm.Load(t)
	var want [runs][]string
	for seed := range want {
		job := must(engine.NewJob(p, pop.Manifest, pop.Chunks, uint64(seed)))(t)
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 2})
		for _, phase := range must(phases, err)(t) {
			want[seed] = append(want[seed], phase.Digest)
		}
	}
	for name, fault := range map[string]func(*cluster, *link.Reply) bool{
		"nothing":               func(*cluster, *link.Reply) bool { return true },
		"the worker dies":       func(c *cluster, _ *link.Reply) bool { go c.node("watched").stop(); return false },
		"the worker never ends": func(*cluster, *link.Reply) bool { return false },
		"the worker gives up": func(_ *cluster, reply *link.Reply) bool {
			reply.Answer = link.Answer{}
			return true
		},
		"the coordinator restarts": func(c *cluster, _ *link.Reply) bool {
			go func() {
				c.node(first).stop()
				c.startCoordinator(first)
			}()
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 1, runs-1, func(t *testing.T, c *cluster) {
				h := &host{fault: func(reply *link.Reply) bool { return fault(c, reply) }}
				c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(h.passes))
				c.awaitWorkers(runs)
				for seed := range want {
					must(c.service.Rehearse(c.ctx, service.RehearseRequest{
						Run: fmt.Sprint("run-", seed), Seed: uint64(seed), Plan: must(json.Marshal(p))(t),
						Population: must(service.Upload(c.ctx, c.service, pop))(t),
						Background: true, Sweep: "sweep", Variant: journal.Variant{Variants: 1, Seeds: runs},
					}))(t)
				}
				for seed, want := range want {
					if got := c.awaitDigests(fmt.Sprint("run-", seed)); !slices.Equal(got, want) {
						t.Errorf("seed %d has the digests %v, want %v", seed, got, want)
					}
				}
				if !h.struck.Load() || name == "nothing" && (h.wholes.Load() != 1 || h.others.Load() > 0) {
					t.Errorf("the worker had %d whole runs, and %d other orders", h.wholes.Load(), h.others.Load())
				}
			})
		})
	}
}

// awaitDigests asks about a run until it is complete.
func (c *cluster) awaitDigests(name string) (digests []string) {
	for c.run(name).Pending() && parallel.Sleep(c.ctx, 10*time.Millisecond) {
		must(c.node(first).Progress(c.ctx, name))(c.t)
	}
	for _, phase := range c.finish(name).Phases {
		digests = append(digests, phase.Seal.Digest)
	}
	return digests
}
