package coordinator_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/journaltest"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

// A cluster is real coordinators and workers in one process, joined by byte streams.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	dir     string
	store   *journal.Store
	service *service.Local
	names   []string // of the coordinators, which are also their addresses
	dials   atomic.Int64
	// deadline ends ctx.
	deadline *time.Timer
	// guard, unless nil, is that of the coordinators that are started from now on.
	guard *memory.Guard
	// together tells them that a worker shares their process.
	together bool
	// threads and log are theirs too.
	threads int
	log     func(node string) *slog.Logger
	// stolen holds the share that the hosts of some nodes take, by name.
	stolen map[string]float64
	// overhear, unless nil, is given every call on the links of workers. It is set before they start.
	overhear func(*link.Call)

	mu    sync.Mutex
	nodes map[string]*node
}

type node struct {
	*coordinator.Coordinator // nil for a worker
	ctx                      context.Context
	stop                     func()
	metrics                  *prometheus.Registry
}

// patience is how long a cluster may take over one story.
const patience = 2 * time.Minute

func newCluster(t *testing.T, coordinators, workers int) *cluster {
	ctx, cancel := context.WithCancel(t.Context())
	c := &cluster{t: t, ctx: ctx, dir: t.TempDir(), store: journaltest.New(), nodes: map[string]*node{}}
	c.deadline = time.AfterFunc(patience, cancel)
	t.Cleanup(func() { c.deadline.Stop() })
	for i := range coordinators {
		c.names = append(c.names, fmt.Sprint("coordinator-", i))
	}
	for _, name := range c.names {
		c.startCoordinator(name)
	}
	c.service = service.NewLocal(service.Config{Store: c.store, Compute: c.node(first)})
	for i := range workers {
		c.startWorker(fmt.Sprint("worker-", i))
	}
	c.awaitWorkers(workers)
	return c
}

// bubbleThreads, unless zero, limits the threads of inCluster.
var bubbleThreads int

// inCluster runs a test on a clock that stands still while anything computes, so that a busy machine cannot upset it.
func inCluster(t *testing.T, coordinators, workers int, test func(*testing.T, *cluster)) {
	// The journal's compressor makes its channels on first use, and they must belong to no one test.
	must(journal.Sealing{Seals: make([]journal.Seal, 1)}.Pack())(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(bubbleThreads))
	synctest.Test(t, func(t *testing.T) { test(t, newCluster(t, coordinators, workers)) })
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (c *cluster) start(name string, n *node, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	n.ctx, n.stop = ctx, func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(n.stop)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[name] = n
	running.Go(func() {
		if err := run(ctx); err != nil {
			c.t.Error(err)
		}
	})
}

func (c *cluster) node(name string) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[name]
}

func (c *cluster) startCoordinator(name string) {
	n := &node{metrics: prometheus.NewRegistry()}
	var log *slog.Logger
	if c.log != nil {
		log = c.log(name)
	}
	n.Coordinator = must(coordinator.New(coordinator.Config{
		Threads: c.threads, Log: log, Stolen: func() float64 { return c.stolen[name] }, Together: c.together,
		Name: name, Dir: filepath.Join(c.dir, name), Journal: c.store, Metrics: n.metrics, Memory: c.guard,
		Peers: slices.DeleteFunc(slices.Clone(c.names), func(peer string) bool { return peer == name }),
		Dial:  c.dialer((*coordinator.Coordinator).ServePeer),
	}))(c.t)
	c.start(name, n, n.Run)
}

func (c *cluster) startWorker(name string) {
	c.startWorkerAs(name, worker.Config{Name: name, Instance: name})
}

func (c *cluster) startWorkerAs(name string, config worker.Config) {
	dial := c.dialer((*coordinator.Coordinator).ServeWorker)
	if c.overhear != nil {
		dial = c.through(func(link.Message) bool { return true })
	}
	c.startWorkerBy(name, config, dial)
}

func (c *cluster) startWorkerBy(name string, config worker.Config, dial link.Dialer) {
	n := &node{metrics: prometheus.NewRegistry()}
	config.Dir, config.Metrics = filepath.Join(c.dir, name), n.metrics
	config.Threads, config.Stolen = 1, func() float64 { return c.stolen[name] }
	w := must(worker.New(config))(c.t)
	c.start(name, n, func(ctx context.Context) error {
		defer w.Close()
		return w.Run(ctx, c.names, dial)
	})
}

func (c *cluster) dialer(serve func(*coordinator.Coordinator, context.Context, *link.Link)) link.Dialer {
	return func(ctx context.Context, address string) (io.ReadWriteCloser, error) {
		n := c.node(address)
		if n == nil || n.ctx.Err() != nil || ctx.Err() != nil {
			return nil, net.ErrClosed
		}
		c.dials.Add(1)
		near, far := net.Pipe()
		go serve(n.Coordinator, n.ctx, link.Over(far))
		return near, nil
	}
}

// through is a dialer that shows each message between a worker and its coordinator to a filter, which may change it.
func (c *cluster) through(passes func(link.Message) bool) link.Dialer {
	relay := func(from, to *link.Link) {
		defer to.Close()
		for m, err := from.Receive(); err == nil; m, err = from.Receive() {
			if m.Call != nil && c.overhear != nil {
				c.overhear(m.Call)
			}
			if passes(m) {
				to.Send(m)
			}
		}
	}
	return c.dialer(func(leader *coordinator.Coordinator, ctx context.Context, toWorker *link.Link) {
		toCoordinator, far := link.Pipe()
		go relay(toWorker, toCoordinator)
		go relay(toCoordinator, toWorker)
		leader.ServeWorker(ctx, far)
	})
}

// impostor joins the first coordinator as a worker, and leaves it to the test to answer.
func (c *cluster) impostor(model string) *link.Link { return c.impostorAt(c.names[0], model) }

func (c *cluster) impostorAt(name, model string) *link.Link {
	near, far := link.Pipe()
	c.t.Cleanup(near.Close)
	go c.node(name).ServeWorker(c.ctx, far)
	near.Send(link.Message{
		Status: &link.Status{Node: link.Node{
			Name: "impostor", Instance: rand.Text(), Model: model, Protocol: link.Protocol, Threads: 1,
		}},
	})
	return near
}

func (c *cluster) nextAssign(l *link.Link) *link.Assign {
	for {
		if m := must(l.Receive())(c.t); m.Assign != nil {
			return m.Assign
		}
		l.Send(link.Message{})
	}
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	for !done() {
		if !parallel.Sleep(c.ctx, 5*time.Millisecond) {
			c.t.Fatal("timed out waiting for ", what)
		}
	}
}

// awaitWorkers waits until every running coordinator knows of this many live workers.
func (c *cluster) awaitWorkers(count int) {
	c.t.Helper()
	for _, name := range c.names {
		n := c.node(name)
		c.until("the workers", func() bool {
			return n.ctx.Err() != nil ||
				len(slices.DeleteFunc(n.Workers(), func(w link.Node) bool { return !w.Up })) == count
		})
	}
}

func (c *cluster) submit(name string, p *plan.Plan, pop *population.Population, seed uint64) {
	c.t.Helper()
	must(c.service.Rehearse(c.ctx, service.RehearseRequest{
		Run: name, Seed: seed, Plan: must(json.Marshal(p))(c.t),
		Population: must(service.Upload(c.ctx, c.service, pop))(c.t),
	}))(c.t)
}

func (c *cluster) run(name string) journal.Run { return must(c.store.Run(c.ctx, name))(c.t) }

func (c *cluster) finish(name string) journal.Run {
	c.t.Helper()
	c.until("the end of "+name, func() bool { return !c.run(name).Pending() })
	run := c.run(name)
	if run.FirstUnsealed() != len(run.Phases) {
		c.t.Fatalf("the run stopped: %s", run.Alarm)
	}
	return run
}

// metric sums a node's counters of one name whose label, if they have one, has this value.
func (c *cluster) metric(node, name, label string) (sum int) {
	for _, family := range must(c.node(node).metrics.Gather())(c.t) {
		for _, m := range family.GetMetric() {
			if family.GetName() == "rollcall_"+name && (label == "" || m.GetLabel()[0].GetValue() == label) {
				sum += int(m.GetCounter().GetValue())
			}
		}
	}
	return sum
}
