package service

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// amendment compares a run with what a draft would make of it. The phrases only explain, so a change that
// they miss opens no gate.
func (l *Local) amendment(ctx context.Context, run journal.Run, after draft, reason string) (journal.Amend, error) {
	amend := journal.Amend{After: run.Position(), Reason: reason}
	before, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return amend, err
	}
	after = after.forRun(run)
	after.effort, err = l.effortOf(ctx, run)
	if err != nil {
		return amend, err
	}
	c := change{before, after, run.Inputs, run.Inputs, run.Saved}
	c.to.Population = journal.Hash(after.manifest.Encode())
	difference := l.comparer(ctx, c)
	after.update = updateIn(c, run, difference)
	job, err := l.checkedJob(ctx, after, run.Seed)
	if err != nil {
		return amend, err
	}
	amend.Outline, err = l.outlineOf(ctx, after, job, run.Seed)
	if err != nil {
		return amend, err
	}
	c.to = amend.Inputs
	resolvers, err := difference(run.Seed)
	if err == nil && resolvers.Promises {
		err = l.checkOwners(ctx, run, c)
	}
	if err == nil && run.Actual && resolvers.Promises {
		err = l.checkNewPromises(ctx, run, c)
	}
	if err != nil {
		return amend, err
	}
	amend.Left = journal.Size{Resolvers: resolvers.Left, Users: resolvers.LeftUsers}
	amend.Shed, amend.TakesBack = resolvers.ShedUsers, resolvers.TakenBack
	amend.NotRoutine, err = l.notRoutine(ctx, run, c, resolvers)
	if err != nil {
		return amend, err
	}
	amend.Routine = len(amend.NotRoutine) == 0
	amend.Exempt = amend.Routine && amend.Model == run.Model && isExempt(run, before.plan, after.plan, resolvers)

	var w wording
	w.plans(before.plan, after.plan)
	w.resolvers(run, resolvers, amend.Users)
	w.others.add(amend.Model != run.Model, "moved from model %s to model %s", run.Model, amend.Model)
	if run.Actual {
		amend.Ungates = ungated(before.plan, after.plan)
		amend.KeepsRoot = amend.Plan != run.Plan && asksSameRoot(before.plan, after.plan)
		amend.Unassumes = resolvers.Unassumed > 0
		w.loosens.add(len(amend.Ungates) > 0, "changed the plan not to %s", strings.Join(amend.Ungates, " or "))
	}
	amend.Loosens, amend.Changes = w.loosens, w.others
	if run.Actual && amend.Inputs != run.Inputs {
		err = l.gate().MarkPromises(ctx, run, l.forGate(ctx, c), resolvers, &amend)
	}
	return amend, err
}

// checkOwners refuses a new promise of an owner who has no resolver on any seed.
func (l *Local) checkOwners(ctx context.Context, run journal.Run, c change) error {
	owners := c.after.manifest.NewlyPromising(c.before.manifest)
	for _, seed := range run.AllSeeds() {
		after, err := l.roster(ctx, c.after, seed)
		if err == nil {
			owners, err = after.Strangers(ctx, owners)
		}
		if err != nil || len(owners) == 0 {
			return err
		}
	}
	return fault.BadInputf("there is a promise of %s, and no resolver has that owner", input.Quote(owners[0])).
		WithFix("spell it as `rollcall owners` does")
}

// checkNewPromises refuses a new one that could act before a real rollover's present: its latest date performed or
// observed on any seed, or the day of any saved signals.
func (l *Local) checkNewPromises(ctx context.Context, run journal.Run, c change) error {
	present := keyset.Always
	for _, seed := range run.AllSeeds() {
		before, err := l.roster(ctx, c.before, seed)
		if err != nil {
			return err
		}
		observed, err := before.LastObserved()
		if err != nil {
			return err
		}
		present = max(present, observed)
	}
	if run.Saved > 0 {
		present = max(present, c.before.plan.Steps[run.Saved-1].At)
	}
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return err
	}
	if last := history.LastSignals(); !last.IsZero() {
		present = max(present, last.Unix()-c.before.plan.Start.Unix())
	}
	after, err := l.roster(ctx, c.after, run.Seed)
	if err != nil {
		return err
	}
	return after.CheckNewPromises(c.before.manifest, present)
}

// ungated words the irreversible actions that only the earlier plan has, such as "revoke K1".
// It goes by keys, since steps can be renamed, merged and split.
func ungated(before, after *plan.Plan) []string {
	kept := irreversibleActions(after)
	return slices.DeleteFunc(irreversibleActions(before), func(a string) bool { return slices.Contains(kept, a) })
}

func irreversibleActions(p *plan.Plan) (actions []string) {
	for _, step := range p.Steps {
		for _, key := range step.Revoke {
			actions = append(actions, "revoke "+key)
		}
		for _, key := range step.Destroy {
			actions = append(actions, "destroy "+key)
		}
	}
	return actions
}

// onlyDatesDiffer reports whether two plans are the same but for their names, their ends and their steps' dates.
func onlyDatesDiffer(before, after *plan.Plan) bool {
	if len(before.Steps) != len(after.Steps) {
		return false
	}
	moved := *before
	moved.Name, moved.End = after.Name, after.End
	moved.Steps = slices.Clone(before.Steps)
	for i := range moved.Steps {
		moved.Steps[i].At = after.Steps[i].At
	}
	return moved.SpelledOut().Hash() == after.SpelledOut().Hash()
}

// asksSameRoot reports whether an amended plan has only other limits, and other dates for what is to come.
func asksSameRoot(before, after *plan.Plan) bool {
	relimited := *before
	relimited.Limits = after.Limits
	return onlyDatesDiffer(&relimited, after)
}

// wording holds a phrase for each change. Every later report shows those in loosens, whatever comes of them.
type wording struct{ loosens, others phrases }

type phrases []string

func (p *phrases) add(applies bool, format string, args ...any) {
	if applies {
		*p = append(*p, fmt.Sprintf(format, args...))
	}
}

func (w *wording) plans(before, after *plan.Plan) {
	w.loosens = gate.Loosenings(before.Limits, after.Limits)
	w.others.add(len(w.loosens) == 0 && !reflect.DeepEqual(before.Limits, after.Limits), "set other limits")
	stolen := func(p *plan.Plan) []string { return p.States()[len(p.Steps)].Stolen }
	for _, key := range stolen(before) {
		w.loosens.add(!slices.Contains(stolen(after), key), "took back the compromise of %s", key)
	}
	from, to := before.Date(before.End), after.Date(after.End)
	w.loosens.add(after.End < before.End, "brought the end forward from %s to %s", from, to)
	w.others.add(after.End > before.End, "moved the end from %s to %s", from, to)
	w.others.add(!reflect.DeepEqual(before.Zone, after.Zone), "changed the zone")
	w.others.add(!reflect.DeepEqual(before.Sites, after.Sites), "changed the sites")
	w.others.add(len(before.Initial.PublishedSince) < len(after.Initial.PublishedSince), "dated an initial signer")
	w.others.add(!reflect.DeepEqual(before.Keys, after.Keys), "changed the keys")
	for _, was := range before.Steps {
		i := after.StepIndex(was.ID)
		if i < 0 {
			w.others.add(true, "dropped the step %s", was.ID)
			continue
		}
		is := after.Steps[i]
		w.others.add(is.At != was.At, "moved %s from %s to %s", was.ID, before.Date(was.At), after.Date(is.At))
		is.At = was.At
		w.others.add(!reflect.DeepEqual(was, is), "changed what %s does", was.ID)
	}
	for _, step := range after.Steps {
		w.others.add(before.StepIndex(step.ID) < 0, "added the step %s", step.ID)
	}
}

func (w *wording) resolvers(run journal.Run, d population.Difference, users int64) {
	w.loosens.add(d.Left > 0, "dropped %s of %s (the largest is %s)",
		display.Count(d.Left), display.Plural(run.Resolvers, "resolver"), d.LargestLeaver)
	lost := max(d.LeftUsers+max(d.ShedUsers, 0), run.Users-users)
	w.loosens.add(lost > 0, "dropped %s of %s", display.Count(lost), display.Plural(run.Users, "user"))
	w.loosens.add(d.Unassumed > 0, "deleted what was assumed of %s, without an answer",
		display.Plural(d.Unassumed, "resolver"))
	w.others.add(d.Joined > 0, "added %s", display.Plural(d.Joined, "resolver"))
	w.others.add(users > run.Users, "raised the users from %s to %s", display.Count(run.Users), display.Count(users))
	w.others.add(d.Altered > 0, "changed the %s of %s",
		strings.Join(d.Fields, ", "), display.Plural(d.Altered, "resolver"))
	w.others.add(d.Observed > 0, "brought newer observations of %s", display.Plural(d.Observed, "resolver"))
	w.others.add(d.Profiles, "changed the profiles")
	w.others.add(d.Promises, "changed what owners have promised")
}
