package coordinator_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/cluster/worker"
)

func TestClonedWorkersSpreadAndAreEachListed(t *testing.T) {
	const clones = 30
	inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
		for i := range clones {
			c.startWorkerAs(fmt.Sprint("clone-", i), worker.Config{Name: "clone"})
		}
		c.awaitWorkers(clones)
		served := map[string]int{}
		for _, w := range c.node(first).Workers() {
			served[w.Coordinator]++
		}
		if len(served) != 2 {
			t.Errorf("they serve %v", served)
		}
	})
}
