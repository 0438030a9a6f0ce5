package coordinator_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

func TestARelayDropsTheRoundOfALeaderThatHasLostItsRun(t *testing.T) {
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		near, far := net.Pipe()
		frozen := link.Over(far)
		defer frozen.Close()
		relay := must(coordinator.New(coordinator.Config{
			Name: "relay", Dir: t.TempDir(), Journal: c.store, Peers: []string{"frozen"},
			Dial: func(ctx context.Context, _ string) (io.ReadWriteCloser, error) { return near, ctx.Err() },
		}))(t)
		c.start("relay", &node{Coordinator: relay}, relay.Run)
		frozen.Send(link.Message{Hello: &link.Node{Model: jobs.Model, Protocol: link.Protocol}})
		frozen.Send(link.Message{Assign: &link.Assign{
			Order:  link.Order{Key: "task", Claim: journal.Claim{Run: "run", Coordinator: "frozen"}},
			Ticket: 1, Shards: dispatch.Range{To: 1},
		}})
		time.Sleep(time.Second)
		c.submitExample()
		var reply *link.Reply
		for reply == nil {
			reply = must(frozen.Receive())(t).Reply
		}
		if reply.Failure == nil || reply.Failure.Kind != fault.Unavailable || c.run("run").Coordinator == "" {
			t.Errorf("got %+v", reply)
		}
	})
}
