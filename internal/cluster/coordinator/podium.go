package coordinator

import (
	"context"
	"crypto/rand"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
)

// A podium is where a coordinator conducts. Any leader briefs it like a worker, but it is in no pool and on no list.
type podium struct {
	worker.Podium
	// member has the coordinator's end of their link, and far is the other.
	member *member
	far    *link.Link
}

func (c *Coordinator) newPodium() podium {
	node := c.node
	node.Instance, node.Coordinator = rand.Text(), node.Name
	node.Threads, node.Memory = c.config.Threads, memory.Budget()
	near, far := link.Pipe()
	near.AnswerCalls(c.answerWorker)
	return podium{
		Podium: worker.NewPodium(node, c.jobs, c.config.Memory, c.log),
		member: &member{link: near, heard: context.Background()}, far: far,
	}
}

// servePodium returns when ctx ends.
func (c *Coordinator) servePodium(ctx context.Context) {
	near := c.podium.member.link
	context.AfterFunc(ctx, near.Close)
	c.tasks.Go(func() { c.podium.Serve(c.podium.far) })
	for _, err := near.Receive(); err == nil; {
		_, err = near.Receive() // Only its calls matter.
	}
}

// ownPodium is nil while the coordinator has no workers. They leave one that is cut off, whose plays' rounds would
// never end. The lock is held.
func (c *Coordinator) ownPodium() *link.Node {
	if c.config.Threads == 0 || c.pool.Threads(true) == 0 {
		return nil
	}
	return c.podium.Node()
}

// livePodiums is as liveWorkers.
func (c *Coordinator) livePodiums(yield func(*member, *link.Node) bool) {
	if own := c.ownPodium(); own != nil && !yield(c.podium.member, own) {
		return
	}
	for _, m := range c.members {
		theirs := m.status.Podium
		if theirs != nil && m.silent < dispatch.Silence && theirs.Mismatch() == "" && !yield(m, theirs) {
			return
		}
	}
}
