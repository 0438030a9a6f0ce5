package coordinator_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal/jobs"
)

// The worker has another phase's blocks under the last one's key, each with a sound checksum.
func TestStoredBlocksThatFailTheirSealAreComputedAgain(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.submitExample()
		run := c.finish("run")
		c.node("worker-0").stop()
		c.awaitWorkers(0)
		job := must(jobs.Load(c.ctx, c.store, run.Inputs))(t)
		dir := filepath.Join(c.dir, "worker-0", "blocks")
		blocks := must(store.Open(dir, worker.DefaultDiskBudget, slog.New(slog.DiscardHandler)))(t)
		last, wrong := job.PhaseKey(job.Phases()-1), blocks.Read(job.PhaseKey(0))
		blocks.Remove(last)
		for shard, block := range wrong {
			blocks.Put(last, shard, block)
		}
		blocks.Close()
		c.startWorker("worker-0")
		c.awaitWorkers(1)
		if rebuilt := c.readBlocks(run); len(wrong) != job.Shards() || rebuilt != job.Shards() {
			t.Errorf("of %d blocks %d were wrong, and %d were rebuilt", job.Shards(), len(wrong), rebuilt)
		}
	})
}
