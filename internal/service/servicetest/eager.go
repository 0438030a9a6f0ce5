package servicetest

import (
	"context"
	"testing"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
)

// Eager is a Cluster that computes each rehearsal as soon as it is registered.
type Eager struct{ *Cluster }

// Rehearse implements service.Service.
func (e Eager) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	run, err := e.Cluster.Rehearse(ctx, request)
	if err != nil || !run.Pending() {
		return run, err
	}
	return e.compute(ctx, run.Name)
}

// Branch implements service.Service.
func (e Eager) Branch(ctx context.Context, request service.BranchRequest) (journal.Run, error) {
	run, err := e.Cluster.Branch(ctx, request)
	if err != nil || !run.Pending() {
		return run, err
	}
	return e.compute(ctx, run.Name)
}

// Start rehearses the text of a plan and the files of a population.
func (e Eager) Start(
	t testing.TB, request service.RehearseRequest, plan string, files ...population.Source,
) journal.Run {
	t.Helper()
	resolvers, err := population.Combine(files...)
	if err == nil {
		request.Population, err = service.Upload(t.Context(), e, resolvers)
	}
	var run journal.Run
	request.Plan = Text(plan)
	if err == nil {
		run, err = e.Rehearse(t.Context(), request)
	}
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// Groups is a file of groups with the given text.
func Groups(text string) population.Source {
	return population.Source{Name: "population.yaml", Data: []byte(text)}
}
