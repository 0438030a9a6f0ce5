package service

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/diff"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A Preview is what an amendment would come to.
type Preview struct {
	Run string `json:"run"`
	// Inputs would be the run's.
	Inputs journal.Inputs `json:"inputs"`
	// Entries are the amendment's own, and any turns. They have no numbers or hashes.
	Entries []journal.Entry `json:"entries"`
	population.Edits
	// Decisions has the phases whose worst decision on any seed would be another.
	Decisions []Redecision `json:"decisions"`
	// Irreversible is a real rollover's next such step. The Objections are those that it would meet, if it and the
	// steps before it keep their planned dates.
	Irreversible string            `json:"next_irreversible,omitempty"`
	NeedsReason  bool              `json:"needs_reason"`
	Objections   report.Objections `json:"objections,omitempty"`
	// Forecast names the branch that had to be rehearsed to tell, if any.
	Forecast string `json:"forecast,omitempty"`
}

// A Redecision has no decision where the run has no report for that step.
type Redecision struct {
	Step string          `json:"step"`
	Was  report.Decision `json:"was,omitempty"`
	Is   report.Decision `json:"is,omitempty"`
}

// TryAmend implements Service. It takes the way of an amendment up to the ledger, which decides on a copy of the run.
func (l *Local) TryAmend(ctx context.Context, request AmendRequest) (preview Preview, err error) {
	request.RequestID = ""
	changes, err := l.changesOf(ctx, request)
	if err != nil {
		return preview, askForChunks(err)
	}
	err = l.dryRun(ctx, request.Delivery, request.Run, func(ctx context.Context, run journal.Run) error {
		try := func(ctx context.Context, d *draft, command journal.Command) (_ journal.Run, err error) {
			command.Actor = actor(ctx)
			preview, err = l.preview(ctx, run, *d, command)
			return journal.Run{}, err
		}
		_, err := l.amend(ctx, run, changes, request, try)
		return err
	})
	return preview, askForChunks(err)
}

func (l *Local) preview(ctx context.Context, run journal.Run, d draft, command journal.Command) (p Preview, _ error) {
	forecast, _, err := l.store.Try(ctx, command)
	if err == nil && (forecast.Inputs != run.Inputs || !run.Complete() || run.AwaitsSeeds()) {
		forecast, err = l.rehearseAside(ctx, run, d, command.Amend.Outline, run.Saved, "the dry run of an amendment")
		p.Forecast = forecast.Name
	}
	if err != nil {
		return p, err
	}
	future, err := l.store.Foresee(ctx, command, forecast)
	if err != nil {
		return p, err
	}
	p.Run, p.Inputs = run.Name, future.Run.Inputs
	p.Entries, p.Decisions = []journal.Entry{}, redecisions(run, future.Run)
	for _, entry := range future.Entries {
		if entry.Seal == nil && entry.Kind != journal.KindStep {
			entry.Seq = 0
			entry.Hash, entry.Amendment = "", ""
			p.Entries = append(p.Entries, entry)
		}
	}
	p.Edits, err = l.edits(ctx, run, d)
	if err != nil {
		return p, err
	}
	return p, l.reading(future.AtGate).askGate(ctx, &p)
}

// reading returns a service that reads another store.
func (l *Local) reading(store *journal.Store) *Local {
	return &Local{
		store: store, compute: l.compute, survey: l.survey, reviewLogs: l.reviewLogs, reviewJumps: l.reviewJumps,
		turns: l.turns, jobs: l.jobs, reports: l.reports, finds: l.finds, shares: l.shares, reviewLuck: l.reviewLuck,
	}
}

// askGate gives a preview the objections that its run's report has.
func (l *Local) askGate(ctx context.Context, p *Preview) error {
	run, err := l.store.Run(ctx, p.Run)
	if err != nil || !isAtGate(run) {
		return err
	}
	var shown report.Report
	err = l.object(ctx, run, &shown)
	p.Irreversible, p.Objections = run.Phases[run.Saved+1].Step, shown.Objections
	p.NeedsReason = len(p.Objections) > 0
	return cmp.Or(err, ctx.Err())
}

func redecisions(before, after journal.Run) []Redecision {
	decision := func(run journal.Run, step string) report.Decision {
		if phase, known := run.Find(step); known {
			return run.DecisionOf(phase)
		}
		return ""
	}
	changed := []Redecision{}
	for _, phase := range slices.Concat(after.Phases, before.Phases) {
		r := Redecision{phase.Step, decision(before, phase.Step), decision(after, phase.Step)}
		if r.Was != r.Is && !slices.Contains(changed, r) {
			changed = append(changed, r)
		}
	}
	return changed
}

func (l *Local) edits(ctx context.Context, run journal.Run, d draft) (population.Edits, error) {
	var edits population.Edits
	edits.Values.First, edits.Lost.First = []population.Edit{}, []population.LostFact{}
	saved, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return edits, err
	}
	old, oldErr := saved.plan.MarshalJSON()
	amended, amendedErr := d.plan.MarshalJSON()
	if err := cmp.Or(oldErr, amendedErr); err != nil {
		return edits, err
	}
	trees, samePeople := diff.Bytes(old, amended), saved.manifest.Hash() == d.manifest.Hash()
	large := trees > smallTreeBytes || !samePeople && (saved.isLarge() || d.isLarge())
	return guarded(ctx, l.turns, large, func(ctx context.Context) (population.Edits, error) {
		all := edits // What an earlier try has added must not count twice.
		if !bytes.Equal(old, amended) {
			if err := memory.Room(ctx, trees); err != nil {
				return all, err
			}
			values, err := plan.Differences(saved.plan, d.plan)
			if err != nil {
				return all, err
			}
			all.AddValues(values)
		}
		if samePeople {
			return all, nil
		}
		earlier, earlierErr := l.roster(ctx, saved, run.Seed)
		later, laterErr := l.roster(ctx, d, run.Seed)
		err := cmp.Or(earlierErr, laterErr)
		if err == nil {
			err = all.AddPopulation(ctx, earlier, later)
		}
		return all, err
	})
}
