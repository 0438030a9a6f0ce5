package sweep

import (
	"context"
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

// An Order is what a sweep's runs cannot tell of it. It is kept in the name, which outlasts the console.
type Order struct {
	Variants, Seeds int
	// Past counts the steps that a real rollover had performed.
	Past int
}

// Name returns that of the sweep.
func (o Order) Name(id string) string {
	name := fmt.Sprintf("sweep-%.6s-%dx%d-after-%d", id, o.Variants, o.Seeds, o.Past)
	return strings.TrimSuffix(name, "-after-0")
}

// OrderOf returns zeros for a sweep that no console has started.
func OrderOf(name string) (o Order) {
	_, _ = fmt.Sscanf(name, "sweep-%6s-%dx%d-after-%d", new(string), &o.Variants, &o.Seeds, &o.Past)
	return o
}

// Past counts the steps that have really been performed: by a real rollover, or by the one of which
// the run is a trial, through however many others.
func Past(ctx context.Context, svc service.Service, run journal.Run) (int, error) {
	return pastOf(ctx, svc, run, map[string]bool{})
}

// pastOf stops at a name that it has seen, since a deleted run's can be taken by its own trial.
func pastOf(ctx context.Context, svc service.Service, run journal.Run, seen map[string]bool) (past int, _ error) {
	if run.Actual {
		return run.Saved, nil
	}
	for _, name := range run.Sweeps {
		past = max(past, OrderOf(name).Past)
	}
	seen[run.Name] = true
	name, err := originOf(ctx, svc, run)
	if err != nil || seen[name] || journal.CheckName(name) != nil {
		return past, err
	}
	origin, err := svc.Run(ctx, name)
	if fault.KindOf(err) == fault.NotFound {
		return past, nil
	}
	if err == nil {
		past, err = pastOf(ctx, svc, origin, seen)
	}
	if err != nil || past == 0 {
		return 0, err
	}
	recorded, err := jobs.Plan(ctx, svc, origin.Plan)
	if err != nil {
		return 0, err
	}
	tried, err := jobs.Plan(ctx, svc, run.Plan)
	for err == nil && past > 0 && plan.CheckAmendment(recorded, tried, past) != nil {
		past--
	}
	return past, err
}

// originOf reads the name that begins the note with which a trial was made. A branch has its parent's entries first.
func originOf(ctx context.Context, svc service.Service, run journal.Run) (name string, _ error) {
	history, err := svc.Journal(ctx, run.Name)
	for _, e := range history.Entries {
		if e.Kind == journal.KindRegister || e.Kind == journal.KindBranch {
			name = e.Note[:max(strings.Index(e.Note, " with "), 0)]
		}
	}
	return name, err
}
