package console

import (
	"context"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/whatif"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// findPast counts the phases that are over, if the run is a trial of a real rollover.
// A trial's first note begins with the name of the run that it varies.
func (v *view) findPast(ctx context.Context, svc service.Service) (past int, _ error) {
	for _, name := range v.Run.Sweeps {
		past = max(past, orderOf(name).Past)
	}
	name, _, noted := strings.Cut(v.ownNote(), " with ")
	if !noted || v.Run.Actual || journal.CheckName(name) != nil {
		return past, nil
	}
	origin, err := svc.Run(ctx, name)
	if err != nil && fault.KindOf(err) != fault.NotFound {
		return 0, err
	}
	if !origin.Actual {
		return 0, nil
	}
	recorded, err := jobs.Plan(ctx, svc, origin.Plan)
	past = whatif.Performed(origin)
	for err == nil && past > 0 && plan.CheckAmendment(recorded, v.Plan, past) != nil {
		past--
	}
	return past, err
}

// ownNote returns that with which the run was made. A branch begins with its parent's entries.
func (v *view) ownNote() (note string) {
	for _, e := range v.History.Entries {
		if e.Kind == journal.KindRegister || e.Kind == journal.KindBranch {
			note = e.Note
		}
	}
	return note
}

// withoutPast returns a sweep's run with a go in each phase that is over, so that only the others decide.
func withoutPast(run journal.Run, past int) journal.Run {
	run.Phases = slices.Clone(run.Phases)
	for i, phase := range run.Phases {
		if i < past && phase.Seal != nil {
			run.Phases[i].Seal = new(*phase.Seal)
			run.Phases[i].Seal.Decision = report.Go
		}
	}
	return run
}
