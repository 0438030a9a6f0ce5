package coordinator_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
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

// loseAllCopies finishes the example, and leaves only a coordinator with an empty folder.
func (c *cluster) loseAllCopies() journal.Run {
	c.submitExample()
	run := c.finish("run")
	for _, name := range []string{"worker-0", first} {
		c.node(name).stop()
		must(0, os.RemoveAll(filepath.Join(c.dir, name)))(c.t)
	}
	c.startCoordinator(first)
	return run
}

// readAll asks for the blocks of all phases at once. The coordinator checks them against their digests.
func (c *cluster) readAll(run journal.Run, namesShares bool) {
	var shares []string
	for _, phase := range run.Phases {
		if namesShares {
			shares = append(shares, phase.Seal.SharesHash)
		}
	}
	var readers sync.WaitGroup
	for i, phase := range run.Phases {
		readers.Go(func() {
			if _, err := c.node(first).Blocks(c.ctx, run.Inputs, i, phase.Seal.Digest, shares); err != nil {
				c.t.Errorf("%s: %v", phase.Step, err)
			}
		})
	}
	readers.Wait()
}

func TestLostRecordsOfAllPhasesCostOnePass(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		run := c.loseAllCopies()
		c.startWorker("spare")
		c.readAll(run, true)
		if shards := c.metric("spare", "worker_shards_total", ""); shards != 4 {
			t.Errorf("%d shards were computed, and the run has 4", shards)
		}
	})
}

func TestAReaderNeverWaitsLongForAWorker(t *testing.T) {
	for _, namesShares := range []bool{true, false} {
		for _, lostMidway := range []bool{false, true} {
			inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
				run, began := c.loseAllCopies(), time.Now()
				if lostMidway {
					last := c.impostor(jobs.Model)
					go func() {
						for a := c.nextAssign(last); a.Collect != nil; a = c.nextAssign(last) {
							last.Send(link.Message{Reply: &link.Reply{Ticket: a.Ticket}})
						}
						last.Close()
					}()
				}
				c.readAll(run, namesShares)
				if took := time.Since(began); took > 15*time.Second {
					t.Errorf("shares named %t, worker lost midway %t: it took %v", namesShares, lostMidway, took)
				}
			})
		}
	}
}

func TestKeptSharesAreServedWithoutTheOtherPhases(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.submitExample()
		run := c.finish("run")
		must(0, c.node(first).Discard(c.ctx, []string{run.Phases[len(run.Phases)-1].Key}))(t)
		must(c.store.Write(c.ctx, journal.Command{Run: "run", Delete: &journal.Delete{Runs: []string{"run"}}}))(t)
		c.node("worker-0").stop()
		c.startWorker("spare")
		must(c.node(first).Shares(c.ctx, run.Inputs, 0, run.Phases[0].Seal.SharesHash))(t)
		if shards := c.metric("spare", "worker_shards_total", ""); shards != 0 {
			t.Errorf("%d shards were computed", shards)
		}
	})
}
