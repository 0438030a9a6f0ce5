// Package coordinator leads rehearsals and looks after a share of the workers.
//
// The decisions are made by two state machines: lead.Machine says which runs to
// claim and seal, and dispatch.Pool says who computes what. This package feeds
// them events under one lock and carries out their actions.
//
// Every coordinator also works for each of its peers, as if it were one large
// worker: it shares the peer's range among its own workers and sends back their
// results, merged if they are many. So a leader hears from its own workers and a few peers, however
// large the cluster is, and the journal hears from no worker at all.
//
// It hires workers for each play (plays.go, staffing.go), and passes their calls on (calls.go). Where it is the
// stronger machine it conducts, for any leader (podium.go), but it simulates no resolver.
//
// A coordinator's folder holds only copies. Losing it costs recomputation.
package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// Config describes a coordinator. Log and Metrics may be nil, and so may Dial without Peers.
type Config struct {
	Name    string
	Dir     string
	Journal journal.Journal
	// Peers holds the addresses of the other coordinators.
	Peers   []string
	Dial    link.Dialer
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Threads is how many it has for conducting. Without any, it leaves that to the workers.
	Threads int
	// Stolen, unless nil, returns that of its link.Node.
	Stolen func() float64
	// Memory, unless nil, keeps the process within its budget.
	Memory *memory.Guard
	// Embedded is set inside an operator's command. It leaves the runs alone for which nobody is waiting.
	Embedded bool
	// Together is set if a worker runs in this process, and within its budget.
	Together bool
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	config   Config
	node     link.Node
	log      *slog.Logger
	blobs    *blobs
	jobs     *jobs.Cache
	outcomes *outcomes
	// shelved holds the items of all shelves, whoever has led their runs.
	shelved *store.Store
	podium  podium
	metrics metrics
	tasks   sync.WaitGroup // what Run has started
	turns   sync.Map       // from a turn to a channel that closes when it is over

	mu       sync.Mutex // guards the rest
	machine  *lead.Machine
	pool     *dispatch.Pool[*link.Answer]
	members  map[dispatch.MemberID]*member
	departed map[string]sighting // its own workers, by name
	lastUp   map[string]sighting // the workers of the whole cluster, by name
	rounds   map[dispatch.RoundID]*openRound
	plays    []*ledPlay
	routes   map[string]*member // by the instance of a worker; nil once it may be out of date
	speeds   speeds
	began    time.Time
	idle     int // ticks without a round
	resting  bool
	leading  map[string]*ledRun
	relays   map[string]context.CancelFunc // by the address of the peer
	peers    []string                      // as SetPeers last gave them
	running  context.Context               // Run's, once it has begun
}

// New opens the coordinator's folder.
func New(config Config) (*Coordinator, error) {
	log := cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	outcomes, err := openOutcomes(config.Dir, log)
	if err != nil {
		return nil, err
	}
	shelved, err := store.Open(filepath.Join(config.Dir, "shelf"), shelfDiskBudget, log)
	if err != nil {
		return nil, err
	}
	blobs := newBlobs(config.Journal)
	c := &Coordinator{
		config: config,
		node: link.Node{
			Name: config.Name, PID: os.Getpid(), Data: config.Dir, Model: jobs.Model, Protocol: link.Protocol,
			Memory: memory.Budget(),
		},
		log:      log,
		blobs:    blobs,
		jobs:     jobs.NewCache(blobs),
		outcomes: outcomes,
		shelved:  shelved,
		speeds:   speeds{},
		began:    time.Now(),
		machine:  lead.New(config.Name, jobs.Model, len(config.Peers)),
		pool:     dispatch.NewPool[*link.Answer](),
		members:  map[dispatch.MemberID]*member{},
		departed: map[string]sighting{},
		lastUp:   map[string]sighting{},
		rounds:   map[dispatch.RoundID]*openRound{},
		relays:   map[string]context.CancelFunc{},
		peers:    config.Peers,
		leading:  map[string]*ledRun{},
	}
	c.machine.OnlyAwaited = config.Embedded
	c.podium = c.newPodium()
	c.measure(config.Metrics)
	return c, nil
}

// Run leads runs and relays for the peers until ctx ends.
func (c *Coordinator) Run(ctx context.Context) error {
	defer c.outcomes.disk.Close()
	defer c.shelved.Close()
	defer c.tasks.Wait()
	c.mu.Lock()
	c.running = ctx
	c.relayForPeers()
	c.mu.Unlock()
	c.changeMachine(func() {})
	c.tasks.Go(func() { c.watch(ctx) })
	c.tasks.Go(func() { c.servePodium(ctx) })
	ticker := time.NewTicker(dispatch.TickEvery)
	defer ticker.Stop()
	var pace pacer
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			c.tick(tick, pace.counts(time.Now()))
		}
	}
}

func (c *Coordinator) tick(tick int, counts bool) {
	c.changePool(func() {
		c.checkMembers(tick, counts)
		c.reportProgress()
		if counts {
			c.pool.Tick()
		}
	})
	if counts {
		all := c.budgets(0).sum()
		all.Coordinator = c.node.Memory
		c.changeMachine(func() {
			c.machine.SetMemory(all)
			for name, led := range c.leading {
				c.machine.Advance(name, led.fraction())
			}
			c.machine.SetStaff(c.staff())
			c.machine.Tick(c.pool.Threads(false))
		})
	}
}
