package coordinator_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const (
	first      = "coordinator-0"
	fourShards = `groups:
  - {name: modern, count: 6000, restarts: [{mean_gap: 30d}]}
  - {name: forgetful, count: 2000, state: lost, restarts: [{mean_gap: 30d}]}
`
)

func parsePlan(t *testing.T, text string) *plan.Plan {
	return must(plan.Parse("plan.yaml", []byte(text)))(t)
}

func (c *cluster) submitExample() {
	c.submit("run", parsePlan(c.t, servicetest.Plan),
		must(population.Parse("population.yaml", []byte(fourShards)))(c.t), 1)
}

func digests(run journal.Run) (all []string) {
	for _, phase := range run.Phases {
		all = append(all, phase.Seal.Digest)
	}
	return all
}

// finishExample requires the digests that the example has without any cluster.
func (c *cluster) finishExample() journal.Run {
	c.t.Helper()
	const name = "run"
	run, alone := c.finish(name), servicetest.New()
	must(alone.Rehearse(c.ctx, service.RehearseRequest{
		Run: name, Seed: 1, Plan: must(c.store.Blob(c.ctx, run.Plan))(c.t),
		Population: must(c.store.Blob(c.ctx, run.Population))(c.t),
	}))(c.t)
	if got, want := digests(run), digests(alone.Compute(c.t, name)); !slices.Equal(got, want) {
		c.t.Errorf("the digests are %v, want %v", got, want)
	}
	return run
}

func TestRunWaitsForAWorkerOfItsModel(t *testing.T) {
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		other := c.impostor("another")
		c.submitExample()
		c.until("the claim", func() bool { return len(c.node(first).Leading()) == 1 })
		c.startWorker("late")
		c.finishExample()
		other.Close()
		for m, err := other.Receive(); err == nil; m, err = other.Receive() {
			if m.Assign != nil {
				t.Error("a worker of another model was given work")
			}
		}
	})
}

func TestWorkOfAFaultyWorkerIsDoneByOthers(t *testing.T) {
	for name, fault := range map[string]func(*cluster, *link.Link, *link.Assign){
		"dead":   func(_ *cluster, l *link.Link, _ *link.Assign) { l.Close() },
		"frozen": func(*cluster, *link.Link, *link.Assign) {},
		"failing": func(_ *cluster, l *link.Link, a *link.Assign) {
			l.Send(link.Message{
				Reply: &link.Reply{Ticket: a.Ticket, Failure: link.Failure(errors.New("out of order"))},
			})
		},
		"slow": func(c *cluster, l *link.Link, _ *link.Assign) {
			go func() {
				for parallel.Sleep(c.ctx, dispatch.TickEvery) {
					l.Send(link.Message{})
				}
			}()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 1, 2, func(_ *testing.T, c *cluster) {
				faulty := c.impostor(jobs.Model)
				c.awaitWorkers(3)
				c.submitExample()
				fault(c, faulty, c.nextAssign(faulty))
				c.finishExample()
			})
		})
	}
}

func TestRunOutlivesItsCoordinator(t *testing.T) {
	inCluster(t, 3, 0, func(t *testing.T, c *cluster) {
		c.submitExample()
		c.until("the claim", func() bool { return c.run("run").Coordinator != "" })
		old := c.run("run").Coordinator
		c.node(old).stop()
		c.startWorker("a")
		c.startWorker("b")
		if run := c.finishExample(); run.Coordinator == old {
			t.Errorf("%s is still the leader", old)
		}
	})
}

func TestARelayMergesTheResultsOfManyWorkers(t *testing.T) {
	inCluster(t, 2, 40, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second / 4) // for the coordinators to hear of each other's workers
		fortyShards := strings.Replace(fourShards, "6000", "78000", 1)
		resolvers := must(population.Parse("population.yaml", []byte(fortyShards)))(t)
		c.submit("run", parsePlan(t, servicetest.Plan), resolvers, 1)
		c.finishExample()
	})
}

func TestWorkersLeaveADeadCoordinator(t *testing.T) {
	inCluster(t, 2, 6, func(_ *testing.T, c *cluster) {
		c.node("coordinator-1").stop()
		c.until("the move", func() bool {
			return len(slices.DeleteFunc(c.node(first).Workers(), func(w link.Node) bool {
				return !w.Up || w.Coordinator != first
			})) == 6
		})
	})
}

func TestOnlyChangedPhasesAreComputed(t *testing.T) {
	for _, restart := range []string{"none", "with its disk", "without its disk"} {
		t.Run(restart, func(t *testing.T) {
			inCluster(t, 1, 2, func(t *testing.T, c *cluster) {
				c.submitExample()
				c.finish("run")
				if restart != "none" {
					c.node(first).stop()
					if restart == "without its disk" {
						must(0, os.RemoveAll(filepath.Join(c.dir, first)))(t)
					}
					c.startCoordinator(first)
				}
				before := c.metric(first, "coordinator_phases_total", "computed")
				longer := must(json.Marshal(parsePlan(t, strings.Replace(servicetest.Plan, "120d", "130d", 1))))(t)
				must(c.service.Amend(c.ctx, service.AmendRequest{Run: "run", Plan: longer}))(t)
				c.finishExample()
				if computed := c.metric(first, "coordinator_phases_total", "computed") - before; computed != 1 {
					t.Errorf("a later end had %d phases computed", computed)
				}
			})
		})
	}
}

// readBlocks reads the last phase, and returns how many of its blocks had to be rebuilt.
func (c *cluster) readBlocks(run journal.Run) int {
	c.t.Helper()
	before, phase := c.metric(first, "coordinator_blocks_rebuilt_total", ""), len(run.Phases)-1
	blocks := must(c.service.Blocks(c.ctx, run.Name, run.Phases[phase].Step, run.Phases[phase].Seal.Digest))(c.t)
	job := must(jobs.Load(c.ctx, c.store, run.Inputs))(c.t)
	records := 0
	for shard, block := range blocks {
		records += len(must(job.Records(shard, block))(c.t))
	}
	if int64(records) != run.Resolvers {
		c.t.Errorf("read %d records of %d", records, run.Resolvers)
	}
	return c.metric(first, "coordinator_blocks_rebuilt_total", "") - before
}

func TestBlocksSurviveDamageAndTheirWorkers(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.submitExample()
		run := c.finish("run")
		if rebuilt := c.readBlocks(run); rebuilt != 0 {
			t.Errorf("rebuilt %d blocks that were on disk", rebuilt)
		}

		c.node("worker-0").stop()
		c.awaitWorkers(0)
		for _, path := range must(filepath.Glob(filepath.Join(c.dir, "worker-0", "blocks", "*")))(t) {
			data := must(os.ReadFile(path))(t)
			data[len(data)-6] ^= 1
			must(0, os.WriteFile(path, data, 0o600))(t)
		}
		c.startWorker("worker-0")
		c.awaitWorkers(1)
		if damaged, again := c.readBlocks(run), c.readBlocks(run); damaged != 1 || again != 0 {
			t.Errorf("rebuilt %d blocks for one that was damaged, and then %d more", damaged, again)
		}

		c.node("worker-0").stop()
		c.awaitWorkers(0)
		if rebuilt := c.readBlocks(run); rebuilt < 4 {
			t.Errorf("rebuilt %d blocks with no worker left", rebuilt)
		}
	})
}

func TestOnlyRunsThatWillBeReadKeepTheirBlocksInTheBackground(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		p, resolvers := parsePlan(t, servicetest.Plan), must(population.Parse("population.yaml", []byte(fourShards)))(t)
		must(c.service.Rehearse(c.ctx, service.RehearseRequest{
			Run: "swept", Plan: must(json.Marshal(p))(t),
			Population: must(service.Upload(c.ctx, c.service, resolvers))(t), Background: true,
		}))(t)
		if rebuilt := c.readBlocks(c.finish("swept")); rebuilt < 4 {
			t.Errorf("rebuilt only %d blocks of a sweep's run", rebuilt)
		}
		p.End++
		must(c.service.Branch(c.ctx, service.BranchRequest{
			Run: "swept", At: p.Steps[0].ID, Name: "branch", Plan: must(json.Marshal(p))(t),
			Rehearse: true, Background: true,
		}))(t)
		if rebuilt := c.readBlocks(c.finish("branch")); rebuilt != 0 {
			t.Errorf("rebuilt %d blocks of a branch", rebuilt)
		}
		const trial = "trial" + journal.RecordsSuffix
		must(c.service.Rehearse(c.ctx, service.RehearseRequest{
			Run: trial, Plan: must(json.Marshal(p))(t),
			Population: must(service.Upload(c.ctx, c.service, resolvers))(t),
			Seed:       1, Background: true,
		}))(t)
		if rebuilt := c.readBlocks(c.finish(trial)); rebuilt != 0 {
			t.Errorf("rebuilt %d blocks of a trial that asked for its records", rebuilt)
		}
	})
}

func TestLostSharesAreComputedAgain(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.submitExample()
		run := c.finish("run")
		c.node(first).stop()
		must(0, os.RemoveAll(filepath.Join(c.dir, first)))(t)
		c.startCoordinator(first)
		hash := run.Phases[2].Seal.SharesHash
		if shares := must(c.node(first).Shares(c.ctx, run.Inputs, 2, hash))(t); journal.Hash(shares) != hash {
			t.Error("they differ from the sealed ones")
		}
	})
}

func TestNothingIsHandedOutAgainstTheSeal(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.submitExample()
		run := c.finish("run")
		if _, err := c.node(first).Blocks(c.ctx, run.Inputs, 0, "another digest", nil); !errors.Is(err,
			dispatch.ErrConflict) {
			t.Errorf("blocks: got %v", err)
		}
		if _, err := c.node(first).Shares(c.ctx, run.Inputs, 0, "another hash"); !errors.Is(err, dispatch.ErrConflict) {
			t.Errorf("shares: got %v", err)
		}
	})
}

// One worker holds the round up, so that the others have finished when a coordinator is lost.
func TestFinishedShardsOutliveACoordinator(t *testing.T) {
	shardsComputed := func(t *testing.T, lost string) (shards int) {
		inCluster(t, 2, 3, func(_ *testing.T, c *cluster) {
			stuck := c.impostor(jobs.Model)
			c.awaitWorkers(4)
			time.Sleep(time.Second / 4) // for the coordinators to hear that both are able
			c.submitExample()
			c.nextAssign(stuck)
			time.Sleep(time.Second / 4)
			if lost != "" {
				c.node(lost).stop()
			}
			stuck.Close()
			c.finishExample()
			for i := range 3 {
				shards += c.metric(fmt.Sprint("worker-", i), "worker_shards_total", "round")
			}
		})
		return shards
	}
	want := shardsComputed(t, "")
	for _, lost := range []string{first, "coordinator-1"} {
		if got := shardsComputed(t, lost); got != want {
			t.Errorf("without %s, %d shards were computed, not %d", lost, got, want)
		}
	}
}

func TestASuccessorDoesNotCountOrSolveAgain(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		inCluster(t, 2, 1, func(t *testing.T, c *cluster) {
			time.Sleep(time.Second / 4) // for the coordinators to hear that both are able
			c.node("worker-0").stop()
			c.submitExample()
			c.until("the claim", func() bool { return c.run("run").Coordinator != "" })
			leader := c.run("run").Coordinator
			stuck := c.impostorAt(leader, jobs.Model)
			census := c.nextAssign(stuck)
			c.startWorker("early")
			c.awaitWorkers(2)
			refusal := &link.Reply{Ticket: census.Ticket, Failure: link.Failure(errors.New("not now"))}
			stuck.Send(link.Message{Reply: refusal})
			for a := census; a.Key == census.Key; {
				a = c.nextAssign(stuck)
			}
			c.node("early").stop()
			for _, name := range c.names {
				if restarted && name != leader {
					c.node(name).stop()
					c.startCoordinator(name)
				}
			}
			time.Sleep(time.Second / 2)
			c.node(leader).stop()
			synctest.Wait() // Until its relay has noticed, a new worker is also given the lost leader's range.
			c.startWorker("late")
			c.finishExample()
			if shards := c.metric("late", "worker_shards_total", "round"); shards != 4 {
				t.Errorf("restarted %t: %d shards were computed after the loss, not 4", restarted, shards)
			}
		})
	}
}

func TestRepeatedErrorStopsOnlyItsRun(t *testing.T) {
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		broken := c.impostor(jobs.Model)
		go func() {
			for m, err := broken.Receive(); err == nil; m, err = broken.Receive() {
				reply := link.Message{}
				if m.Assign != nil {
					reply.Reply = &link.Reply{
						Ticket: m.Assign.Ticket, Failure: link.Failure(errors.New("panic: planted")),
					}
				}
				broken.Send(reply)
			}
		}()
		c.submit("bad", parsePlan(t, servicetest.Plan),
			must(population.Parse("population.yaml", []byte(fourShards)))(t), 2)
		c.until("the halt", func() bool { return !c.run("bad").Pending() })
		if err := c.run("bad").Stopped(); !strings.Contains(fmt.Sprint(err), "impostor: panic: planted") {
			t.Errorf("got %v", err)
		}
		broken.Close()
		c.startWorker("sound")
		c.submitExample()
		c.finishExample()
	})
}

// A coordinator that once got a wrong result must not offer it again from its cache.
func TestTheAlarmsAdviceWorks(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.node(first).stop()
		c.submitExample()
		run := must(c.store.Claim(c.ctx, journal.Claim{Run: "run", Coordinator: "faulty"}))(t)
		wrong := report.Phase{
			Step: journal.Baseline, Complete: true, Digest: "wrong", Counts: report.Counts{Validates: run.Resolvers},
		}
		must(c.store.Seal(c.ctx, journal.Sealing{
			Run: "run", Epoch: run.Epoch, Seals: []journal.Seal{{Key: run.Phases[0].Key, Report: wrong}},
		}))(t)
		c.startCoordinator(first)
		c.until("the alarm", func() bool { return c.run("run").Alarm != "" })
		time.Sleep(time.Second)
		if kept := must(filepath.Glob(filepath.Join(c.dir, first, "outcomes", "*")))(t); len(kept) > 0 {
			t.Errorf("it kept %d outcomes of the stopped run", len(kept))
		}
		must(c.service.Delete(c.ctx, service.RunRequest{Run: "run"}))(t)
		c.submitExample()
		c.finishExample()
	})
}

func TestDeleteRemovesTheCopiesToo(t *testing.T) {
	inCluster(t, 2, 3, func(t *testing.T, c *cluster) {
		copies := func() int {
			time.Sleep(time.Second)
			return len(must(filepath.Glob(filepath.Join(c.dir, "*", "*", "*.items*")))(t))
		}
		c.submitExample()
		c.finish("run")
		longer := must(json.Marshal(parsePlan(t, strings.Replace(servicetest.Plan, "120d", "130d", 1))))(t)
		must(c.service.Amend(c.ctx, service.AmendRequest{Run: "run", Plan: longer}))(t) // It supersedes a phase.
		c.finish("run")
		before := copies()
		must(c.service.Delete(c.ctx, service.RunRequest{Run: "run"}))(t)
		if after := copies(); before == 0 || after > 0 {
			t.Errorf("%d files became %d", before, after)
		}
	})
}

func TestRestingWorkersStayAndAnswerAtOnce(t *testing.T) {
	inCluster(t, 2, 100, func(t *testing.T, c *cluster) {
		before := c.dials.Load()
		time.Sleep(20 * time.Second)
		began := time.Now()
		c.submitExample()
		c.finishExample()
		took := time.Since(began)
		time.Sleep(10 * time.Second)
		if dials := c.dials.Load() - before; dials > 0 || took > dispatch.TickEvery {
			t.Errorf("the workers dialled %d times more, and the run spent %v waiting", dials, took)
		}
	})
}

func TestARetryDoesNotCountOrSolveAgain(t *testing.T) {
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.node("worker-0").stop()
		c.submitExample()
		failing := c.impostor(jobs.Model)
		refuse := func(a *link.Assign) {
			failing.Send(link.Message{Reply: &link.Reply{Ticket: a.Ticket, Failure: link.Failure(errors.New("not now"))}})
		}
		a := c.nextAssign(failing)
		c.startWorker("early")
		c.awaitWorkers(2)
		for census := a.Key; a.Key == census; a = c.nextAssign(failing) {
			refuse(a) // The census may have been cut anew, and a worker that sat on it would be shunned.
		}
		c.node("early").stop()
		go func() {
			refuse(a)
			for m, err := failing.Receive(); err == nil; m, err = failing.Receive() {
				if m.Assign != nil {
					refuse(m.Assign)
				}
			}
		}()
		c.until("the failure", func() bool { return len(c.node(first).Leading()) == 0 })
		failing.Close()
		c.startWorker("late")
		c.finishExample()
		if shards := c.metric("late", "worker_shards_total", "round"); shards != 4 {
			t.Errorf("%d shards were computed after the failure, not 4", shards)
		}
	})
}
