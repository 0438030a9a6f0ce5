package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/deploy/up"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node of a cluster",
		Long: `Runs one node until it is stopped. --cluster names the node's own file, written by
"rollcall cluster init", and --data its data folder. It logs JSON lines to standard error.`,
	}
	cmd.AddCommand(
		lasting(a.serveRole(pki.Replica, "Keep a replica of the journal, and answer operators", "replica-1")),
		lasting(a.serveRole(pki.Coordinator, "Lead rehearsals, and look after workers", "coordinator-1")),
		lasting(a.serveRole(pki.Worker, "Compute verdicts", "worker")),
		lasting(a.serveTogether()),
	)
	return cmd
}

// serveOptions are the flags of the serve commands.
type serveOptions struct {
	listen, health  string
	name            string
	turns, portions string
	threads         int
	diskMiB         int64
	restingMiB      uint32
	level           slog.Level
	found           bool
	// place is the node's among those of its process.
	place int
}

func (a *app) serveRole(role pki.Role, short, member string) *cobra.Command {
	var options serveOptions
	cmd := &cobra.Command{
		Use:   node.Kind(role),
		Short: short,
		Example: fmt.Sprintf("  rollcall serve %s --cluster %s/cluster.json --data /var/lib/rollcall/%[1]s",
			node.Kind(role), member),
		Args: arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := a.nodeConfig(role, options)
			if err != nil {
				return err
			}
			err = node.Run(cmd.Context(), cfg)
			if errors.Is(err, replica.ErrDamaged) { // The units do not restart after a refusal.
				refusal := *fault.From(err)
				refusal.Kind = fault.Refused
				return &refusal
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.TextVar(&options.level, "log-level", slog.LevelInfo, "log from this `LEVEL` up: debug, info, warn or error")
	flags.StringVar(&options.health, "health", "",
		"answer /healthz and /livez on this `HOST:PORT`, without TLS or a certificate (default: no port)")
	if role == pki.Replica {
		// This gains a first start from a read-only folder. It is off because such a replica cannot tell that start
		// from the loss of every disk. See journal/bugs/read-only-founders-begin-again.md.
		flags.BoolVar(&options.found, "found", false,
			"begin the journal although the replica's own folder is read-only; only for the cluster's first start")
	}
	if role != pki.Worker {
		flags.StringVar(&options.listen, "listen", "",
			"listen on this `HOST:PORT` (default: the node's address in the cluster file)")
		return cmd
	}
	flags.StringVar(&options.listen, "listen", "",
		"serve metrics and health checks on this `HOST:PORT` (default: no port)")
	flags.StringVar(&options.name, "name", "", "the worker's own `NAME` (default: from the host name and data folder)")
	flags.StringVar(&options.turns, "turns", "",
		"take turns with the workers that share this `FILE`, which \"up\" makes")
	flags.Uint32Var(&options.restingMiB, "resting-mib", 0, "with --turns, keep to this many MiB between turns")
	flags.StringVar(&options.portions, "portions", "",
		"lend and borrow memory among the workers that share this `FILE`, which \"up\" makes")
	flags.IntVar(&options.threads, "threads", 0, "compute on this many threads (default: one for each core)")
	flags.Int64Var(&options.diskMiB, "disk-mib", 0, "keep at most this many MiB of verdict blocks (default 1024)")
	return cmd
}

// serveTogether is how `up` runs one node of each kind within a small budget.
func (a *app) serveTogether() *cobra.Command {
	roles := []pki.Role{pki.Replica, pki.Coordinator, pki.Worker}
	return &cobra.Command{
		Use: "together REPLICA COORDINATOR [WORKER]", Hidden: true, Args: cobra.RangeArgs(2, len(roles)),
		RunE: func(cmd *cobra.Command, names []string) error {
			home, err := folder.Open(a.data)
			if err != nil {
				return err
			}
			configs, members := make([]node.Config, len(names)), []string{names[0], names[1], string(pki.Worker)}
			for i, name := range names {
				a.cluster, a.data = home.MemberFile(members[i]), home.Data(name)
				configs[i], err = a.nodeConfig(roles[i], serveOptions{name: name, place: i})
				if err != nil {
					return err
				}
				configs[i].Together = len(names) == len(roles)
			}
			group, ctx := errgroup.WithContext(cmd.Context())
			group.Go(func() error { return node.Run(ctx, configs[0]) })
			for _, cfg := range configs[1:] {
				group.Go(func() error { return runLodger(ctx, cfg, home.MemberFile(cfg.Identity.Name)) })
			}
			return group.Wait()
		},
	}
}

// runLodger runs a node whose end would end others too. If it is revoked, it ends only once a restart would help.
func runLodger(ctx context.Context, cfg node.Config, file string) error {
	err := node.Run(ctx, cfg)
	if fault.KindOf(err) != fault.Forbidden {
		return err
	}
	cfg.Log.Error("waiting for a new certificate", "node", cfg.Name, "error", err)
	for parallel.Sleep(ctx, node.RenewedWithin/2) {
		if next, unreadable := config.Load(file); unreadable == nil &&
			!slices.Equal(next.Identity.CertificatePEM(), cfg.Identity.CertificatePEM()) {
			return err
		}
	}
	return nil
}

func (a *app) nodeConfig(role pki.Role, options serveOptions) (cfg node.Config, err error) {
	if options.threads < 0 || options.diskMiB < 0 || options.diskMiB > 1<<40 {
		return cfg, fault.BadInputf("--threads and --disk-mib must be positive")
	}
	cfg.Member, err = a.nodeMember(role)
	if err != nil {
		return cfg, err
	}
	cfg.Dir, err = filepath.Abs(a.data)
	if err != nil {
		return cfg, err
	}
	_, missing := os.Stat(filepath.Join(cfg.Dir, replica.FileName))
	if role == pki.Replica && missing != nil && folder.Exists(cfg.Dir) {
		return cfg, fault.BadInputf("%s holds a whole cluster, beside which the replica would start empty", a.data).
			WithFix("start that with `rollcall up`, or restore into another folder with --cluster")
	}
	cfg.Name = cfg.Identity.Name
	if role == pki.Worker {
		cfg.Name, err = workerName(options.name, cfg.Dir)
		if err != nil {
			return cfg, err
		}
	}
	if options.turns != "" {
		cfg.Turns, err = turns.Open(options.turns)
		if err != nil {
			return cfg, fault.BadInputf("--turns: %w", err)
		}
	}
	if options.portions != "" {
		cfg.Portions, err = turns.Open(options.portions)
		if err != nil {
			return cfg, fault.BadInputf("--portions: %w", err)
		}
	}
	cfg.Threads, cfg.DiskBudget = options.threads, options.diskMiB<<20
	cfg.Resting, cfg.Found = int64(options.restingMiB)<<20, options.found
	cfg.Log = slog.New(slog.NewJSONHandler(a.stderr, &slog.HandlerOptions{Level: options.level}))
	address := options.listen
	if own, ok := cfg.Find(cfg.Name); ok && role != pki.Worker {
		address = cmp.Or(address, own.Address)
	}
	cfg.Listener, err = up.InheritedListener(options.place)
	cfg.Local = cfg.Listener != nil
	if err == nil && !cfg.Local && address != "" {
		cfg.Listener, err = listenOn(address, "--listen")
	}
	if err == nil && options.health != "" {
		cfg.Health, err = listenOn(options.health, "--health")
	}
	return cfg, err
}

// nodeMember reads the --cluster file, which must be that of a node with the given role.
func (a *app) nodeMember(role pki.Role) (*config.Member, error) {
	if a.cluster == "" {
		return nil, fault.BadInputf("a node needs its own cluster file").
			WithFix("name it with --cluster; `rollcall cluster init` writes one for each node")
	}
	member, err := config.Load(a.cluster)
	if err != nil {
		return nil, err
	}
	id := member.Identity
	if id.Role != role {
		return nil, fault.BadInputf("this is the file of the %s %q, not of a %s", id.Role, id.Name, role).
			At(a.cluster, 0)
	}
	if role != pki.Worker && !slices.Contains(member.Peers(), id.Peer) {
		return nil, fault.BadInputf("the cluster has no %s named %q", role, id.Name).At(a.cluster, 0)
	}
	return member, nil
}

// workerName returns a name that survives restarts, and differs between
// workers that share a machine.
func workerName(given, dir string) (string, error) {
	if given != "" {
		if err := (pki.Peer{Name: given, Role: pki.Worker}).Validate(); err != nil {
			return "", fault.BadInputf("--name: %w", err)
		}
		return given, nil
	}
	host, err := os.Hostname()
	sum := sha256.Sum256([]byte(dir))
	return fmt.Sprintf("%s-%x", host, sum[:3]), err
}

func listenOn(address, flag string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fault.BadInputf("%w", err).WithFix("free that port, or choose another address with %s", flag)
	}
	return listener, nil
}
