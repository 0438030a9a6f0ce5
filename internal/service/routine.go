package service

import (
	"context"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/plan"
)

// After an amendment that is not routine, a real rollover's next irreversible step needs a reason. These are routine:
//
//   - other dates for unsaved steps, stricter limits, a later end and another name for the plan;
//   - what facts.World.NotRoutine passes: observations, users, owners, and values that are already in effect;
//   - new resolvers that are nobody's cache;
//   - a corrected date, and a new model.
//
// Each comparison takes the routine changes out and demands that the rest is equal, so a new field is not routine.

// notRoutine names the parts of a run that an amendment changes in any other way.
func (l *Local) notRoutine(
	ctx context.Context, run journal.Run, c change, resolvers population.Difference,
) (parts phrases, err error) {
	if c.from.Model != c.to.Model && c.from.Population != c.to.Population {
		resolvers, err = l.beyondCarrying(ctx, run, c)
	}
	before, after := c.before.plan, c.after.plan
	parts.add(!asksSameRoot(before, after), "the plan")
	parts.add(!isAsStrict(after.Limits, before.Limits), "the limits")
	parts.add(after.End < before.End, "the end")
	for _, field := range resolvers.NotRoutine {
		parts = append(parts, "a resolver's "+field)
	}
	parts.add(resolvers.Left > 0, "who is registered")
	parts.add(resolvers.Caches, "the shared caches")
	parts.add(resolvers.Profiles, "the profiles")
	parts.add(resolvers.Promises, "the promises")
	return parts, err
}

// isExempt reports whether a routine amendment is no turn, whatever its reports show. Other dates and newer
// observations never are one. What else a real rollover's may hold, the gate's margin weighs by itself, so the next
// reports count as a turn only if nothing else can have brought it about.
func isExempt(run journal.Run, before, after *plan.Plan, resolvers population.Difference) bool {
	if resolvers.OnlyObserved() && onlyDatesDiffer(before, after) && after.End == before.End {
		return true
	}
	if !run.Actual || before.Limits == nil || resolvers.Backfills() {
		return false
	}
	sameDate := func(a, b plan.Step) bool { return a.At == b.At }
	eases := resolvers.Gained() > 0 || len(resolvers.Falls) > 0 || after.End > before.End
	return !eases || resolvers.Renews() || !slices.EqualFunc(before.Steps, after.Steps, sameDate) || !run.Complete()
}

// beyondCarrying compares the later population with the earlier one as a new model stores it.
func (l *Local) beyondCarrying(ctx context.Context, run journal.Run, c change) (none population.Difference, _ error) {
	before, err := l.roster(ctx, c.before, run.Seed)
	if err == nil {
		before, err = CarriedOver(ctx, l, run, before)
	}
	if err != nil {
		return none, err
	}
	after, err := l.roster(ctx, c.after, run.Seed)
	if err != nil {
		return none, err
	}
	return population.Compare(ctx, before, after)
}

// isAsStrict reports whether some limits allow nothing that earlier ones did not. Without limits nothing is a go.
func isAsStrict(is, was *plan.Limits) bool {
	if is == nil || was == nil {
		return was == nil
	}
	rest := *is
	rest.UsersFailingPPB, rest.PeakPPB = was.UsersFailingPPB, was.PeakPPB
	rest.After, rest.For = was.After, was.For
	rest.UsersExposedPPB, rest.Except = was.UsersExposedPPB, was.Except
	return len(gate.Loosenings(was, is)) == 0 && reflect.DeepEqual(&rest, was)
}
