package cli

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/deploy/up"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

// workersShown is how many healthy workers the table lists one by one.
const workersShown = 16

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "List the nodes, and which are up",
		Long: `Asks every replica and coordinator directly, so it needs no quorum. A node that does not
answer within a second is down. The exit code is 4 if no node answers.`,
		Example: "  rollcall status --cluster demo/cluster.json",
		Args:    arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withService(cmd, a.showStatus)
		},
	}
}

func (a *app) showStatus(ctx context.Context, svc service.Service) error {
	status, err := svc.Status(ctx)
	if err != nil {
		return err
	}
	dir := a.data
	if a.cluster != "" {
		dir = filepath.Dir(a.cluster)
	}
	status = up.Complete(status, dir)
	if err := a.print(status, func(s *screen) { s.status(status) }); err != nil {
		return err
	}
	if !slices.ContainsFunc(status.Nodes, func(n service.Node) bool { return n.Up }) {
		return fault.Unavailablef("no node of the cluster answers")
	}
	return nil
}

func (s *screen) status(status service.Status) {
	var rows [][]any
	healthyWorkers, led := 0, false
	for _, n := range status.Nodes {
		led = led || n.Leader && n.Role == node.Kind(pki.Replica)
		if n.Up && n.Role == node.Kind(pki.Worker) {
			healthyWorkers++
			if healthyWorkers > workersShown {
				continue
			}
		}
		pid := ""
		if n.PID != 0 {
			pid = strconv.Itoa(n.PID)
		}
		rows = append(rows, []any{n.Name, n.Role, nodeState(n), pid, n.Address, n.Detail})
	}
	s.table([]string{"node", "role", "state", ">pid", "address", ""}, rows)
	if more := healthyWorkers - workersShown; more > 0 {
		s.line("  and ", display.Plural(more, "more worker"), " up; --json lists all")
	}
	if !led {
		s.line(warning("The journal has no leader here. Unless it has moved, nothing can be saved or read just now."))
	}
}

func nodeState(n service.Node) tinted {
	switch {
	case !n.Up:
		return bad("down")
	case n.Leader:
		return good("leader")
	default:
		return good("up")
	}
}
