package audit

import (
	"context"
	"maps"
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// Rehearsed lists a record's sealed reports and forecasts by their entries' seq.
type Rehearsed struct {
	// Same are those that came out as they were sealed.
	Same []int `json:"same"`
	// OtherModel are those that only another release can compute.
	OtherModel []int `json:"other_model"`
}

// Rehearse computes every sealed report again from the record's own inputs, superseded ones too.
// It is refused if any differs in any way, or if no report could be compared.
func (r *Record) Rehearse(ctx context.Context) (*Rehearsed, error) {
	if len(r.places) == 0 {
		return nil, fault.Refusedf("the export holds no plan or population to rehearse").WithFix("export the run again")
	}
	rehearsed := &Rehearsed{Same: []int{}, OtherModel: []int{}}
	computed := map[journal.Inputs][]report.Phase{}
	for _, entry := range r.Entries {
		inputs := entry.SealedInputs()
		switch {
		case entry.Seal == nil || entry.Kind == journal.KindSafePoint:
			// A safe point repeats the seal that it rests on.
			continue
		case entry.Model != jobs.Model:
			rehearsed.OtherModel = append(rehearsed.OtherModel, entry.Seq)
			continue
		case computed[inputs] == nil:
			phases, err := r.compute(ctx, inputs)
			if err != nil {
				return nil, err
			}
			maps.DeleteFunc(computed, func(other journal.Inputs, _ []report.Phase) bool {
				return other.Seed == inputs.Seed // A run seldom returns to inputs that it has left.
			})
			computed[inputs] = phases
		}
		if err := compare(entry, computed[inputs]); err != nil {
			return nil, err
		}
		rehearsed.Same = append(rehearsed.Same, entry.Seq)
	}
	if len(rehearsed.Same) == 0 {
		return nil, fault.Refusedf("run %q has no report of model %s, which is this release's", r.Run, jobs.Model).
			WithFix("use the release that sealed its reports, or verify without --rehearse")
	}
	return rehearsed, nil
}

func (r *Record) compute(ctx context.Context, inputs journal.Inputs) ([]report.Phase, error) {
	job, err := jobs.Load(ctx, r, inputs)
	if err != nil {
		return nil, err
	}
	phases, _, err := job.Run(ctx, engine.Options{Threads: runtime.GOMAXPROCS(0)})
	return phases, err
}

func compare(entry journal.Entry, phases []report.Phase) error {
	i := slices.IndexFunc(phases, func(phase report.Phase) bool { return phase.Step == entry.Step })
	if i < 0 {
		return fault.Refusedf("entry %d seals no phase of its plan", entry.Seq)
	}
	if got := phases[i]; got.Digest != entry.Seal.Digest || got.Decision != entry.Seal.Decision {
		return fault.Refusedf("entry %d seals %s as %s with digest %s, but its inputs give %s with digest %s",
			entry.Seq, entry.Step, entry.Seal.Decision, entry.Seal.Digest, got.Decision, got.Digest)
	}
	if journal.ResultOf(phases[i]) != entry.Seal.Report {
		return fault.Refusedf("entry %d seals a report for %s whose text is not what its inputs give",
			entry.Seq, entry.Step)
	}
	return nil
}
