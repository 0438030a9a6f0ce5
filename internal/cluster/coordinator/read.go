package coordinator

import (
	"context"
	"fmt"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// Shares returns a phase's shares, checked against their sealed hash. Lost ones are computed again.
func (c *Coordinator) Shares(ctx context.Context, inputs journal.Inputs, phase int, hash string) ([]byte, error) {
	job, err := c.jobWith(ctx, inputs, phase)
	if err != nil {
		return nil, err
	}
	if seal, found := c.outcome(ctx, job.PhaseKey(phase).String()); found && journal.Hash(seal.Shares) == hash {
		return seal.Shares, nil
	}
	shares, err := c.allShares(ctx, job, inputs)
	if err != nil {
		return nil, err
	}
	if journal.Hash(shares[phase]) != hash {
		return nil, fmt.Errorf("the shares of phase %d do not match their sealed hash %s: %w",
			phase, hash, dispatch.ErrConflict)
	}
	return shares[phase], nil
}

// jobWith returns the job of some inputs, if their plan has the phase.
func (c *Coordinator) jobWith(ctx context.Context, inputs journal.Inputs, phase int) (*engine.Job, error) {
	job, err := c.jobs.Get(ctx, inputs)
	if err == nil && (phase < 0 || phase >= job.Phases()) {
		return nil, fault.BadInputf("the plan has no phase %d", phase)
	}
	return job, err
}

// allShares returns those of every phase. Unless this coordinator has kept them, that takes a whole rehearsal.
func (c *Coordinator) allShares(ctx context.Context, job *engine.Job, inputs journal.Inputs) ([]engine.Shares, error) {
	var seals []journal.Seal
	err := c.withOrWithoutWorkers(ctx, inputs, func(ctx context.Context) (err error) {
		seals, err = c.seals(ctx, lead.Computation{Run: journal.Run{Inputs: inputs}}, newLedRun(inputs, nil))
		return err
	}, func(ctx context.Context, threads int) error {
		phases, shares, err := job.Run(ctx, engine.Options{Threads: threads})
		if err == nil {
			seals, err = c.keepAll(job, nil, phases, shares)
		}
		return err
	})
	return sharesOf(seals), err
}

// sealedShares returns the shares with these hashes, up to the first that neither this coordinator nor the journal has.
func (c *Coordinator) sealedShares(ctx context.Context, job *engine.Job, hashes []string) (shares []engine.Shares) {
	for phase, hash := range hashes[:min(len(hashes), job.Phases())] {
		seal, found := c.outcome(ctx, job.PhaseKey(phase).String())
		if !found || seal.SharesHash != hash {
			seal.Shares, found = storedShares(ctx, c.config.Journal, hash)
		}
		if !found {
			break
		}
		shares = append(shares, seal.Shares)
	}
	return shares
}

// Blocks returns a phase's verdict blocks in shard order, checked against its sealed digest. It takes what the nodes
// still have on disk, and has the rest computed again. Knowing the hashes of the leading phases' shares makes that
// one pass over the resolvers rather than a rehearsal.
func (c *Coordinator) Blocks(
	ctx context.Context, inputs journal.Inputs, phase int, digest string, shares []string,
) ([][]byte, error) {
	job, err := c.jobWith(ctx, inputs, phase)
	if err != nil {
		return nil, err
	}
	r := &phaseBlocks{Coordinator: c, job: job, inputs: inputs, phase: phase, sharesHashes: shares}
	// A stored block may be wrong in spite of its checksum, so the second try trusts none.
	for _, fill := range []func(context.Context) error{r.collectOrRebuild, r.rebuild} {
		r.blocks = make([][]byte, job.Shards())
		if err := fill(ctx); err != nil {
			return nil, err
		}
		if digestOf(r.blocks) == digest {
			return r.blocks, nil
		}
		c.outcomes.disk.Remove(job.PhaseKey(phase))
		c.log.Warn("verdict blocks do not match their seal", "key", job.PhaseKey(phase).String())
	}
	return nil, fmt.Errorf("the recomputed verdicts of phase %d do not match its sealed digest %s: %w",
		phase, digest, dispatch.ErrConflict)
}

// Discard removes what the coordinators and workers keep under some phases' keys.
// A node that is down keeps its copies until its disk budget evicts them.
func (c *Coordinator) Discard(ctx context.Context, keys []string) error {
	var order link.Order
	for _, key := range keys {
		if sum, ok := parseKey(key); ok {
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

// phaseBlocks gathers the verdict blocks of one phase.
type phaseBlocks struct {
	*Coordinator
	job          *engine.Job
	inputs       journal.Inputs
	phase        int
	sharesHashes []string
	blocks       [][]byte // by shard
}

// rebuilding is the priority under which readers of the same inputs take turns. No rehearsal has that priority.
const rebuilding dispatch.Priority = -1

func (r *phaseBlocks) missing() (shards []int) {
	for shard, block := range r.blocks {
		if block == nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (r *phaseBlocks) take(blocks map[int][]byte) {
	for _, shard := range r.missing() {
		r.blocks[shard] = blocks[shard]
	}
}

func (r *phaseBlocks) collectOrRebuild(ctx context.Context) error {
	if err := r.collect(ctx); err != nil || r.missing() == nil {
		return err
	}
	leave, err := r.takeTurn(ctx, turn{r.inputs, rebuilding})
	if err != nil {
		return err
	}
	defer leave()
	r.awaitWorkers(ctx)
	if err := r.collect(ctx); err != nil { // The reader of another phase may have rebuilt them meanwhile.
		return err
	}
	return r.rebuild(ctx)
}

func (r *phaseBlocks) collect(ctx context.Context) error {
	key := r.job.PhaseKey(r.phase)
	r.take(r.outcomes.disk.Read(key))
	if r.missing() == nil {
		return nil
	}
	stored, err := r.share(ctx, work{order: link.Order{Collect: &key}, shards: dispatch.Range{To: len(r.blocks)}})
	if err == nil {
		r.take(stored.Blocks)
	}
	return err
}

func (r *phaseBlocks) rebuild(ctx context.Context) (err error) {
	order := &link.Rebuild{Phase: r.phase, Shards: r.missing()}
	if order.Shards == nil {
		return nil
	}
	order.Shares = r.sealedShares(ctx, r.job, r.sharesHashes)
	if len(order.Shares) <= r.phase {
		order.Shares, err = r.allShares(ctx, r.job, r.inputs)
		if err != nil {
			return err
		}
	}
	r.metrics.rebuilt.Add(float64(len(order.Shards)))
	return r.withOrWithoutWorkers(ctx, r.inputs, func(ctx context.Context) error {
		answer, err := r.share(ctx, work{
			order: link.Order{Inputs: r.inputs, Rebuild: order}, shards: dispatch.Range{To: len(order.Shards)},
		})
		if err == nil {
			r.take(answer.Blocks)
		}
		return err
	}, func(ctx context.Context, threads int) error {
		blocks, err := worker.NewRebuilder(r.job, order, r.outcomes.disk).Rebuild(ctx, r.missing(), threads)
		r.take(blocks)
		return err
	})
}

func digestOf(blocks [][]byte) string {
	hashes := make([][32]byte, len(blocks))
	parallel.For(len(blocks), func(shard int) { hashes[shard] = engine.BlockHash(blocks[shard]) })
	return engine.Digest(hashes)
}
