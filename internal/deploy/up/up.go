// Package up runs a cluster on this machine, each node in its own process, and
// restarts the nodes that die.
package up

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

// The size of a cluster unless told otherwise. Five replicas go on working
// while one is down and another restarts; three do not.
const (
	DefaultReplicas     = 5
	DefaultCoordinators = 2
	DefaultWorkers      = 4
)

// With more than crowd workers to a core, only turnsPerCore of them compute at once.
const (
	crowd        = 4
	turnsPerCore = 2
)

// leasePatience is how long to wait for a predecessor that is still stopping.
const leasePatience = stopGrace + 2*time.Second

// Config describes the cluster to run.
type Config struct {
	Dir string
	// Replicas and Coordinators may be zero, for as many as the folder had before.
	Replicas, Coordinators int
	Workers                int
	// Program is the rollcall binary.
	Program string
	// Timeout, unless zero, bounds the wait for the cluster to be ready.
	Timeout time.Duration
	// Ready is called once, when the client files are written. Its error stops the cluster.
	Ready func(*folder.Folder, service.Status) error
	// Ended is told of each process that ended and is about to be replaced.
	// While it blocks, as on a pipe that nobody reads, such news is dropped.
	Ended func(node string, why error)
	// Waits is likewise told of each node that has been added, and cannot be started yet.
	Waits func(node string, why error)
}

// Run runs the cluster until ctx ends, and returns once every node has stopped.
func Run(ctx context.Context, cfg Config) error {
	// The lock comes before the lease, as in the commands that change the folder.
	unlock, err := lockIfThere(ctx, cfg.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	lease, err := acquire(ctx, cfg)
	if err != nil {
		return err
	}
	defer lease.Close()
	layout, err := lease.Listen(cfg.Coordinators)
	if err != nil {
		return err
	}
	if err := lease.EnrollAll(); err != nil {
		return err
	}
	unlock()
	shares, err := divide(size{len(layout.Replicas), len(layout.Coordinators), cfg.Workers})
	if err != nil {
		return err
	}
	children, err := plan(cfg, lease, layout, shares)
	if err != nil {
		return err
	}
	return supervise(ctx, cfg, lease.Folder, children, shares)
}

// lockIfThere keeps other commands from the authority of a folder that exists. unlock may be called twice.
func lockIfThere(ctx context.Context, dir string) (unlock func(), _ error) {
	if !folder.Exists(dir) {
		return func() {}, nil
	}
	home, err := folder.Open(dir)
	if err != nil {
		return nil, err
	}
	lock, err := home.Lock(ctx)
	return func() { _ = lock.Close() }, err
}

// acquire opens the folder and takes its lease.
func acquire(ctx context.Context, cfg Config) (*folder.Lease, error) {
	replicas, coordinators := cmp.Or(cfg.Replicas, DefaultReplicas), cmp.Or(cfg.Coordinators, DefaultCoordinators)
	if err := config.CheckSize(replicas, coordinators); err != nil {
		return nil, err
	}
	if cfg.Workers < 0 || cfg.Workers > config.MaxWorkers {
		return nil, fault.BadInputf("a cluster has 0 to %d workers, not %d", config.MaxWorkers, cfg.Workers)
	}
	// A folder keeps the number of replicas that it began with, so none is made for a cluster that does not fit.
	if !folder.Exists(cfg.Dir) {
		if _, err := divide(size{replicas, coordinators, cfg.Workers}); err != nil {
			return nil, err
		}
	}
	home, err := folder.OpenOrCreate(cfg.Dir, replicas, coordinators)
	if err != nil {
		return nil, err
	}
	layout, err := home.Layout()
	if err != nil {
		return nil, err
	}
	// New, empty replicas could outvote the ones that hold the history.
	if had := len(layout.Replicas); cfg.Replicas != 0 && cfg.Replicas != had {
		return nil,
			fault.BadInputf("the journal in %s has %s, not %d", cfg.Dir, display.Plural(had, "replica"), cfg.Replicas).
				WithFix("leave --replicas out; for another number, use `rollcall cluster add`, " +
					"or `rollcall backup` and `rollcall restore`")
	}
	wanted := size{len(layout.Replicas), cmp.Or(cfg.Coordinators, len(layout.Coordinators)), cfg.Workers}
	if _, err := divide(wanted); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(leasePatience); ctx.Err() == nil &&
		time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if lease, err := home.Lease(); !errors.Is(err, folder.ErrInUse) {
			return lease, err
		}
	}
	return nil, fault.Refusedf("%s: %w", cfg.Dir, folder.ErrInUse).WithFix("use it with --data, or stop it first")
}

// divide shares this process's budget among the nodes.
func divide(s size, kept ...int64) (budgets, error) {
	return s.share(memory.Budget(), runtime.GOMAXPROCS(0), kept...)
}

// newChild describes the process of a node, which uses the named member's file.
func newChild(cfg Config, home *folder.Folder, peer pki.Peer, member string, b budgets) *child {
	bytes := map[pki.Role]int64{pki.Replica: b.replica, pki.Coordinator: b.coordinator, pki.Worker: b.worker}
	kind := node.Kind(peer.Role)
	return &child{
		name: peer.Name, role: kind, home: home, memory: bytes[peer.Role],
		command: []string{
			cfg.Program, "serve", kind, "--cluster", home.MemberFile(member), "--data", home.Data(peer.Name),
		},
	}
}

// plan lists the processes to run.
func plan(cfg Config, lease *folder.Lease, layout config.Layout, b budgets) (children []*child, err error) {
	for _, peer := range layout.Peers() {
		c := newChild(cfg, lease.Folder, peer, peer.Name, b)
		c.port, err = lease.Listener(peer.Name).File()
		if err != nil {
			return nil, err
		}
		children = append(children, c)
	}
	workers, err := planWorkers(cfg, lease.Folder, b)
	return append(children, workers...), err
}

func planWorkers(cfg Config, home *folder.Folder, b budgets) (children []*child, _ error) {
	// Rounding up leaves no core idle when the workers do not divide them.
	threads := (runtime.GOMAXPROCS(0) + cfg.Workers - 1) / max(cfg.Workers, 1)
	shared := []string{"--threads", strconv.Itoa(threads)}
	if cfg.Workers > 1 {
		pool := "portions"
		if b.turns > 0 {
			pool, shared = "turns", append(shared, "--resting-mib", strconv.FormatInt(b.resting>>20, 10))
		}
		if err := turns.Create(home.Path(pool), cmp.Or(b.turns, cfg.Workers)); err != nil {
			return nil, err
		}
		shared = append(shared, "--"+pool, home.Path(pool))
	}
	for i := range cfg.Workers {
		name := folder.NodeName(pki.Worker, i+1)
		c := newChild(cfg, home, pki.Peer{Name: name, Role: pki.Worker}, string(pki.Worker), b)
		c.command = slices.Concat(c.command, []string{"--name", name}, shared)
		// The spare thread answers the coordinator while the others compute.
		c.env = append(c.env, "GOMAXPROCS="+strconv.Itoa(threads+1))
		children = append(children, c)
	}
	return children, nil
}

func supervise(ctx context.Context, cfg Config, home *folder.Folder, children []*child, shares budgets) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// Only while starting is a node that cannot run a reason to give up.
	starting, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)

	if cfg.Timeout > 0 {
		late := fault.Unavailablef("the cluster was not ready after %v", cfg.Timeout).
			WithFix("see %s", home.Path("logs"))
		defer time.AfterFunc(cfg.Timeout, func() { giveUp(late) }).Stop()
	}

	member, err := home.Admit(pki.Peer{Name: "up", Role: pki.Viewer})
	if err != nil {
		return err
	}
	client := node.Connect(member, nil)
	defer client.Close()
	hopeless := func(name string, why error) {
		if !client.Removed(starting, name) { // The folder lists one whose removal was cut short.
			giveUp(why)
		}
	}
	b := &brood{
		cfg: cfg, home: home, table: newTable(home), running: &running, giveUp: hopeless,
		announce: announcer(ctx, len(children)), stops: map[string]func(){}, waiting: map[string]bool{},
		ofWorkers: shares.ofWorkers(cfg.Workers),
	}
	running.Go(func() { b.table.keepWritten(ctx) })
	status, err := b.startAll(ctx, children, shares.together, func(names []string) (service.Status, error) {
		return client.AwaitReady(starting, names)
	})
	client.Close()
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := home.WriteClientFiles(); err != nil {
		return err
	}
	if err := cfg.Ready(home, status); err != nil {
		return err
	}
	for parallel.Sleep(ctx, followEvery) {
		b.follow(ctx)
	}
	return nil
}

// announcer returns a function that has news told in order, and never blocks.
func announcer(ctx context.Context, backlog int) func(news func()) {
	news := make(chan func(), backlog)
	go func() {
		for {
			select {
			case next := <-news:
				next()
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(tell func()) {
		select {
		case news <- tell:
		default:
		}
	}
}
