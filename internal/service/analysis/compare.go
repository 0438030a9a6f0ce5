package analysis

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service/records"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// A comparison is the state of one call to Compare. It takes each shard through
// all the phases at once, because loading an inventory's shard is most of the work.
type comparison struct {
	DiffQuery
	before, after *records.Run
	phases        []phasePair
	// kept marks the resolvers of the earlier run that the later one has too.
	kept []bool
	diff *Diff
}

type phasePair struct{ before, after *records.Phase }

// Compare finds who changed verdict between two runs, and who was added or retired.
func Compare(ctx context.Context, before, after *records.Run, query DiffQuery) (*Diff, error) {
	c := &comparison{
		DiffQuery: query, before: before, after: after, kept: make([]bool, before.Job.Roster().Len()),
		diff: &Diff{Before: before.Name, After: after.Name, Phases: []*PhaseDiff{}, Skipped: []string{}},
	}
	if err := c.pairPhases(ctx); err != nil {
		return nil, err
	}
	if err := c.collect(ctx, after, c.changedOrAdded); err != nil {
		return nil, err
	}
	if slices.Contains(c.kept, false) {
		if err := c.collect(ctx, before, c.retired); err != nil {
			return nil, err
		}
	}
	for _, phase := range c.diff.Phases {
		slices.SortStableFunc(phase.Transitions, func(a, b *Transition) int { return largestFirst(a.Tally, b.Tally) })
	}
	return c.diff, nil
}

// pairPhases fetches the phases that are complete in both runs, unless their digests show them to be the same.
func (c *comparison) pairPhases(ctx context.Context) error {
	numbers, err := c.after.Select(c.Phase)
	if err != nil {
		return err
	}
	var fromBefore, fromAfter []int
	for _, later := range numbers {
		step := c.after.Phases[later].Step
		earlier := slices.Index(c.before.Steps(), step)
		if earlier < 0 || !c.before.Sealed(earlier) || !c.after.Sealed(later) {
			c.diff.Skipped = append(c.diff.Skipped, step)
			continue
		}
		was, is := c.before.Phases[earlier].Seal, c.after.Phases[later].Seal
		c.diff.Phases = append(c.diff.Phases, &PhaseDiff{
			Step: step, DecisionBefore: was.Decision, DecisionAfter: is.Decision,
			Transitions: []*Transition{}, Examples: []Change{},
		})
		if c.before.Population != c.after.Population || was.Digest != is.Digest {
			fromBefore, fromAfter = append(fromBefore, earlier), append(fromAfter, later)
		}
	}
	for _, step := range c.before.Steps() {
		if c.Phase == "" && !slices.Contains(c.after.Steps(), step) {
			c.diff.Skipped = append(c.diff.Skipped, step)
		}
	}
	return c.fetch(ctx, fromBefore, fromAfter)
}

func (c *comparison) fetch(ctx context.Context, fromBefore, fromAfter []int) error {
	before, err := c.before.Fetch(ctx, fromBefore)
	if err != nil {
		return err
	}
	after, err := c.after.Fetch(ctx, fromAfter)
	for i := range after {
		c.phases = append(c.phases, phasePair{before[i], after[i]})
	}
	return err
}

// collect finds the changes in each shard of a run, and counts and lists them in order.
func (c *comparison) collect(ctx context.Context, run *records.Run, find func(*population.Shard) ([]Change, error)) error {
	return parallel.InOrder(ctx, run.Job.Shards(), func(number int) (parallel.Commit, error) {
		shard, err := run.Job.Roster().Shard(number)
		if err != nil {
			return nil, err
		}
		changes, err := find(shard)
		list := func() error { return nil }
		if err == nil && c.List != nil && len(changes) > 0 {
			list, err = c.List.Prepare(changes)
		}
		return func() error {
			for _, change := range changes {
				c.diff.count(change, c.Examples)
			}
			return list()
		}, err
	})
}

func (c *comparison) retired(shard *population.Shard) (changes []Change, _ error) {
	for i := range shard.Len() {
		if !c.kept[shard.First+i] {
			changes = append(changes, Change{Resolver: c.before.Describe(shard, i), Kind: Retired})
		}
	}
	return changes, nil
}

func (c *comparison) changedOrAdded(shard *population.Shard) (changes []Change, _ error) {
	earlier, err := match(shard, c.before.Job.Roster())
	if err != nil {
		return nil, err
	}
	for i, place := range earlier {
		if place.shard == nil {
			changes = append(changes, Change{Resolver: c.after.Describe(shard, i), Kind: Added})
		} else {
			c.kept[place.index()] = true
		}
	}
	for _, pair := range c.phases {
		if changes, err = c.appendChanged(changes, pair, shard, earlier); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

func (c *comparison) appendChanged(
	changes []Change, pair phasePair, shard *population.Shard, earlier []place,
) ([]Change, error) {
	after, err := pair.after.Records(shard)
	if err != nil {
		return nil, err
	}
	before := map[*population.Shard][]verdict.Record{}
	for i, place := range earlier {
		if place.shard == nil {
			continue
		}
		if before[place.shard] == nil {
			if before[place.shard], err = pair.before.Records(place.shard); err != nil {
				return nil, err
			}
		}
		if was, is := c.standing(before[place.shard][place.position]), c.standing(after[i]); was.Verdict != is.Verdict {
			changes = append(changes, Change{
				Resolver: c.after.Describe(shard, i), Kind: kindOf(was.Verdict, is.Verdict), Phase: pair.after.Step,
				Move: Move{was.Verdict.String(), was.Cause.String(), is.Verdict.String(), is.Cause.String()},
			})
		}
	}
	return changes, nil
}

// standing returns a record as the query sees it.
func (c *comparison) standing(record verdict.Record) verdict.Record {
	if c.AtEnd && record.Verdict == verdict.Fails && !record.FailingAtEnd {
		return verdict.Record{Verdict: verdict.Validates}
	}
	return record
}

func kindOf(was, is verdict.Verdict) string {
	switch {
	case was == verdict.Unknown || is == verdict.Unknown:
		return Changed
	case is == verdict.Fails:
		return Broke
	}
	return Repaired
}
