package console

import (
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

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
