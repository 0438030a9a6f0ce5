package cli

import (
	"os"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/up"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) upCommand() *cobra.Command {
	var cfg up.Config
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster of processes on this machine",
		Long: `Starts each node as its own process on loopback, and writes cluster.json (an operator)
and viewer.json (read only) to the --data folder once the cluster is ready. It restarts
nodes that die, and stops them all when it is stopped. Starting it again on the same
folder carries on with the same runs.`,
		Example: `  rollcall up --data demo --replicas 5 --coordinators 2 --workers 8 &
  rollcall status --cluster demo/cluster.json`,
		Args: arguments(),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Replicas == 0 || cfg.Coordinators == 0 {
				return fault.BadInputf("a cluster needs at least one replica and one coordinator")
			}
			if !cmd.Flags().Changed("replicas") {
				cfg.Replicas = 0
			}
			if !cmd.Flags().Changed("coordinators") {
				cfg.Coordinators = 0
			}
			cfg.Program, err = os.Executable()
			if err != nil {
				return err
			}
			cfg.Dir = a.data
			cfg.Timeout = a.timeout
			cfg.Ready = a.announceCluster
			cfg.Ended = func(node string, why error) { a.notef("%s ended (%v); starting it again.", node, why) }
			cfg.Waits = func(node string, why error) {
				a.notef("%s is not started: %v. Remove a node, or start `up` again to divide its budget.", node, why)
			}
			return up.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Replicas, "replicas", up.DefaultReplicas,
		"journal replicas; a folder keeps the number it began with")
	flags.IntVar(&cfg.Coordinators, "coordinators", up.DefaultCoordinators,
		"coordinators; a folder keeps its number unless told")
	flags.IntVar(&cfg.Workers, "workers", up.DefaultWorkers, "workers, which share this machine's cores")
	return cmd
}

func (a *app) announceCluster(home *folder.Folder, status service.Status) error {
	operator, viewer := home.ClientFile(pki.Operator), home.ClientFile(pki.Viewer)
	return a.print(map[string]any{"cluster": operator, "viewer": viewer, "nodes": status.Nodes}, func(s *screen) {
		s.line(good("The cluster is ready"), " with ", display.Plural(len(status.Nodes), "node"),
			". Ctrl-C stops it. To use it:")
		s.line("  export ROLLCALL_CLUSTER=", display.Argument(operator))
	})
}
