package coordinator_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
)

// update amends a run, and requires the reports that its inputs have without any cluster.
// It returns how many rounds were revised.
func (c *cluster) update(name, rows string) (revised int) {
	c.t.Helper()
	count := func() (sum int) {
		for _, name := range c.names {
			sum += c.metric(name, "coordinator_rounds_revised_total", "verdicts")
		}
		return sum
	}
	before := count()
	must(c.service.Amend(c.ctx, service.AmendRequest{Run: name, Update: must(json.Marshal(rows))(c.t)}))(c.t)
	run := c.finish(name)
	want, _, err := must(jobs.Load(c.ctx, c.store, run.Inputs))(c.t).Run(c.ctx, engine.Options{Threads: 2})
	for i, phase := range must(want, err)(c.t) {
		sealed := must(c.store.Blob(c.ctx, run.Phases[i].Seal.Report))(c.t)
		if diff := cmp.Diff(string(must(json.Marshal(phase))(c.t)), string(sealed)); diff != "" {
			c.t.Fatalf("after %q: %s", rows, diff)
		}
	}
	return count() - before
}

func TestASmallUpdateNeedsNoRoundOfVerdicts(t *testing.T) {
	ids := make([]string, population.ShardSize+100)
	for i := range ids {
		ids[i] = fmt.Sprint("r", i)
	}
	// The chunks' coders make their channels on first use, and those must belong to no one test.
	inventory := must(population.Parse("rows.csv", []byte("id\n"+strings.Join(ids, "\n"))))(t)
	inCluster(t, 2, 2, func(t *testing.T, c *cluster) {
		const settle = 5 * time.Second // Until all nodes know each other, the run may change its leader.
		time.Sleep(settle)
		c.submit("run", parsePlan(t, servicetest.Plan), inventory, 1)
		c.finish("run")
		for _, rows := range []string{"id,updates\nr7,manual", "id,upstream\nnewcomer,r7", "id,updates\nr7,automatic"} {
			if c.update("run", rows) != 1 {
				t.Errorf("%q took a round", rows)
			}
		}
		censuses := func() int {
			const name = "coordinator_rounds_revised_total"
			return c.metric(c.names[0], name, "census") + c.metric(c.names[1], name, "census")
		}
		for _, rows := range []string{"id,owner\nr1,Bank", "id,tcp,edns\nr3,no,512", "id,upstream\nr4,r5"} {
			before := censuses()
			if c.update("run", rows) != 1 || censuses() == before {
				t.Errorf("%q took a round", rows)
			}
		}
		run := c.run("run")
		for _, name := range c.names {
			must(c.node(name).Blocks(c.ctx, run.Inputs, 0, run.Phases[0].Seal.Digest, nil))(t)
			if rebuilt := c.metric(name, "coordinator_blocks_rebuilt_total", ""); rebuilt > 0 {
				t.Errorf("%s rebuilt %d blocks", name, rebuilt)
			}
		}
		for _, branch := range []string{"a", "b", "c"} { // Some get another leader than their parent.
			must(c.service.Branch(c.ctx, service.BranchRequest{Run: "run", At: "publish", Name: branch, Rehearse: true}))(t)
			if c.update(branch, "id,updates\nr6"+branch+",manual") != 1 {
				t.Errorf("the first update of branch %s took a round", branch)
			}
		}
		if c.update("run", "id,users\n"+strings.Join(ids, ",2\n")+",2") != 0 {
			t.Error("the leader took on an update of everybody")
		}
		for _, name := range []string{"worker-0", "worker-1"} {
			c.node(name).stop()
			must(0, os.RemoveAll(filepath.Join(c.dir, name)))(t)
			c.startWorker(name)
		}
		time.Sleep(settle)
		if c.update("run", "id,updates\nr8,manual") != 0 || c.update("run", "id,updates\nr9,manual") != 1 {
			t.Error("lost records should cost one round")
		}
	})
}

// The threshold of a burst rises with the number of resolvers, even of those that send nothing to the root.
func TestAnUpdateThatChangesNoQueryRevisesTheCensus(t *testing.T) {
	ids := make([]string, 35999)
	for i := range ids {
		ids[i] = fmt.Sprint("r", i)
	}
	inventory := must(population.Parse("rows.csv", []byte("id\n"+strings.Join(ids, "\n"))))(t)
	inCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		defer time.Sleep(time.Second) // The memory guard looks once more after a write.
		time.Sleep(5 * time.Second)
		c.submit("run", parsePlan(t, strings.Replace(servicetest.Plan, "48h", "1h", 1)), inventory, 1)
		c.finish("run")
		c.update("run", "id,upstream\nr1,r7")
		c.update("run", "id,upstream\nrouter,r7")
	})
}
