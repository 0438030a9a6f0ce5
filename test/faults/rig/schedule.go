//go:build linux

package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

// Event is something that a schedule did to the cluster.
type Event struct {
	At    time.Duration
	What  string
	Nodes []string
}

func (e Event) String() string { return fmt.Sprintf("%7.3f s  %s %v", e.At.Seconds(), e.What, e.Nodes) }

// Break draws faults from the seed until ctx ends, and returns once all are undone. Faults overlap, but
// take turns on a node. The seed fixes their kinds, times and lengths; who leads at the time, it cannot.
func (c *Cluster) Break(ctx context.Context, seed uint64, start time.Time) []Event {
	return c.BreakStretched(ctx, seed, start, 1)
}

// BreakStretched is Break with the same faults, and each gap and length multiplied by stretch.
func (c *Cluster) BreakStretched(ctx context.Context, seed uint64, start time.Time, stretch float64) []Event {
	diary := &diary{start: start}
	var faults sync.WaitGroup
	draw := func(stream uint64, kinds ...func(*episode)) {
		random := rand.New(rand.NewPCG(seed, stream))
		between := func(low, high time.Duration) time.Duration {
			return time.Duration(stretch * float64(int64(low)+random.Int64N(int64(high-low))))
		}
		for clients.Sleep(ctx, between(200*time.Millisecond, 1600*time.Millisecond)) {
			e := &episode{
				Cluster: c, diary: diary, ctx: ctx,
				random: rand.New(rand.NewPCG(seed, random.Uint64())),
				length: between(100*time.Millisecond, 3*time.Second),
			}
			fault := kinds[random.IntN(len(kinds))]
			faults.Go(func() {
				defer e.release()
				fault(e)
			})
		}
	}
	faults.Go(func() { draw(0, faultKinds...) })
	faults.Go(func() { draw(1, (*episode).delayWrites) })
	faults.Wait()
	return diary.events
}

type diary struct {
	start  time.Time
	mu     sync.Mutex
	events []Event
}

// episode is one fault, from its start until it is undone.
type episode struct {
	*Cluster
	diary  *diary
	ctx    context.Context
	random *rand.Rand
	length time.Duration
	taken  []*node
}

func (e *episode) note(what string, nodes []string) {
	e.diary.mu.Lock()
	defer e.diary.mu.Unlock()
	if len(nodes) > 0 {
		e.diary.events = append(e.diary.events, Event{time.Since(e.diary.start), what, nodes})
	}
}

func (e *episode) hold() { clients.Sleep(e.ctx, e.length) }

func (e *episode) coin() bool { return e.random.IntN(2) == 0 }

// take waits until no other fault acts on these nodes. An episode calls it once.
func (e *episode) take(nodes []*node) []*node {
	for _, n := range e.nodes() { // one order for everybody, against deadlock
		if slices.Contains(nodes, n) {
			n.busy.Lock()
			e.taken = append(e.taken, n)
		}
	}
	return nodes
}

func (e *episode) release() {
	for _, n := range e.taken {
		n.busy.Unlock()
	}
}

func (e *episode) shuffled(nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	e.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// leaderFirst shuffles nodes, and puts one that leads in front.
func (e *episode) leaderFirst(nodes []*node) []*node {
	return e.withLeaderFirst(e.ctx, e.shuffled(nodes))
}

func (c *Cluster) withLeaderFirst(ctx context.Context, nodes []*node) []*node {
	for _, status := range Status(ctx, c.binary, c.monitor.File) {
		if i := slices.Index(names(nodes), status.Name); i >= 0 && status.Leader {
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
	}
	return nodes
}

// victims draws the journal's leader, a minority of replicas, a coordinator, both, or a worker.
func (e *episode) victims() []*node {
	switch e.random.IntN(6) {
	case 0, 1:
		return e.leaderFirst(e.replicas)[:1]
	case 2:
		return e.minority()
	case 3:
		return e.leaderFirst(e.coordinators)[:1]
	case 4:
		return e.coordinators[e.random.IntN(2):]
	default:
		return e.shuffled(e.workers)[:1]
	}
}

func (e *episode) minority() []*node {
	return e.shuffled(e.replicas)[:1+e.random.IntN(e.tolerated())]
}
