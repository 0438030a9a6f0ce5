package coordinator_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/cluster/link"
)

// The watched worker has the most memory, and so a troupe.
func TestATroupeWithASpareIsNotCastAgain(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	want := digestsAlone(t, echoingStorm)
	for name, fault := range map[string]func(*cluster){
		"it dies":    func(c *cluster) { c.node("watched").stop() },
		"it freezes": func(*cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
				c.strengthen(c.names...)
				wire := &tripwire{freezes: true, conducts: true, trip: func() { fault(c) }}
				wire.meddle = func(call *link.Call) {
					if call.Cue != nil && call.Cue.Worker != "watched" {
						t.Errorf("it has a spare of %q", call.Cue.Worker)
					}
				}
				workers := c.startCrew(30, wire)
				c.submit("storm", p, pop, 1)
				if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" || !wire.tripped() {
					t.Errorf("after %d cues (-alone +cluster):\n%s", wire.cues.Load(), diff)
				}
				cast, spares := 0, 0
				for _, name := range workers {
					cast += c.metric(name, "worker_shards_total", "play")
					spares += c.metric(name, "worker_shards_total", "spare")
				}
				if cast != spares || cast == 0 {
					t.Errorf("%d shards were cast, and %d as spares", cast, spares)
				}
			})
		})
	}
}
