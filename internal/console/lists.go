package console

import (
	"context"
	"net/http"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

type runList struct {
	Runs   []listedRun
	Sweeps []listedSweep
	// Hidden counts the runs that other commands made, which are left out.
	Hidden int
}

type listedRun struct {
	journal.Run
	Standing standing
	// Track has a badge for each phase, whose text is its tip.
	Track []badge
}

func (p *pages) runs(ctx context.Context, w http.ResponseWriter, query request) error {
	runs, err := p.svc.Runs(ctx)
	if err != nil {
		return err
	}
	list := runList{Sweeps: sweepsAmong(runs)}
	for _, run := range slices.Backward(service.ShownAmong(runs)) {
		if !run.Listed() && !query.Has("all") {
			list.Hidden++
			continue
		}
		planned, err := p.planOf(ctx, run)
		if err != nil {
			return err
		}
		list.Runs = append(list.Runs, listedRun{run, runStanding(run, planned), track(run, planned)})
	}
	return p.show(w, http.StatusOK, page{Name: "runs", Title: "Runs", Refresh: true, Body: list})
}

// A roleList is the nodes of one role.
type roleList struct {
	Role  string
	Up    int
	Nodes []service.Node
}

func (p *pages) nodes(ctx context.Context, w http.ResponseWriter, _ request) error {
	status, err := p.svc.Status(ctx)
	if err != nil {
		return err
	}
	var roles []*roleList
	for _, node := range status.Nodes {
		if len(roles) == 0 || roles[len(roles)-1].Role != node.Role {
			roles = append(roles, &roleList{Role: node.Role})
		}
		role := roles[len(roles)-1]
		role.Nodes = append(role.Nodes, node)
		if node.Up {
			role.Up++
		}
	}
	return p.show(w, http.StatusOK, page{Name: "nodes", Title: "Nodes", Refresh: true, Body: roles})
}
