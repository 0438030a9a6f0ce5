// Package servicetest runs the service in memory, and computes reports only when a test says so.
package servicetest

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/journal/journaltest"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
)

// Plan is a short rollover with one irreversible step.
const Plan = `name: short
start: 2027-04-01
end: 120d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 60d, sign: [K2]}
  - {id: revoke, at: 80d, revoke: [K1]}
`

// Population has 30 resolvers that follow the Plan, and 10 that fail at its switch.
const Population = `groups:
  - {name: modern, count: 30, owner: isp, users: 2}
  - {name: stuck, count: 10, owner: bank, updates: manual}
`

// Text returns a file's text as a document.
func Text(text string) service.Document {
	encoded, _ := json.Marshal(text) // A string always encodes.
	return encoded
}

// A Cluster is the service of a lone replica, with a coordinator that waits to be told.
type Cluster struct {
	*service.Local
	Store *journal.Store

	// shares holds those of each phase by the inputs that gave them.
	shares sync.Map
	// computing counts the runs in hand. A wait goes on while there are any, as it does for a real coordinator.
	computing atomic.Int32
	// undertaken is as given to Undertake, or nil.
	undertaken atomic.Pointer[func(journal.Run) bool]
}

// New returns a cluster without runs.
func New() *Cluster {
	c := &Cluster{Store: journaltest.New()}
	c.Local = service.NewLocal(service.Config{Store: c.Store, Compute: Coordinator{c}, Survey: c.survey})
	return c
}

// Undertake promises that the test will compute some runs whenever they are pending. They are in hand from that moment,
// so that no wait for them depends on how soon the test gets a processor.
func (c *Cluster) Undertake(runs func(journal.Run) bool) { c.undertaken.Store(&runs) }

func (c *Cluster) isComputing(ctx context.Context) bool {
	undertaken := c.undertaken.Load()
	if computing := c.computing.Load() > 0; computing || undertaken == nil {
		return computing
	}
	runs, _ := c.Runs(ctx) // It fails only once ctx has ended.
	return slices.ContainsFunc(runs, func(run journal.Run) bool { return run.Pending() && (*undertaken)(run) })
}

func (c *Cluster) survey(ctx context.Context) (status service.Status) {
	if c.isComputing(ctx) {
		status.Nodes = []service.Node{{Name: "coordinator-1", Role: "coordinator", Up: true, Computing: true}}
	}
	return status
}

// Compute claims a run, computes all its phases and offers their reports.
func (c *Cluster) Compute(t testing.TB, name string) journal.Run {
	t.Helper()
	run, err := c.compute(t.Context(), name)
	if err != nil {
		t.Fatalf("computing %s: %v", name, err)
	}
	return run
}

// Follow computes every run that comes to await a report, one after another, until the test ends.
func (c *Cluster) Follow(t testing.TB) {
	c.Undertake(func(journal.Run) bool { return true })
	var following sync.WaitGroup
	t.Cleanup(following.Wait)
	following.Go(func() {
		var changes journal.Changes
		for ctx := t.Context(); ctx.Err() == nil; changes, _ = c.Store.Changes(ctx, changes.Version) {
			for _, run := range changes.Runs {
				if run.Pending() {
					_, _ = c.compute(ctx, run.Name) // A write that overtakes it is among the next changes.
				}
			}
		}
	})
}

func (c *Cluster) compute(ctx context.Context, name string) (journal.Run, error) {
	c.computing.Add(1)
	defer c.computing.Add(-1)
	run, err := c.Store.Run(ctx, name)
	if err != nil {
		return run, err
	}
	run, err = c.Store.Claim(ctx, journal.Claim{Run: name, Coordinator: "coordinator-1", After: run.Epoch})
	if err != nil {
		return run, err
	}
	job, err := jobs.Load(ctx, c.Store, run.Inputs)
	if err != nil {
		return run, err
	}
	phases, shares, err := job.Run(ctx, engine.Options{Threads: 1})
	if err != nil {
		return run, err
	}
	c.shares.Store(run.Inputs, shares)
	sealing := journal.Sealing{Run: name, Epoch: run.Epoch}
	for i, phase := range phases {
		sealing.Seals = append(sealing.Seals, journal.Seal{
			Phase: i, Key: run.Phases[i].Key, Report: phase, SharesHash: journal.Hash(shares[i]),
		})
	}
	return c.Store.Seal(ctx, sealing)
}

// Coordinator returns what stands in for the cluster's coordinators.
func (c *Cluster) Coordinator() Coordinator { return Coordinator{c} }

// A Coordinator implements service.Compute and observe.Coordinator for the runs that have been computed.
type Coordinator struct{ cluster *Cluster }

// Progress implements service.Compute.
func (Coordinator) Progress(context.Context, string) (jobs.Headway, error) {
	return jobs.Headway{}, nil
}

// Discard implements service.Compute.
func (Coordinator) Discard(context.Context, []string) error { return nil }

// Blocks implements service.Compute.
func (c Coordinator) Blocks(
	ctx context.Context, inputs journal.Inputs, phase int, _ string, _ []string,
) ([][]byte, error) {
	job, err := c.Job(ctx, inputs)
	if err != nil {
		return nil, err
	}
	blocks := make([][]byte, job.Shards())
	for shard := range blocks {
		blocks[shard], err = job.Block(ctx, c.kept(inputs), phase, shard)
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// Shares implements service.Compute.
func (c Coordinator) Shares(_ context.Context, inputs journal.Inputs, phase int, _ string) ([]byte, error) {
	return c.kept(inputs)[phase], nil
}

func (c Coordinator) kept(inputs journal.Inputs) []engine.Shares {
	kept, _ := c.cluster.shares.Load(inputs)
	shares, _ := kept.([]engine.Shares)
	return shares
}

// Blob implements jobs.Blobs.
func (c Coordinator) Blob(ctx context.Context, hash string) ([]byte, error) {
	return c.cluster.Store.Blob(ctx, hash)
}

// Job loads that of some inputs.
func (c Coordinator) Job(ctx context.Context, inputs journal.Inputs) (*engine.Job, error) {
	return jobs.Load(ctx, c, inputs)
}

// Round does a task at once.
func (c Coordinator) Round(ctx context.Context, inputs journal.Inputs, task *engine.Task) (*engine.Result, error) {
	job, err := c.Job(ctx, inputs)
	if err != nil {
		return nil, err
	}
	return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 1})
}
