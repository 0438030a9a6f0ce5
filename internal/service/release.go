package service

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

func (n Node) hasOtherRelease() bool { return n.Up && n.Condition == OtherRelease }

// checkModel refuses inputs of another model. In an upgrade, it sends the client on to a replica that may have it.
func (l *Local) checkModel(ctx context.Context, inputs journal.Inputs) error {
	refusal := jobs.CheckModel(inputs)
	if refusal == nil {
		return nil
	}
	if other := l.replicaOfOtherRelease(ctx); other != "" {
		return fault.Unavailablef("%s", fault.From(refusal).Message).WithFix("ask %s", other)
	}
	return refusal
}

func (l *Local) replicaOfOtherRelease(ctx context.Context) (name string) {
	for _, n := range l.survey(ctx).Nodes {
		if n.Role == "journal" && n.hasOtherRelease() {
			return n.Name
		}
	}
	return ""
}

// foreseeVeto refuses the dry run of a step that a newer leader would keep out of the log. See [journal.Ledger.Veto].
func (l *Local) foreseeVeto(ctx context.Context, run journal.Run, phase int) error {
	if !run.Actual || phase <= run.Saved || !run.Phases[phase].Irreversible {
		return nil
	}
	if other := l.replicaOfOtherRelease(ctx); other != "" {
		return fault.Refusedf("no irreversible step is saved while %s runs another release", other).
			WithFix("first finish the upgrade")
	}
	return nil
}

// keepModel refuses an amendment that would change a run of another model. One that leaves the plan and the population
// as they are may be the repeat of one that was saved before an upgrade, so it passes, and leaves the model too.
func (l *Local) keepModel(ctx context.Context, run journal.Run, amend *journal.Amend) error {
	if amend.Model == run.Model || amend.Plan != run.Plan || amend.Population != run.Population {
		return l.checkModel(ctx, run.Inputs)
	}
	amend.Inputs = run.Inputs
	return nil
}

// onlyThisRelease reports whether the coordinators are known to have this release. In an upgrade, some have not.
func (l *Local) onlyThisRelease(ctx context.Context) bool {
	nodes := slices.DeleteFunc(l.survey(ctx).Nodes, func(n Node) bool { return n.Role != "coordinator" })
	heard := len(nodes) == 0 || slices.ContainsFunc(nodes, func(n Node) bool { return n.Up })
	return heard && !slices.ContainsFunc(nodes, Node.hasOtherRelease)
}
