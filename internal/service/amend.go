package service

import (
	"context"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// Amend implements Service.
func (l *Local) Amend(ctx context.Context, request AmendRequest) (journal.Run, error) {
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		note: request.Note, reason: request.Reason,
		intent: []any{"amend", request.Plan, request.Population, request.NewModel},
	}
	if present(request.Update) {
		w.intent = append(w.intent, request.Update)
	}
	if present(request.Retract) {
		w.intent = append(w.intent, "retract", request.Retract)
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		changes, err := l.changesOf(ctx, request)
		if err != nil {
			return journal.Run{}, err
		}
		return l.follow(ctx, request.Run, func(run journal.Run) (journal.Run, error) {
			return l.amend(ctx, run, changes, request, l.save)
		})
	})
}

// changesOf reads the plan and the population of an amendment, and checks that it asks for something.
func (l *Local) changesOf(ctx context.Context, request AmendRequest) (draft, error) {
	changes, err := l.readDraft(ctx, request.Plan, request.Population)
	switch updates := request.revises(); {
	case err != nil:
	case changes.plan == nil && changes.manifest == nil && !updates && !request.NewModel:
		err = fault.BadInputf("an amendment needs a plan, a population, an update or a new model")
	case changes.manifest != nil && updates:
		err = fault.BadInputf("an amendment takes a population or an update, and not both")
	case present(request.Retract) && strings.TrimSpace(request.Reason) == "":
		err = fault.BadInputf("a retraction needs a reason").WithFix("say why the facts were wrong")
	}
	return changes, err
}

func (l *Local) amend(
	ctx context.Context, run journal.Run, changes draft, request AmendRequest, decide decider,
) (journal.Run, error) {
	if err := checkInputs(run, request.Inputs); err != nil {
		return journal.Run{}, err
	}
	d, err := l.over(ctx, changes, run, run.Saved)
	if err != nil {
		return journal.Run{}, err
	}
	saved, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return journal.Run{}, err
	}
	large := saved.isLarge() || d.isLarge() || len(request.Update)+len(request.Retract) > smallDocumentBytes
	unchanged, prepare := d, inTurn[journal.Amend]
	if request.revises() {
		prepare = guarded[journal.Amend]
	}
	amend, err := prepare(ctx, l.turns, large, func(ctx context.Context) (_ journal.Amend, err error) {
		switch { // What an earlier try made of the draft must not count against this one.
		case request.revises():
			d = unchanged
			d, err = l.revised(ctx, d, run, request)
		case request.NewModel && unchanged.manifest.Hash() == saved.manifest.Hash():
			d, err = l.carried(ctx, unchanged, run)
		case unchanged.manifest.Hash() != saved.manifest.Hash() && len(unchanged.manifest.Facts) == 0:
			d, err = l.withFactsOf(ctx, unchanged, saved, run)
		}
		if err != nil {
			return journal.Amend{}, err
		}
		return l.amendment(ctx, run, d, request.Reason)
	})
	if err == nil && !request.NewModel {
		err = l.keepModel(ctx, run, &amend)
	}
	if err != nil {
		return journal.Run{}, err
	}
	command := journal.Command{Run: run.Name, Note: request.Note, RequestID: request.RequestID, Amend: &amend}
	command.Shown = l.shownBefore(ctx, run)
	return decide(ctx, &d, command)
}

func (r *AmendRequest) revises() bool { return present(r.Update) || present(r.Retract) }

func asInventory(document Document, name string) []population.Source {
	if !present(document) {
		return nil
	}
	file, _ := AsFile(document, name)
	return []population.Source{population.Source(file)}
}

// revised returns the draft with the run's population after a request's retraction and update.
func (l *Local) revised(ctx context.Context, d draft, run journal.Run, request AmendRequest) (draft, error) {
	_, roster, err := l.savedRoster(ctx, run.Inputs)
	if err == nil && request.NewModel {
		roster, err = CarriedOver(ctx, l, run, roster)
	}
	if err != nil {
		return d, err
	}
	d.posted, _, err = Revised(ctx, l, run, roster, population.Revision{
		Retract: asInventory(request.Retract, "retract.csv"), Update: asInventory(request.Update, "update.csv"),
		Now: l.store.Now(),
	})
	if err == nil {
		d.manifest = d.posted.Manifest
	}
	return d, err
}
