package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/deploy/up"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) restoreCommand() *cobra.Command {
	var replicas int
	var incomplete bool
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
			backup := spool.InBudget() // A pipe can be read only once.
			defer backup.Reset()
			_, err := a.readBackupFile(args[0], backup, incomplete)
			if err != nil {
				return cmp.Or(backup.Err(), err)
			}
			a.allow(tidyGrace)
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
	// This restores all that is there when a run's inputs are lost for good; there is no gain to measure. It is off so
	// that a loss is noticed. Turn it on only once no whole backup is left. See journal/bugs/nothing-checks-blobs.md.
	cmd.Flags().BoolVar(&incomplete, "incomplete", false, incompleteUsage)
	return cmd
}

func (a *app) restoreReplica(ctx context.Context, backup *spool.Spool) (cluster string, err error) {
	member, err := a.nodeMember(pki.Replica)
	if err != nil {
		return "", err
	}
	return member.Identity.Cluster(), node.Restore(ctx, member, a.data, backup.Reader())
}

func (a *app) restoreFolder(ctx context.Context, backup *spool.Spool, replicas int) (cluster string, err error) {
	if err := config.CheckSize(replicas, 1); err != nil {
		return "", err
	}
	coordinators := min(replicas, up.DefaultCoordinators)
	home, err := folder.CreateFilled(a.data, replicas, coordinators, func(draft *folder.Folder) error {
		for i := range replicas {
			member, err := draft.Admit(pki.Peer{Name: folder.NodeName(pki.Replica, i+1), Role: pki.Replica})
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if err := node.Restore(ctx, member, draft.Data(member.Identity.Name), backup.Reader()); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	return home.Cluster(), nil
}
