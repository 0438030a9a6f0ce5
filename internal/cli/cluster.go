package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/transport/pki"
)

func (a *app) clusterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Set up a cluster, and change its members and certificates"}
	cmd.AddCommand(a.clusterInitCommand(), a.clusterIssueCommand(), a.clusterRevokeCommand(), a.clusterMoveCommand(),
		a.clusterAddCommand(), a.clusterRemoveCommand(), a.clusterRotateCommand(), a.clusterRecoverCommand())
	return cmd
}

func (a *app) clusterInitCommand() *cobra.Command {
	var replicas, coordinators []string
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Create a cluster's identity, and a folder for each member",
		Long: `Writes DIR/members/NAME for each replica and coordinator, one for all workers to share, an
operator and a viewer. Copy each folder to its member only. DIR/authority can issue any
role, so it stays with you.`,
		Example: `  rollcall cluster init site --replica a:7100,b:7100,c:7100,d:7100,e:7100 ` +
			`--coordinator f:7200,g:7200`,
		Args: arguments("DIR"),
		RunE: func(_ *cobra.Command, args []string) error {
			home, err := folder.CreateRemote(args[0], replicas, coordinators)
			if err != nil {
				return err
			}
			return a.printMembers(home)
		},
	}
	cmd.Flags().StringSliceVar(&replicas, "replica", nil, "a replica's `HOST:PORT`; give three or five")
	cmd.Flags().StringSliceVar(&coordinators, "coordinator", nil,
		"a coordinator's `HOST:PORT`; give two, or one for each 100 workers")
	return cmd
}

func (a *app) clusterIssueCommand() *cobra.Command {
	var role string
	cmd := &cobra.Command{
		Use:   "issue DIR NAME",
		Short: "Issue a certificate to a person or a worker",
		Long: `Writes DIR/members/NAME. The journal records an operator's steps under this name.
DIR is the folder of "rollcall cluster init" or of "rollcall up".
A member that was revoked, even a replica or a coordinator, gets a new key and keeps its role.`,
		Example: "  rollcall cluster issue site alice --role operator",
		Args:    arguments("DIR", "NAME"),
		RunE: func(cmd *cobra.Command, args []string) error {
			peer := pki.Peer{Name: args[1], Role: pki.Role(role)}
			if !slices.Contains(pki.People(pki.Worker), peer.Role) {
				return fault.BadInputf("--role is operator, planner, viewer or worker, not %q", role)
			}
			return a.withFolder(cmd, args[0], func(_ context.Context, home *folder.Folder) error {
				was, revoked := home.Revoked(peer.Name)
				if revoked && (was.Role.IsNode() || !cmd.Flags().Changed("role")) {
					peer = was
				}
				if err := home.Enroll(peer); err != nil {
					return err
				}
				if peer.Role == pki.Replica && home.Unheard(peer.Name) {
					a.notef("Its revocation was cut short, so its old key may still work. " +
						"Once the journal answers, revoke and issue it again.")
				}
				return a.printMembers(home, peer.Name)
			})
		},
	}
	cmd.Flags().StringVar(&role, "role", string(pki.Viewer), "operator, planner, viewer or worker")
	return cmd
}

// withFolder calls change with a cluster's folder, which no other such command uses meanwhile.
func (a *app) withFolder(cmd *cobra.Command, dir string, change func(context.Context, *folder.Folder) error) error {
	home, err := folder.Open(dir)
	if err != nil {
		return err
	}
	a.allow(tidyGrace)
	ctx := cmd.Context()
	lock, err := home.Lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := home.Current(); err != nil { // Damage must show before anything is saved.
		return err
	}
	return change(ctx, home)
}

// asViewer asks whichever nodes run, and starts none. To a folder that has missed a rotation all would seem down,
// and so they do once ctx has ended.
func asViewer(ctx context.Context, home *folder.Folder, ask func(*node.Client, context.Context) error) error {
	viewer, err := home.Admit(embedded.Person(pki.Viewer))
	if err != nil {
		return err
	}
	client := node.Connect(viewer, nil)
	defer client.Close()
	if err := home.CheckIssuers(client.Holders(ctx)); err != nil {
		return err
	}
	return cmp.Or(ask(client, ctx), context.Cause(ctx))
}

// memberRow describes one member's folder.
type memberRow struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Address string   `json:"address,omitempty"`
	File    string   `json:"file"`
}

// printMembers lists the named members, or all.
func (a *app) printMembers(home *folder.Folder, names ...string) (err error) {
	if len(names) == 0 {
		names, err = home.Current()
		if err != nil {
			return err
		}
	}
	layout, err := home.Layout()
	if err != nil {
		return err
	}
	members := make([]memberRow, len(names))
	rows := make([][]any, len(names))
	for i, name := range names {
		role, err := home.Role(name)
		if err != nil {
			return err
		}
		row := memberRow{Name: name, Role: role, File: home.MemberFile(name)}
		if endpoint, ok := layout.Find(name); ok {
			row.Address = endpoint.Address
		}
		members[i], rows[i] = row, []any{name, row.Role, row.Address}
	}
	return a.print(map[string]any{"cluster": home.Cluster(), "members": members}, func(s *screen) {
		s.line("Cluster ", strong(home.Cluster()), ". Give each member its own folder from ", home.Path("members"))
		s.table([]string{"member", "role", "address"}, rows)
	})
}
