// Package node wires the parts of Rollcall into running nodes, and connects
// clients to them. The certificate decides what a node is:
//
//	replica      keeps the journal, and serves operators and coordinators
//	coordinator  leads runs, and serves workers, its peers and replicas
//	worker       dials the coordinators, and needs no port of its own
//
// A node runs the same way in its own process and inside an embedded command.
package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// RenewedWithin is how soon a running node uses the certificate of a new authority, once its files hold one.
const RenewedWithin = 2 * time.Second

// Config describes one node.
type Config struct {
	*config.Member
	// Name is the certificate's name, except for workers, which may share one.
	Name string
	// Dir is the node's data folder.
	Dir string
	// Listener is the node's port. A worker may do without one.
	Listener net.Listener
	// Health, unless nil, is a port that answers probes without TLS.
	Health net.Listener
	Log    *slog.Logger

	// Threads and DiskBudget, in bytes, are for workers. Zero asks for the default.
	Threads    int
	DiskBudget int64
	// Turns, unless nil, is shared by the workers of a crowded machine, and Portions by those of any other.
	Turns, Portions *turns.Pool
	// Resting, unless zero, is the bytes that a worker may hold between its turns.
	Resting int64
	// Embedded is set for the nodes inside a command, which compute only what a command is waiting for.
	Embedded bool
	// Together is set for nodes that share their process with a worker.
	Together bool
	// NoteSigner, if set, puts on record the key of a replica that has it only in memory, once that signs a record.
	NoteSigner func(key string) error
	// Local is set for the nodes of `up`. As with embedded ones, their layout is the authority's own, and never old.
	Local bool
	// Found lets a replica begin the journal although it cannot note that in its own folder.
	Found bool
}

// Kind returns the word that commands use for a node of the given role.
func Kind(role pki.Role) string {
	if role == pki.Replica {
		return "journal"
	}
	return string(role)
}

// A part is what one role adds to the frame that all nodes share.
type part interface {
	// run works until ctx ends or the part fails, and then releases everything.
	run(ctx context.Context) error
	// admit fails a request unless the node knows well enough whose keys are revoked.
	admit(*http.Request) error
	// describe completes what the node says about itself.
	describe(*selfReport)
}

// A frame is what all nodes share.
type frame struct {
	Config
	mux     *wire.Mux
	metrics *prometheus.Registry
	memory  *memory.Guard
	part    part
	port    *port // nil until it is open
	revoked revocationList
	// lastWord is set on a replica, whose ledger knows what has become of a revoked caller's writes.
	lastWord wire.LastWord
	// around is set on a replica too, and wraps mux.
	around func(http.Handler) http.Handler
}

// Run runs a node until ctx ends. It returns an error only if the node fails.
func Run(ctx context.Context, cfg Config) error {
	cfg.Log = withFewRepeats(cfg.Log.With("node", cfg.Name))
	cfg.remember()
	defer cfg.Identity.Memory.Leave()
	var early *port
	if cfg.mayFoundAlone() {
		if cfg.Listener != nil {
			early = openPort(ctx, cfg)
			defer early.close()
		}
		cfg.listenAlone(ctx)
		if ctx.Err() != nil {
			return nil
		}
	}
	f, err := assemble(cfg)
	if err != nil {
		return err
	}
	f.port = early
	return f.run(ctx)
}

// markName is the empty file by which the folder of a coordinator or worker is known.
const markName = ".rollcall-node"

// IsDataFolder reports whether a node of any kind keeps its data in dir.
func IsDataFolder(dir string) bool {
	return slices.ContainsFunc([]string{markName, replica.FileName}, func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	})
}

func assemble(cfg Config) (f *frame, err error) {
	f = &frame{Config: cfg, mux: wire.NewMux(), metrics: prometheus.NewRegistry(), memory: memory.Process()}
	f.revoked.id, f.revoked.remembers = cfg.Identity, cfg.apart()
	f.Directory().KeepIn(cfg.Dir)
	f.metrics.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	f.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rollcall_cache_bytes", Help: "Memory that is kept only to save time, as estimated.",
	}, func() float64 {
		used, _ := memo.Shared.Load()
		return float64(used)
	}))
	switch cfg.Identity.Role {
	case pki.Replica:
		f.part, err = newReplica(f)
	case pki.Coordinator:
		f.part, err = newCoordinator(f)
	case pki.Worker:
		f.part, err = newWorker(f)
	default:
		err = fault.BadInputf("the role %s cannot run a node", cfg.Identity.Role)
	}
	if err != nil {
		return nil, err
	}
	if cfg.Identity.Role != pki.Replica {
		_ = os.WriteFile(filepath.Join(cfg.Dir, markName), nil, 0o600) // A node can do without its disk.
	}
	f.mountMonitoring()
	return f, nil
}

func (f *frame) run(stop context.Context) error {
	f.Log.Info("started", "cluster", f.Identity.Cluster(), "data", f.Dir, "address", f.address())
	defer f.Directory().Leave(f.Dir) // A question that is still under way may yet bring news.
	group, ctx := errgroup.WithContext(stop)
	group.Go(func() error { return f.part.run(ctx) })
	group.Go(func() error { return f.revoked.awaitOwnRevocation(ctx, f.Renew) })
	go followRotations(ctx, f.Member, f.Log)
	if f.Listener != nil {
		var routes http.Handler = f.mux
		if f.around != nil {
			routes = f.around(routes)
		}
		guarded := wire.ShutOut(f.Identity, f.part.admit, f.lastWord, routes)
		if f.port == nil {
			f.port = openPort(ctx, f.Config)
		}
		group.Go(func() error { return f.port.serve(ctx, guarded) })
	}
	if f.Health != nil {
		group.Go(func() error { return f.serveHealth(ctx) })
	}
	if err := group.Wait(); stop.Err() == nil {
		return err
	}
	f.Log.Info("stopped")
	return nil
}

// followRotations has a member take on the files of a new authority as soon as they are in place.
func followRotations(ctx context.Context, member *config.Member, log *slog.Logger) {
	for parallel.Sleep(ctx, RenewedWithin/2) {
		if member.Renew() {
			log.Info("took on a certificate of the new authority", "authority", member.Identity.IssuerID())
		}
	}
}

func (f *frame) address() string {
	if f.Listener == nil {
		return ""
	}
	return f.Listener.Addr().String()
}

func (f *frame) mountMonitoring() {
	people := wire.Allow(pki.People()...)
	f.mux.Handle("GET /metrics", people, plain(promhttp.HandlerFor(f.metrics, promhttp.HandlerOpts{})))
	f.mux.Handle("GET /healthz", people, func(w http.ResponseWriter, _ *http.Request) error {
		report := f.report()
		if report.Condition != "" {
			return fault.Unavailablef("%s: %s", f.Name, report.Detail)
		}
		return wire.WriteJSON(w, report.Node)
	})
	f.mux.Handle("GET "+selfPath, wire.Allow(pki.People(pki.Admin, pki.Replica)...),
		func(w http.ResponseWriter, _ *http.Request) error {
			return wire.WriteJSON(w, f.report())
		})
}

func (f *frame) report() selfReport {
	report := selfReport{Release: release, Node: service.Node{
		Name: f.Name, Role: Kind(f.Identity.Role), PID: os.Getpid(), Data: f.Dir, Up: true, Address: f.address(),
		Authority: f.Identity.IssuerID(),
	}}
	f.part.describe(&report)
	return report
}

// plain adapts a handler that writes its own errors.
func plain(handler http.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		handler.ServeHTTP(w, r)
		return nil
	}
}
