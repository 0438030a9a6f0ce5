package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) clusterRecoverCommand() *cobra.Command {
	var recovery folder.Recovery
	cmd := &cobra.Command{
		Use:   "recover DIR [--survivor DATA]...",
		Short: "Go on after most replicas have lost their disks",
		Long: `Goes on from the surviving replica whose journal is the longest. What only the lost ones held is gone,
so it lists the steps that each run may lack, and saves that in the run's journal.

Stop the replicas first, or "rollcall up". For a cluster of many machines, bring each survivor's data
folder here and name it with --survivor. Every replica gets a new key, and the old keys and disks are shut out.`,
		Example: `  rollcall cluster recover demo --dry-run
  rollcall cluster recover site --survivor /mnt/r3/journal --note "Fire in hall 2"`,
		Args: arguments("DIR"),
		RunE: func(cmd *cobra.Command, args []string) error {
			recovery.Actor = embedded.Person(pki.Admin).Name
			return a.withFolder(cmd, args[0], func(ctx context.Context, home *folder.Folder) error {
				result, err := recoverCluster(ctx, home, recovery)
				if err != nil {
					return err
				}
				return a.print(result, func(s *screen) { s.recovered(result, recovery.DryRun, home.Remote()) })
			})
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&recovery.Survivors, "survivor", nil, "the `DATA` folder of a replica that is left; repeat it")
	flags.StringVar(&recovery.Note, "note", "", "keep this `TEXT` in the journal")
	flags.BoolVar(&recovery.DryRun, "dry-run", false, "change nothing, and say what may be missing")
	return cmd
}

func recoverCluster(ctx context.Context, home *folder.Folder, r folder.Recovery) (none folder.Recovered, _ error) {
	if err := journal.CheckNote(r.Note); err != nil {
		return none, err
	}
	if home.Remote() != (len(r.Survivors) > 0) {
		return none, fault.BadInputf("--survivor is needed for a cluster of many machines, and only for that")
	}
	if home.Remote() {
		if err := asViewer(ctx, home, (*node.Client).CheckLost); err != nil {
			return none, err
		}
		return home.Recover(r)
	}
	lease, err := home.Lease()
	if errors.Is(err, folder.ErrInUse) {
		return none, fault.Refusedf("%w", err).WithFix("stop it first")
	} else if err != nil {
		return none, err
	}
	defer lease.Close()
	return home.Recover(r)
}

func (s *screen) recovered(result folder.Recovered, dryRun, remote bool) {
	s.line("The longest journal is that of ", strong(result.From), ". Whatever was saved after it ends is lost,")
	s.line("and so are runs that began later. Compare these with your own records:")
	var rows [][]any
	for _, gap := range result.Runs {
		missing := cmp.Or(strings.Join(gap.MayLack, ", "), "none")
		rows = append(rows, []any{gap.Run, display.Time(gap.SavedAt), gap.Step, missing})
	}
	s.table([]string{"run", "last entry", "last step", "steps that may be missing"}, rows)
	s.line()
	switch {
	case dryRun:
		s.line("Nothing was changed.")
	case remote:
		s.textf("Give every replica its new folder from members/. Start %s with the data in %s, and all others empty.",
			result.From, result.Data)
	default:
		s.line("That is saved in each run's journal. The cluster can be started again.")
	}
}
