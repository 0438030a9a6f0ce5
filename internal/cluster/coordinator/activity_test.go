package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/journal/jobs"
)

func TestALeaderCountsTheWorkersOfItsPeersToo(t *testing.T) {
	inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
		for _, name := range slices.Concat(c.names, c.names) {
			c.impostorAt(name, jobs.Model)
		}
		c.awaitWorkers(4)
		c.submitExample()
		time.Sleep(time.Second / 3)
		got := c.node(c.run("run").Coordinator).Activities()
		if len(got) != 1 || got[0].Workers != 4 || got[0].Round == "" {
			t.Errorf("got %+v", got)
		}
	})
}
