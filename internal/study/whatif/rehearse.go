package whatif

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

// A Trial is a rehearsal beside a run, on the same seeds.
type Trial struct {
	Of         journal.Run
	Name, Note string
	Plan       *plan.Plan
	// Population is nil for the run's own.
	Population service.Document
}

// Trial returns that of the draft's Plan.
func (d *Draft) Trial(name string) Trial {
	var changes []string
	for _, f := range d.Changes() {
		changes = append(changes, f.Label+"="+cmp.Or(strings.TrimSpace(f.Value), f.Blank))
	}
	note := fmt.Sprintf("%s with %.900s", d.run.Name, cmp.Or(strings.Join(changes, ", "), "no change"))
	return Trial{Of: d.run, Name: name, Note: note, Plan: d.Plan}
}

// Start registers the trial: as a branch if it can share the run's past, and otherwise as a rehearsal of its own.
// A branch has a single seed, so a run with several gets none.
func (t Trial) Start(ctx context.Context, svc service.Service) (journal.Run, error) {
	if err := t.checkName(ctx, svc); err != nil {
		return journal.Run{}, err
	}
	document, err := json.Marshal(t.Plan)
	if err != nil {
		return journal.Run{}, err
	}
	old, err := jobs.Plan(ctx, svc, t.Of.Plan)
	if err != nil {
		return journal.Run{}, err
	}
	if at := t.fork(old); at != "" {
		return svc.Branch(ctx, service.BranchRequest{
			Run: t.Of.Name, At: at, Name: t.Name, Plan: document, Rehearse: true, Note: t.Note,
		})
	}
	if t.Population == nil {
		t.Population, err = svc.Blob(ctx, t.Of.Population)
		if err != nil {
			return journal.Run{}, err
		}
	}
	return svc.Rehearse(ctx, service.RehearseRequest{
		Run: t.Name, Plan: document, Population: t.Population, Seeds: t.Of.AllSeeds(),
		Effort: journal.Effort{PlayAll: t.Of.PlayAll, NoBudget: t.Of.Past() > 0},
		Note:   t.Note, Origin: t.Of.AsOrigin(),
	})
}

// OwnName returns the first of stem, stem-v2 and so on that is free, or that this very trial already has.
func (t Trial) OwnName(ctx context.Context, svc service.Service, stem string) (string, error) {
	resolvers := t.Of.Population
	if t.Population != nil {
		manifest, err := population.DecodeManifest(t.Population)
		if err != nil {
			return "", err
		}
		resolvers = journal.Hash(manifest.Encode())
	}
	for name, n := stem, 2; ; name, n = fmt.Sprint(stem, "-v", n), n+1 {
		run, err := svc.Run(ctx, name)
		if fault.KindOf(err) == fault.NotFound {
			return name, nil
		}
		same := run.Plan == t.Plan.Hash() && run.Population == resolvers && run.Model == jobs.Model
		if err != nil || same && run.Origin == t.Of.AsOrigin() && slices.Equal(run.AllSeeds(), t.Of.AllSeeds()) {
			return name, err
		}
	}
}

// checkName lets only an ordinary rehearsal be resumed, which the journal does if it has the same inputs.
func (t Trial) checkName(ctx context.Context, svc service.Service) error {
	if err := journal.CheckName(t.Name); err != nil {
		return err
	}
	namesake, err := svc.Run(ctx, t.Name)
	switch {
	case fault.KindOf(err) == fault.NotFound:
		runs, err := svc.Runs(ctx)
		if slices.ContainsFunc(runs, func(run journal.Run) bool { return slices.Contains(run.Sweeps, t.Name) }) {
			return fault.Refusedf("a sweep is called %s", t.Name).WithFix("choose a new name")
		}
		return err
	case err != nil:
	case namesake.Actual || namesake.Background || t.Name == t.Of.Name || namesake.Past() != t.Of.Past():
		return fault.Refusedf("run %s already exists", t.Name).WithFix("choose a new name")
	}
	return err
}

// fork returns the first step that a branch would not share, or nothing if no branch can share all of the past.
func (t Trial) fork(old *plan.Plan) string {
	if t.Population != nil || len(t.Of.Seeds) > 0 || t.Of.Model != jobs.Model {
		return ""
	}
	for shared := min(t.Of.Saved, len(old.Steps)-1); shared >= t.Of.Past(); shared-- {
		if plan.CheckAmendment(old, t.Plan, shared) == nil {
			return old.Steps[shared].ID
		}
	}
	return ""
}
