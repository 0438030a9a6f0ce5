package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/zeebo/xxh3"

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
	node.Threads = c.config.Threads
	config := worker.Config{Log: c.log, Memory: c.config.Memory, Stolen: c.config.Stolen}
	near, far := link.Pipe()
	near.AnswerCalls(c.answerWorker)
	return podium{
		Podium: worker.NewPodium(node, c.jobs, config),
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

const (
	// A podium has podiumsPart of its coordinator's threads, and the links have the rest.
	podiumsPart = 0.75
	// Each further play counts as playsPart of one, since it mostly waits for its troupes.
	playsPart = 0.5
	// Among podiums, the leader's counts for less: it also adds up the rounds, and a play elsewhere outlives it.
	leadersPart = 0.6
)

// podiums lists those that could conduct a play. The lock is held.
func (c *Coordinator) podiums(p *ledPlay) (all []candidate) {
	if p.workersOnly || p.failures > 0 {
		return nil
	}
	theft := c.theft()
	for m, node := range c.livePodiums {
		podium := candidate{Node: node, lot: xxh3.HashStringSeed(node.Instance, xxh3.HashString(p.key))}
		podium.plays, podium.rank = len(node.Conducts), theft.ofPodium(node.Stolen)
		for _, other := range c.plays {
			if other.conductor == node.Instance && !slices.Contains(node.Conducts, other.key) {
				podium.plays++
			}
		}
		podium.leads = !m.peer
		if !m.isStranded() && !slices.Contains(p.deposed, node.Instance) {
			all = append(all, podium)
		}
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(a.lot, b.lot) })
	return all
}

// strongerPodium returns the best that would conduct a crew more quickly than an idle worker with some threads and
// memory, or nil. The worker has a head start, which is greater in a small crew: its own troupe needs no network.
func strongerPodium(podiums []candidate, threads int, memory int64, workers int, p *ledPlay) (best *candidate) {
	if workers < 2 || p.shards < fewestShardsShared {
		return nil
	}
	least, most := float64(threads)*(1+2/float64(workers)), 0.0
	for i, podium := range podiums {
		free := podiumsPart * float64(podium.Threads) / (1 + playsPart*float64(podium.plays))
		worth := podium.rank * min(free, conductorsThreads)
		if worth <= least || podium.Memory/int64(1+podium.plays) < min(memory, p.footprint.Alone()) {
			continue
		}
		if podium.leads {
			worth *= leadersPart
		}
		if worth > most {
			best, most = &podiums[i], worth
		}
	}
	return best
}

// hasOutgrown reports whether a worker conducts a wide crew, which a far stronger podium could take over. It may have
// begun alone, or before the coordinators had all come.
func (c *Coordinator) hasOutgrown(p *ledPlay) bool {
	const wide, far = 10, 2
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.onPodium || len(p.crew) <= wide {
		return false
	}
	for _, node := range c.liveWorkers {
		if node.Instance == p.conductor {
			return strongerPodium(c.podiums(p), far*node.Threads, node.Memory, len(p.crew), p) != nil
		}
	}
	return false
}
