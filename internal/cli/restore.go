package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/deploy/up"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) restoreCommand() *cobra.Command {
	var replicas int
	cmd := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Start a new cluster from a backup",
		Long: `Makes --data a new folder that holds the backup's runs, for "rollcall up" or embedded use.
The cluster gets a new identity, so old nodes and certificates cannot reach it.

For many machines, make a new cluster with "rollcall cluster init". Before its replicas
first start, run this on each of them with the --cluster and --data of "rollcall serve".`,
		Example: `  rollcall restore journal.backup --data restored --replicas 5
  rollcall restore journal.backup --cluster replica-1/cluster.json --data /var/lib/rollcall/journal`,
		Args: arguments("BACKUP"),
		RunE: func(cmd *cobra.Command, args []string) error {
			backup, err := os.Open(args[0])
			if err != nil {
				return input.Unreadable(args[0], err)
			}
			defer backup.Close()
			// A damaged backup must leave nothing behind.
			if err := replica.ReadBackup(backup, journal.NewLedger()); err != nil {
				return fault.From(err).At(args[0], 0)
			}
			var cluster string
			if cmd.Flags().Changed("cluster") {
				cluster, err = a.restoreReplica(cmd.Context(), backup)
			} else {
				cluster, err = a.restoreFolder(cmd.Context(), backup, replicas)
			}
			if err != nil {
				return err
			}
			return a.print(map[string]any{"cluster": cluster, "data": a.data}, func(s *screen) {
				s.line("Restored into ", display.Argument(a.data), " as cluster ", strong(cluster), ".")
			})
		},
	}
	cmd.Flags().IntVar(&replicas, "replicas", up.DefaultReplicas, "journal replicas of the new folder")
	return cmd
}

func (a *app) restoreReplica(ctx context.Context, backup io.ReadSeeker) (cluster string, err error) {
	member, err := a.nodeMember(pki.Replica)
	if err != nil {
		return "", err
	}
	return member.Identity.Cluster(), node.Restore(ctx, member, a.data, backup)
}

func (a *app) restoreFolder(ctx context.Context, backup io.ReadSeeker, replicas int) (cluster string, err error) {
	if err := config.CheckSize(replicas, 1); err != nil {
		return "", err
	}
	if folder.Exists(a.data) {
		return "", fault.Refusedf("%s already holds a journal", a.data).WithFix("name a new folder with --data")
	}
	home, err := folder.OpenOrCreate(a.data, replicas, min(replicas, up.DefaultCoordinators))
	if err != nil {
		return "", err
	}
	lease, err := home.Lease()
	if err != nil {
		return "", err
	}
	defer lease.Close()
	for i := range replicas {
		member, err := home.Admit(pki.Peer{Name: folder.NodeName(pki.Replica, i+1), Role: pki.Replica})
		if err != nil {
			return "", err
		}
		if err := node.Restore(ctx, member, home.Data(member.Identity.Name), backup); err != nil {
			return "", err
		}
	}
	return home.Cluster(), nil
}
