package coordinator

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"runtime"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// workerWait is how long a reader waits for a first worker before the coordinator does the work itself.
const workerWait = 2 * time.Second

// Shares returns a phase's shares, checked against their sealed hash. Lost ones are computed again.
func (c *Coordinator) Shares(ctx context.Context, inputs journal.Inputs, phase int, hash string) ([]byte, error) {
	shares, err := c.shares(ctx, inputs)
	switch {
	case err != nil:
		return nil, err
	case phase < 0 || phase >= len(shares):
		return nil, fault.BadInputf("the plan has no phase %d", phase)
	case journal.Hash(shares[phase]) != hash:
		return nil, fmt.Errorf("the shares of phase %d do not match their sealed hash %s: %w",
			phase, hash, dispatch.ErrConflict)
	}
	return shares[phase], nil
}

func (c *Coordinator) shares(ctx context.Context, inputs journal.Inputs) ([]engine.Shares, error) {
	seals, err := c.seals(ctx, lead.Computation{Run: journal.Run{Inputs: inputs}}, newLedRun(inputs, nil))
	return sharesOf(seals), err
}

// Blocks returns a phase's verdict blocks in shard order, checked against its sealed digest.
// It takes what the workers still have on disk, and has the rest computed again.
func (c *Coordinator) Blocks(ctx context.Context, inputs journal.Inputs, phase int, digest string) ([][]byte, error) {
	job, err := c.jobs.Get(ctx, inputs)
	if err != nil {
		return nil, err
	}
	if phase < 0 || phase >= job.Phases() {
		return nil, fault.BadInputf("the plan has no phase %d", phase)
	}
	c.awaitWorkers(ctx)
	key := job.PhaseKey(phase)
	stored, err := c.share(ctx, work{order: link.Order{Collect: &key}, shards: dispatch.Range{To: job.Shards()}})
	if err != nil {
		return nil, err
	}
	// A stored block may be wrong in spite of its checksum, so the second try trusts none.
	for _, have := range []map[int][]byte{stored.Blocks, nil} {
		blocks, err := c.complete(ctx, job, inputs, phase, have)
		if err != nil || digestOf(blocks) == digest {
			return blocks, err
		}
		c.log.Warn("verdict blocks do not match their seal", "key", key.String(), "stored", len(have))
	}
	return nil, fmt.Errorf("the recomputed verdicts of phase %d do not match its sealed digest %s: %w",
		phase, digest, dispatch.ErrConflict)
}

// Discard removes what the coordinators and workers keep under some phases' keys.
// A node that is down keeps its copies until its disk budget evicts them.
func (c *Coordinator) Discard(ctx context.Context, keys []string) error {
	var order link.Order
	for _, key := range keys {
		if sum, err := hex.DecodeString(key); err == nil && len(sum) == len(engine.Key{}) {
			c.outcomes.discard(key)
			order.Discard = append(order.Discard, engine.Key(sum))
		}
	}
	if order.Discard == nil {
		return nil
	}
	c.awaitWorkers(ctx)
	_, err := c.share(ctx, work{order: order, shards: dispatch.Range{To: 1}})
	return err
}

// complete lists a phase's blocks, rebuilding those that are not at hand.
func (c *Coordinator) complete(
	ctx context.Context, job *engine.Job, inputs journal.Inputs, phase int, have map[int][]byte,
) ([][]byte, error) {
	order := link.Rebuild{Phase: phase}
	for shard := range job.Shards() {
		if have[shard] == nil {
			order.Shards = append(order.Shards, shard)
		}
	}
	if len(order.Shards) > 0 {
		rebuilt, err := c.rebuild(ctx, job, inputs, order)
		if err != nil {
			return nil, err
		}
		c.metrics.rebuilt.Add(float64(len(order.Shards)))
		have = withAll(have, rebuilt)
	}
	blocks := make([][]byte, job.Shards())
	for shard := range blocks {
		blocks[shard] = have[shard]
	}
	return blocks, nil
}

func withAll(a, b map[int][]byte) map[int][]byte {
	all := make(map[int][]byte, len(a)+len(b))
	maps.Copy(all, a)
	maps.Copy(all, b)
	return all
}

func (c *Coordinator) rebuild(
	ctx context.Context, job *engine.Job, inputs journal.Inputs, order link.Rebuild,
) (_ map[int][]byte, err error) {
	order.Shares, err = c.shares(ctx, inputs)
	if err != nil {
		return nil, err
	}
	if c.threads() == 0 {
		return worker.Rebuild(ctx, job, order, runtime.GOMAXPROCS(0))
	}
	answer, err := c.share(ctx, work{
		order: link.Order{Inputs: inputs, Rebuild: &order}, shards: dispatch.Range{To: len(order.Shards)},
	})
	if err != nil {
		return nil, err
	}
	return answer.Blocks, nil
}

func digestOf(blocks [][]byte) string {
	hashes := make([][32]byte, len(blocks))
	for shard, block := range blocks {
		hashes[shard] = engine.BlockHash(block)
	}
	return engine.Digest(hashes)
}

func (c *Coordinator) awaitWorkers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, workerWait)
	defer cancel()
	for c.threads() == 0 && ctx.Err() == nil {
		parallel.Sleep(ctx, time.Millisecond)
	}
}

// threads counts the threads of the live workers, the peers' included.
func (c *Coordinator) threads() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pool.Threads(false)
}
