package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) clusterRevokeCommand() *cobra.Command {
	var note string
	cmd := &cobra.Command{
		Use:   "revoke DIR NAME",
		Short: "Shut one member's certificates out of the cluster",
		Long: `Saves the revocation in the journal, and returns once no node admits any certificate of NAME.
Its open connections are closed. This cannot be undone, but "rollcall cluster issue" gives NAME a new one.

DIR is the folder of "rollcall cluster init" or of "rollcall up": only its authority may revoke.
The last operator cannot be revoked, nor a replica that the journal's majority needs.`,
		Example: `  rollcall cluster revoke site alice --note "Laptop lost"`,
		Args:    arguments("DIR", "NAME"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withFolder(cmd, args[0], func(ctx context.Context, home *folder.Folder) error {
				return a.revokeMember(ctx, home, args[0], args[1], note)
			})
		},
	}
	cmd.Flags().StringVar(&note, "note", "", "keep this `TEXT` in the journal")
	return cmd
}

func (a *app) revokeMember(ctx context.Context, home *folder.Folder, dir, name, note string) error {
	revoke, err := home.Revocation(name, nil)
	if err != nil {
		return err
	}
	var all []journal.Revocation
	err = withMembers(ctx, home, func(ctx context.Context, m members) (err error) {
		revoke, err = m.revocation(ctx, name)
		if err == nil {
			all, err = m.shutOut(ctx, revoke, note)
		}
		if err == nil {
			err = unfollowed(home.MarkRevoked(name, journal.KeysOf(all)))
		}
		if err != nil || revoke.Role != string(pki.Replica) {
			return err
		}
		if err := m.AwaitShutOut(ctx, revoke.Keys); err != nil {
			return fault.Unavailablef("the revocation is saved, but too few other replicas know of it: %w", err).
				WithFix("start them, and repeat the command")
		}
		return nil
	})
	switch {
	case fault.KindOf(err) == fault.Refused && revoke.Needed == 1 && revoke.Role != string(pki.Replica):
		if revoke.Role != string(pki.Operator) {
			err = fault.Refusedf("another copy of this folder may have made %s the last operator", name)
		}
		return fault.From(err).WithFix("first add another: rollcall cluster issue %s NAME --role operator",
			display.Argument(dir))
	case fault.KindOf(err) == fault.Refused && fault.From(err).Fix == "":
		return fault.From(err).WithFix(
			"first issue the revoked replicas new certificates, or restore a backup into a new cluster")
	case err != nil:
		return err
	}
	if !parallel.Sleep(ctx, node.RevokedWithin) {
		return fault.Unavailablef("the revocation is saved, but time ran out before every node had to know of it")
	}
	saved := all[slices.IndexFunc(all, func(r journal.Revocation) bool { return r.Key == revoke.Keys[0] })]
	return a.print(saved, func(s *screen) {
		s.line("Revoked ", strong(name), " (", saved.Role, ") at ", display.Time(saved.SavedAt), ".")
		s.line("For a new certificate: rollcall cluster issue ", display.Argument(dir), " ", name)
	})
}

// revocation refuses to revoke a replica that the journal cannot do without. It goes by the journal's voters and list.
func (m members) revocation(ctx context.Context, name string) (journal.ShutOut, error) {
	revoke, err := m.home.Revocation(name, m.revoked)
	if err != nil || revoke.Role != string(pki.Replica) {
		return revoke, err
	}
	if m.astray != nil {
		return revoke, m.astray
	}
	if embedded.Hosting(ctx) && slices.Contains(m.revoked, revoke.Keys[0]) {
		revoke.Needed = 0 // No replica runs on a saved key, and the folder has no valid one for this to lose.
		return revoke, nil
	}
	revoke, err = m.home.Revocation(name, m.revoked, m.Holders(ctx)...)
	if err != nil || len(revoke.Others) == 0 { // The ledger refuses that.
		return revoke, err
	}
	patience := electionPatience
	if embedded.Hosting(ctx) && len(revoke.Others) >= revoke.Needed { // Fewer are no majority, however long they get.
		patience = startPatience
	}
	_, err = m.adopt(askAgainForQuorum(ctx, patience, m.Change, replica.Change{Spare: []string{name}}))
	if err != nil {
		return revoke, err
	}
	return m.home.Revocation(name, m.revoked, m.Holders(ctx)...)
}
