package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// Rehearse implements Service.
func (l *Local) Rehearse(ctx context.Context, request RehearseRequest) (journal.Run, error) {
	intent := request
	intent.Note, intent.RequestID = "", ""
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		note: request.Note, intent: []any{"rehearse", intent},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		return l.rehearse(ctx, request)
	})
}

func (l *Local) rehearse(ctx context.Context, request RehearseRequest) (journal.Run, error) {
	d, err := l.readDraft(ctx, request.Plan, request.Population)
	err = cmp.Or(err, journal.CheckSweep(request.Sweep), request.checkApprovals())
	switch {
	case err != nil:
		return journal.Run{}, err
	case d.plan == nil || d.manifest == nil:
		return journal.Run{}, fault.BadInputf("a rehearsal needs a plan and a population")
	case request.Actual && request.Through != "":
		return journal.Run{}, fault.BadInputf("the record of an actual rollover cannot be rehearsed through a step").
			WithFix("save each step with `rollcall step` once it is performed")
	}
	if err := d.plan.CheckNewKeys(nil); err != nil {
		return journal.Run{}, err
	}
	d.actual, d.effort = request.Actual, request.Effort
	d.effort.NoBudget = request.NoBudget || request.Actual
	request.Seed, d.seeds, err = request.splitSeeds()
	if err != nil {
		return journal.Run{}, err
	}
	register := journal.Register{
		Actual: request.Actual, Approvals: request.Approvals, Background: request.Background, Sweep: request.Sweep,
		Variant: request.Variant, Origin: request.Origin,
	}
	register.Outline, err = l.outline(ctx, d, request.Seed)
	if err != nil {
		return journal.Run{}, err
	}
	if !request.Actual {
		register.Target, err = findTarget(register.Phases, request.Through)
		if err != nil {
			return journal.Run{}, err
		}
	}
	return l.register(ctx, d, journal.Command{
		Run: cmp.Or(request.Run, d.plan.Name), Note: request.Note, RequestID: request.RequestID, Register: &register,
	})
}

// register writes a new run. The same files also resume a run whose plan was stored with its defaults spelled out.
func (l *Local) register(ctx context.Context, d draft, command journal.Command) (journal.Run, error) {
	run, refusal := l.write(ctx, d, command)
	if refusal == nil || fault.KindOf(refusal) != fault.Refused {
		return run, refusal
	}
	d.plan = d.plan.SpelledOut()
	namesake, err := l.store.Run(ctx, command.Run)
	if err != nil || namesake.Plan == command.Register.Plan || namesake.Plan != d.plan.Hash() {
		return run, refusal
	}
	command.Register = new(*command.Register)
	command.Register.Outline, err = l.outline(ctx, d, command.Register.Seed)
	if err != nil {
		return run, err
	}
	return l.write(ctx, d, command)
}

func findTarget(phases []journal.Phase, through string) (int, error) {
	if through == "" {
		return len(phases) - 1, nil
	}
	return findPhase(phases, through)
}

// write saves a draft, and then the command that names it.
func (l *Local) write(ctx context.Context, d draft, command journal.Command) (journal.Run, error) {
	if err := cmp.Or(journal.CheckName(command.Run), journal.CheckNote(command.Note)); err != nil {
		return journal.Run{}, err
	}
	blobs, err := d.blobs()
	if err != nil {
		return journal.Run{}, err
	}
	command.Actor = actor(ctx)
	chunks := d.manifest.ChunkHashes()
	defer l.uploads.settle(chunks)
	return l.store.WriteWith(ctx, command, blobs, slices.Concat(chunks, command.Lists()))
}

func actor(ctx context.Context) string {
	name, _ := ctx.Value(actorKey{}).(string)
	return name
}

// follow decides a write on a run's latest state, and decides it anew if another write came first.
func (l *Local) follow(
	ctx context.Context, name string, decide func(journal.Run) (journal.Run, error),
) (journal.Run, error) {
	for {
		run, err := l.store.RunOfAttempt(ctx, name)
		if err != nil {
			return journal.Run{}, err
		}
		run, err = decide(run)
		if errors.Is(err, journal.ErrStale) {
			continue
		}
		if fault.IsFinal(err) { // A deletion may have taken its inputs away meanwhile.
			if _, gone := l.store.RunOfAttempt(ctx, name); fault.KindOf(gone) == fault.NotFound {
				err = gone
			}
		}
		return run, err
	}
}

// Branch implements Service. The branch uses this release's model, whichever its parent used.
func (l *Local) Branch(ctx context.Context, request BranchRequest) (journal.Run, error) {
	intent := request
	intent.Note, intent.RequestID = "", ""
	w := wish{
		Delivery: request.Delivery, run: request.Name, requestID: request.RequestID,
		intent: []any{"branch", intent},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		changes, err := l.readDraft(ctx, request.Plan, nil)
		err = cmp.Or(err, journal.CheckSweep(request.Sweep))
		if err != nil {
			return journal.Run{}, err
		}
		return l.follow(ctx, request.Run, func(parent journal.Run) (journal.Run, error) {
			return l.branch(ctx, parent, changes, request)
		})
	})
}

func (l *Local) branch(
	ctx context.Context, parent journal.Run, changes draft, request BranchRequest,
) (journal.Run, error) {
	shared, err := findPhase(parent.Phases[1:], request.At)
	if err != nil {
		return journal.Run{}, err
	}
	past, err := l.pastOf(ctx, parent, shared)
	if err != nil {
		return journal.Run{}, err
	}
	d, err := l.over(ctx, changes, past, shared)
	if err == nil && parent.Model != jobs.Model {
		d, err = inTurn(ctx, l.turns, d.isLarge(), func(ctx context.Context) (draft, error) {
			return l.carried(ctx, d, parent)
		})
	}
	if err != nil {
		return journal.Run{}, err
	}
	d.effort, err = l.effortOf(ctx, parent)
	if err != nil {
		return journal.Run{}, err
	}
	branch := journal.Branch{Parent: parent.Name, ParentInputs: parent.Inputs, Shared: shared}
	branch.Background, branch.Sweep = request.Background, request.Sweep
	shown, err := Shown(ctx, l, parent)
	if err != nil {
		return journal.Run{}, err
	}
	branch.Origin = journal.Origin{Trouble: shown.Trouble(), Stamp: shown.Stamp()}
	branch.Outline, err = l.outline(ctx, d, parent.Seed)
	if err != nil {
		return journal.Run{}, err
	}
	if request.Rehearse || request.Through != "" {
		branch.Target, err = findTarget(branch.Phases, request.Through)
		if err != nil {
			return journal.Run{}, err
		}
	}
	if past.Name != parent.Name { // A seed's run has no steps to hand on, so the branch takes them itself.
		branch.Shared, branch.Target = parent.Saved, max(branch.Target, shared)
		branch.Origin.Past, branch.Origin.Trouble = shared, past.Trouble()
	}
	return l.write(ctx, d, journal.Command{
		Run: request.Name, Note: request.Note, RequestID: request.RequestID, Branch: &branch,
	})
}
