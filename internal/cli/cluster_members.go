package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// votePatience is how long `cluster add` waits for a replica that `up` starts to be given its vote.
const votePatience = 10 * time.Second

const (
	// electionPatience lets a leader that has just been elected hear how the others are.
	electionPatience = 2 * time.Second
	// startPatience lets the replicas that a command runs itself catch up. None is down, or the command would end.
	startPatience = time.Minute
)

func (a *app) clusterAddCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add DIR replica|coordinator [HOST:PORT]",
		Short: "Add a replica or a coordinator to the running cluster",
		Long: `Saves the new member in the journal under the next name, and writes DIR/members/NAME. Copy that to its
machine and start it. The other members learn of it by themselves. A replica votes once it has caught up.

A running "rollcall up" starts the node itself, and needs no address. It is safe to repeat.`,
		Example: "  rollcall cluster add site replica r4:7100",
		Args:    arguments("DIR", "ROLE", "[HOST:PORT]"),
		RunE: func(cmd *cobra.Command, args []string) error {
			role, address := pki.Role(args[1]), strings.Join(args[2:], "")
			if role != pki.Replica && role != pki.Coordinator {
				return fault.BadInputf("a replica or a coordinator can be added, not %q", role).
					WithFix("people and workers need only `rollcall cluster issue`")
			}
			return a.withFolder(cmd, args[0], func(ctx context.Context, home *folder.Folder) error {
				if address != "" {
					return a.addAt(ctx, home, role, address)
				}
				return a.addAnywhere(ctx, home, role)
			})
		},
	}
}

func (a *app) addAt(ctx context.Context, home *folder.Folder, role pki.Role, address string) error {
	if _, err := home.Newcomer(role, address); err != nil {
		return err
	}
	return addPending(ctx, home, role, func(ctx context.Context, m members) error {
		return a.addMember(ctx, m, role, address)
	})
}

// addAnywhere keeps the address that it chooses until the outcome is known, so that a repeat is the same addition.
func (a *app) addAnywhere(ctx context.Context, home *folder.Folder, role pki.Role) error {
	if _, err := home.Newcomer(role, ""); err != nil && home.Pending(role) == "" {
		return err
	}
	return addPending(ctx, home, role, func(ctx context.Context, m members) error {
		newcomer, err := home.Newcomer(role, home.Pending(role))
		if err != nil { // No node has joined there, and another program has taken the port.
			newcomer, err = home.Newcomer(role, "")
		}
		if err != nil {
			return err
		}
		return a.addMember(ctx, m, role, newcomer.Address)
	})
}

// addPending makes an addition, which stays pending until its outcome is known.
func addPending(
	ctx context.Context, home *folder.Folder, role pki.Role, add func(context.Context, members) error,
) error {
	err := withMembers(ctx, home, add)
	if err == nil || fault.KindOf(err) == fault.Refused || fault.KindOf(err) == fault.BadInput {
		return cmp.Or(err, home.SetPending(role, ""))
	}
	return err
}

// members changes a cluster's journal, and keeps its folder in step.
type members struct {
	*node.Client
	home *folder.Folder
	// revoked is the journal's list.
	revoked []string
	// astray says why the folder cannot follow the roster, as after a recovery that it has missed. It may then change
	// no member, and revoke no replica. A lost key of anybody else can still be revoked.
	astray error
}

// withMembers is the way to the journal for every change of members or keys. The folder may be an old copy, and the
// journal gives votes by itself, so it first holds the one against the other.
func withMembers(ctx context.Context, home *folder.Folder, use func(context.Context, members) error) error {
	return embedded.AsAdmin(ctx, home, func(ctx context.Context, client *node.Client) error {
		if home.Remote() {
			if err := home.CheckIssuers(client.Holders(ctx)); err != nil {
				return err
			}
		}
		all, err := client.Revocations(ctx)
		if err != nil {
			return err
		}
		m := members{Client: client, home: home, revoked: journal.KeysOf(all)}
		roster, err := client.Roster(ctx)
		_, m.astray = m.adopt(roster, cmp.Or(err, home.CheckEra(roster)))
		return use(ctx, m)
	})
}

// shutOut saves a revocation, and returns all that there are.
func (m members) shutOut(ctx context.Context, r journal.ShutOut, note string) (all []journal.Revocation, _ error) {
	err := m.home.Revoking(r, func(write journal.ShutOut) (err error) {
		all, err = m.Revoke(ctx, api.RevokeRequest{ShutOut: write, Note: note})
		return err
	})
	return all, err
}

func (m members) adopt(roster replica.Roster, err error) (config.Layout, error) {
	if err != nil {
		return config.Layout{}, err
	}
	layout, err := m.home.Adopt(roster)
	if fault.KindOf(err) != fault.Internal {
		err = unfollowed(err)
	}
	return layout, err
}

// unfollowed words a folder's failure to note what the journal has saved. That must not say that nothing was.
func unfollowed(err error) error {
	if err == nil {
		return nil
	}
	return fault.Unavailablef("the folder could not follow the journal: %v", err).
		WithFix("fix that, and repeat the command")
}

func (m members) change(ctx context.Context, change replica.Change) (replica.Roster, error) {
	layout, err := m.home.Layout()
	if err := cmp.Or(m.astray, err); err != nil {
		return replica.Roster{}, err
	}
	change.Known = layout.Seats()
	change.Warrant, err = layout.Warrant(m.Identity(), change)
	if err != nil {
		return replica.Roster{}, err
	}
	patience := electionPatience
	if embedded.Hosting(ctx) {
		patience = startPatience
	}
	return askAgainForQuorum(ctx, patience, m.Change, change)
}

// askAgainForQuorum repeats a change for as long as too few voters are able, and patience and ctx last.
// A client's repeat is a new request, which the leader judges afresh.
func askAgainForQuorum(
	ctx context.Context, patience time.Duration,
	ask func(context.Context, replica.Change) (replica.Roster, error), change replica.Change,
) (replica.Roster, error) {
	roster, err := ask(ctx, change)
	deadline := time.Now().Add(patience)
	for replica.LacksQuorum(err) && time.Now().Before(deadline) && parallel.Sleep(ctx, time.Second/2) {
		roster, err = ask(ctx, change)
	}
	return roster, err
}

func (a *app) addMember(ctx context.Context, m members, role pki.Role, address string) error {
	newcomer, err := m.home.Newcomer(role, address)
	if err == nil {
		err = m.home.SetPending(role, newcomer.Address)
	}
	if err != nil {
		return err
	}
	layout, err := m.adopt(m.change(ctx, replica.Change{Add: newcomer.Seat(role)}))
	if err != nil {
		return err
	}
	learns := func() bool {
		node, listed := layout.Find(newcomer.Name)
		return listed && node.Learner
	}
	started, deadline := !m.home.Remote() && !embedded.Hosting(ctx), time.Now().Add(votePatience)
	for started && learns() && time.Now().Before(deadline) && parallel.Sleep(ctx, replica.TickInterval) {
		layout, err = m.adopt(m.Roster(ctx))
		if err != nil {
			return err
		}
	}
	if learns() {
		a.notef("%s votes once it has started and caught up, which `rollcall status` shows.", newcomer.Name)
	}
	return a.printMembers(m.home, newcomer.Name)
}

func (a *app) clusterRemoveCommand() *cobra.Command {
	var note string
	cmd := &cobra.Command{
		Use:   "remove DIR NAME",
		Short: "Remove a replica or a coordinator from the running cluster",
		Long: `Saves the removal in the journal, and revokes the node's certificate. Its name is never used again.
It is refused if the replicas that are left and up would be no majority. It is safe to repeat.`,
		Example: `  rollcall cluster remove site replica-1 --note "End of lease"`,
		Args:    arguments("DIR", "NAME"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := journal.CheckNote(note); err != nil {
				return err
			}
			return a.withFolder(cmd, args[0], func(ctx context.Context, home *folder.Folder) error {
				if err := checkRevocable(home, args[1]); err != nil {
					return err
				}
				return withMembers(ctx, home, func(ctx context.Context, m members) error {
					return a.removeMember(ctx, m, args[1], note)
				})
			})
		},
	}
	cmd.Flags().StringVar(&note, "note", "", "keep this `TEXT` in the journal")
	return cmd
}

func checkRevocable(home *folder.Folder, name string) error {
	unrecorded, err := home.Unrecorded()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(unrecorded, func(peer pki.Peer) bool { return peer.Name == name }) {
		return fault.Refusedf("the key of %s is not on record, so it could not be revoked", name).
			WithFix("copy its folder back to %s, or replace every key with `rollcall cluster rotate`",
				home.Path("members", name))
	}
	return nil
}

func (a *app) removeMember(ctx context.Context, m members, name, note string) error {
	if name == "" {
		return fault.BadInputf("the name is empty")
	}
	if !embedded.Hosting(ctx) {
		if err := m.CheckOtherCoordinator(ctx, name); err != nil {
			return err
		}
	}
	roster, err := m.change(ctx, replica.Change{Remove: name})
	if err != nil {
		return err
	}
	// Whoever holds the revocation knows that the removal is saved. Only then may `up` stop the node.
	layout, err := m.endRemoval(ctx, roster, name, note)
	if err != nil {
		return fault.Unavailablef("the removal of %s has begun, but not ended: %w", name, err).
			WithFix("keep its disk, since a cold start may need it, and repeat the command")
	}
	// A member needs a majority of the replicas that it knows, so it must hear of this removal before the next.
	if !parallel.Sleep(ctx, node.RevokedWithin) {
		return fault.Unavailablef("%s is removed, but time ran out before every node had to know of it", name)
	}
	result := map[string]any{"removed": name, "replicas": layout.Replicas, "coordinators": layout.Coordinators}
	return a.print(result, func(s *screen) {
		s.line("Removed ", strong(name), ". The cluster has ", display.Plural(len(layout.Replicas), "replica"),
			" and ", display.Plural(len(layout.Coordinators), "coordinator"), ".")
	})
}

// endRemoval revokes the keys of a node that has been removed, and then has the folder adopt the roster without it.
func (m members) endRemoval(ctx context.Context, roster replica.Roster, name, note string) (config.Layout, error) {
	revoke, err := m.home.Removal(name, m.revoked)
	if err != nil {
		return config.Layout{}, err
	}
	all, err := m.shutOut(ctx, revoke, note)
	layout, err := m.adopt(roster, err)
	if err != nil {
		return layout, err
	}
	return layout, m.home.MarkRevoked(name, journal.KeysOf(all))
}

func (a *app) clusterMoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "move DIR NODE HOST:PORT",
		Short: "Give a replica or coordinator a new address",
		Long: `Rewrites every member's cluster.json, which you then hand out again. It needs no running cluster.
In one that runs, "rollcall cluster add" and "remove" replace a node without that.`,
		Example: "  rollcall cluster move site replica-3 spare:7100",
		Args:    arguments("DIR", "NODE", "HOST:PORT"),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withFolder(cmd, args[0], func(_ context.Context, home *folder.Folder) error {
				if err := home.Move(args[1], args[2]); err != nil {
					return err
				}
				return a.printMembers(home)
			})
		},
	}
}
