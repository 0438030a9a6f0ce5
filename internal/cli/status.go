package cli

import (
	"context"
	"fmt"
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

// queuedShown is how many runs of each queue the table lists.
const queuedShown = 2

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "List the nodes, and what each unfinished run is waiting for",
		Long: `Asks every replica and coordinator directly, so it needs no quorum. A node that does not
answer within a few seconds is down. The exit code is 4 if no node answers.`,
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
	s.activities(status.Runs)
}

// activities lists the runs that are under way, and the first of each queue.
func (s *screen) activities(runs []service.Activity) {
	var rows [][]any
	for _, run := range runs {
		if run.Place <= queuedShown {
			done := fmt.Sprintf("%.0f%%", 100*run.Fraction)
			rows = append(rows, []any{run.Run, run.Operator, run.Coordinator, done, run.Workers, waitingFor(run)})
		}
	}
	if len(rows) == 0 {
		return
	}
	s.line()
	s.table([]string{"run", "operator", "led by", ">done", ">workers", "stage"}, rows)
	if more := len(runs) - len(rows); more > 0 {
		s.line("  and ", display.Plural(more, "more run"), " in line; --json lists all")
	}
	for _, run := range runs {
		if run.Outlook != nil {
			s.textf("  In run %s, no-go is certain in %s.", run.Run, run.Outlook.Step)
		}
	}
}

func waitingFor(run service.Activity) any {
	switch run.Stage {
	case service.StageNoJournal:
		return bad("its coordinator cannot reach the journal")
	case service.StageNoWorker:
		return bad("its coordinator reaches no worker")
	case service.StageRetrying:
		return warning("has failed, and will be tried again")
	case service.StageQueued:
		return fmt.Sprintf("number %d in line", run.Place)
	case service.StageGivingWay:
		return "gives way to more urgent runs"
	case service.StageAtLeader:
		return "with its coordinator"
	case service.StageComputing:
		return "computing the " + run.Round
	default:
		return string(run.Stage)
	}
}

func nodeState(n service.Node) tinted {
	switch {
	case !n.Up:
		return bad("down")
	case n.Leader:
		return good("leader")
	case !n.Voter && n.Role == node.Kind(pki.Replica):
		return warning("learner")
	default:
		return good("up")
	}
}
