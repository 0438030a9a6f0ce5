package replica_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

func TestALoneReplicaTakesUploadsForFreshAfterARestart(t *testing.T) {
	c, blob := startCluster(t, "lone", 1), []byte("chunk")
	before := time.Now()
	check(t, c.members[0].node().PutBlobs(t.Context(), [][]byte{blob}))
	for _, brief := range []bool{false, true} {
		c.stop(0)
		cfg := c.config(0)
		cfg.Brief = brief
		node := must.Have(replica.Start(cfg))
		c.members[0].running.Store(node)
		if at := node.Arrival(sha256.Sum256(blob)); at.Before(before) != brief {
			t.Errorf("with brief %v, it dates the upload to %v", brief, at)
		}
	}
}
