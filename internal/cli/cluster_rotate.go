package cli

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) clusterRotateCommand() *cobra.Command {
	var finish bool
	cmd := &cobra.Command{
		Use:   "rotate DIR",
		Short: "Replace the certificate authority of the running cluster",
		Long: `Makes a new authority, and a new key for each member in DIR/members. Both authorities are then trusted.
Copy each folder over the member's old one, in any order. A running node takes it on without a restart.

Then end the overlap with --finish, which shuts out all that the earlier authority has issued.
The new ca.pem still verifies exports that were signed earlier. Both commands are safe to repeat.`,
		Example: "  rollcall cluster rotate site\n  rollcall cluster rotate site --finish",
		Args:    arguments("DIR"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withFolder(cmd, args[0], func(ctx context.Context, home *folder.Folder) error {
				if finish {
					return a.finishRotation(ctx, home)
				}
				err := asViewer(ctx, home, func(c *node.Client, ctx context.Context) error {
					return cmp.Or(c.CheckReleases(ctx), home.CheckCurrent(c.ShutOut(ctx)))
				})
				if err != nil {
					return err
				}
				before := home.Authority()
				if err := home.Rotate(); err != nil {
					return err
				}
				if home.Authority() == before {
					a.notef("A rotation is under way already, so this made no new authority.")
				}
				a.notef("Both authorities are trusted. Once every member has its new folder, run: "+
					"rollcall cluster rotate %s --finish", display.Argument(args[0]))
				return a.printMembers(home)
			})
		},
	}
	cmd.Flags().BoolVar(&finish, "finish", false, "stop trusting the earlier authority")
	return cmd
}

func (a *app) finishRotation(ctx context.Context, home *folder.Folder) error {
	retire, err := home.Retirement()
	if err != nil {
		return err
	}
	parallel.Sleep(ctx, node.RenewedWithin) // Files may have been put in place just now.
	err = withMembers(ctx, home, func(ctx context.Context, m members) error {
		if err := checkRenewed(ctx, m.Client, home, retire.Keys[0]); err != nil {
			return err
		}
		all, err := m.shutOut(ctx, retire, "")
		if err != nil {
			return err
		}
		return unfollowed(home.NoteRevoked(journal.KeysOf(all)))
	})
	if err != nil {
		return err
	}
	if !parallel.Sleep(ctx, node.RevokedWithin) {
		return fault.Unavailablef("the overlap has ended, but time ran out before every node had to know of it")
	}
	return a.print(map[string]string{"authority": home.Authority(), "retired": retire.Keys[0]}, func(s *screen) {
		s.line("The earlier authority is shut out, with every certificate that it issued.")
	})
}

// checkRenewed refuses to retire an authority unless every replica and coordinator says that it can do without.
func checkRenewed(ctx context.Context, client *node.Client, home *folder.Folder, earlier string) error {
	err := client.AwaitShutOut(ctx, nil)
	if err != nil || embedded.Hosting(ctx) || slices.Contains(client.Identity().Revoked.Keys(), earlier) {
		return err
	}
	status, _ := client.Status(ctx)
	for _, n := range status.Nodes {
		switch _, revoked := home.Revoked(n.Name); {
		case revoked && !n.Up || n.Role == node.Kind(pki.Worker):
		case !n.Up:
			return fault.Unavailablef("%s does not answer, so it may still need the earlier authority", n.Name).
				WithFix("start it with its new folder, or remove it, and repeat the command")
		case n.Authority != home.Authority():
			return fault.Refusedf("%s still has a certificate of the earlier authority", n.Name).
				WithFix("give it the files in %s", filepath.Dir(home.MemberFile(n.Name)))
		}
	}
	return nil
}
