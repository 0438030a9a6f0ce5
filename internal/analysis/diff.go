package analysis

import (
	"context"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/export"
	"halvard.example/rollcall/internal/records"
	"halvard.example/rollcall/internal/verdict"
)

// The kinds of change. Changed is any change to or from unknown.
const (
	Repaired = "repaired"
	Broke    = "broken"
	Changed  = "changed"
	Added    = "added"
	Retired  = "retired"
)

// DiffQuery says what to compare.
type DiffQuery struct {
	// Phase is the only phase to compare. Empty means all that the runs have in common.
	Phase string
	// AtEnd compares who is failing at each phase's end, instead of the verdicts for the whole phase.
	AtEnd bool
	// Examples is how many resolvers to name for each phase.
	Examples int
	// List, unless nil, receives every change. It is not closed.
	List export.Writer[Change]
}

// A Diff sums up how one run differs from another. Resolvers are paired by id, and phases by step.
type Diff struct {
	Before  string       `json:"before"`
	After   string       `json:"after"`
	Added   Tally        `json:"added"`
	Retired Tally        `json:"retired"`
	Phases  []*PhaseDiff `json:"phases"`
	// Skipped names the phases that are not complete in both runs.
	Skipped []string `json:"skipped"`
}

// A PhaseDiff counts the resolvers of both runs whose verdict differs in one phase.
type PhaseDiff struct {
	Step        string        `json:"step"`
	Changed     Tally         `json:"changed"`
	Repaired    Tally         `json:"repaired"`
	Broken      Tally         `json:"broken"`
	Transitions []*Transition `json:"transitions"`
	// Examples has the changes with the most users first.
	Examples []Change `json:"examples"`
}

// A Transition counts the changes between two verdicts and causes.
type Transition struct {
	Move
	Tally
}

// A Move is a resolver's verdict and cause in each of the two runs.
type Move struct {
	Before      string `json:"before" parquet:"before,dict"`
	BeforeCause string `json:"before_cause" parquet:"before_cause,dict"`
	After       string `json:"after" parquet:"after,dict"`
	AfterCause  string `json:"after_cause" parquet:"after_cause,dict"`
}

// A Change is one resolver's difference in one phase. An added or retired resolver has no phase or move.
type Change struct {
	records.Resolver
	Kind  string `json:"change" parquet:"change,dict"`
	Phase string `json:"phase" parquet:"phase,dict"`
	Move
}

// Header implements export.Row.
func (Change) Header() []string {
	return []string{"resolver", "group", "owner", "users", "change", "phase", "before", "before_cause", "after", "after_cause"}
}

// AppendCells implements export.Row.
func (c Change) AppendCells(cells []string) []string {
	return append(cells, c.ID, c.Group, c.Owner, strconv.FormatInt(c.Users, 10), c.Kind, c.Phase,
		c.Before, c.BeforeCause, c.After, c.AfterCause)
}

// A comparison is the state of one call to Compare.
type comparison struct {
	DiffQuery
	before, after *records.Run
	*matching
}

// Compare finds who changed verdict between two runs, and who was added or retired.
func Compare(ctx context.Context, before, after *records.Run, query DiffQuery) (*Diff, error) {
	numbers, err := after.Select(query.Phase)
	if err != nil {
		return nil, err
	}
	c := &comparison{DiffQuery: query, before: before, after: after}
	if c.matching, err = match(ctx, before.Job.Roster(), after.Job.Roster()); err != nil {
		return nil, err
	}
	diff := &Diff{Before: before.Name, After: after.Name, Phases: []*PhaseDiff{}, Skipped: []string{}}
	for _, number := range numbers {
		step := after.Phases[number].Step
		earlier := slices.Index(before.Steps(), step)
		if earlier < 0 || !before.Sealed(earlier) || !after.Sealed(number) {
			diff.Skipped = append(diff.Skipped, step)
			continue
		}
		phase, err := c.comparePhase(ctx, earlier, number)
		if err != nil {
			return nil, err
		}
		diff.Phases = append(diff.Phases, phase)
	}
	for _, step := range before.Steps() {
		if query.Phase == "" && !slices.Contains(after.Steps(), step) {
			diff.Skipped = append(diff.Skipped, step)
		}
	}
	if diff.Added, err = c.unpaired(ctx, after, Added, func(i int) bool { return c.earlier[i] == absent }); err != nil {
		return nil, err
	}
	diff.Retired, err = c.unpaired(ctx, before, Retired, func(i int) bool { return !c.kept[i] })
	return diff, err
}

// A standing is the part of a record that a comparison looks at.
type standing struct {
	verdict verdict.Verdict
	cause   verdict.Cause
}

func (c *comparison) standing(record verdict.Record) standing {
	if c.AtEnd && record.Verdict == verdict.Fails && !record.FailingAtEnd {
		return standing{verdict: verdict.Validates}
	}
	return standing{record.Verdict, record.Cause}
}

// standings returns those of every resolver in a phase of the earlier run, at two bytes each.
func (c *comparison) standings(ctx context.Context, number int) ([]standing, error) {
	phase, err := c.before.Phase(ctx, number)
	if err != nil {
		return nil, err
	}
	roster := c.before.Job.Roster()
	standings := make([]standing, roster.Len())
	return standings, records.Each(ctx, roster.Shards(), func(number int) error {
		shard, err := roster.Shard(number)
		if err != nil {
			return err
		}
		all, err := phase.Records(number)
		for i, record := range all {
			standings[shard.First+i] = c.standing(record)
		}
		return err
	})
}

func (c *comparison) comparePhase(ctx context.Context, earlier, later int) (*PhaseDiff, error) {
	result := &PhaseDiff{Step: c.after.Phases[later].Step, Transitions: []*Transition{}, Examples: []Change{}}
	if c.before.Population == c.after.Population && c.before.Phases[earlier].Seal.Digest == c.after.Phases[later].Seal.Digest {
		return result, nil
	}
	standings, err := c.standings(ctx, earlier)
	if err != nil {
		return nil, err
	}
	phase, err := c.after.Phase(ctx, later)
	if err != nil {
		return nil, err
	}
	err = c.collect(ctx, c.after,
		func(shard int) ([]Change, error) { return c.changes(standings, phase, shard) },
		func(change Change) { result.add(change, c.Examples) })
	slices.SortStableFunc(result.Transitions, func(a, b *Transition) int { return largestFirst(a.Tally, b.Tally) })
	return result, err
}

func (c *comparison) changes(standings []standing, phase *records.Phase, number int) ([]Change, error) {
	shard, err := c.after.Job.Roster().Shard(number)
	if err != nil {
		return nil, err
	}
	all, err := phase.Records(number)
	var changes []Change
	for i, record := range all {
		earlier := c.earlier[shard.First+i]
		if earlier == absent {
			continue
		}
		if was, is := standings[earlier], c.standing(record); was.verdict != is.verdict {
			changes = append(changes, Change{
				Resolver: c.after.Describe(shard, i), Kind: kindOf(was.verdict, is.verdict), Phase: phase.Step,
				Move: Move{was.verdict.String(), was.cause.String(), is.verdict.String(), is.cause.String()},
			})
		}
	}
	return changes, err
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

// unpaired counts and lists the resolvers that only one of the runs has.
func (c *comparison) unpaired(ctx context.Context, run *records.Run, kind string, alone func(index int) bool) (Tally, error) {
	find := func(number int) ([]Change, error) {
		shard, err := run.Job.Roster().Shard(number)
		if err != nil {
			return nil, err
		}
		var changes []Change
		for i := range shard.Len() {
			if alone(shard.First + i) {
				changes = append(changes, Change{Resolver: run.Describe(shard, i), Kind: kind})
			}
		}
		return changes, nil
	}
	var tally Tally
	err := c.collect(ctx, run, find, func(change Change) { tally.add(change.Users) })
	return tally, err
}

// collect finds the changes in each shard of a run, and counts and lists them in order.
func (c *comparison) collect(ctx context.Context, run *records.Run, find func(shard int) ([]Change, error), count func(Change)) error {
	return records.InOrder(ctx, run.Job.Shards(), func(shard int) (records.Commit, error) {
		changes, err := find(shard)
		list := func() error { return nil }
		if err == nil && c.List != nil && len(changes) > 0 {
			list, err = c.List.Prepare(changes)
		}
		return func() error {
			for _, change := range changes {
				count(change)
			}
			return list()
		}, err
	})
}

func (p *PhaseDiff) add(change Change, examples int) {
	p.Changed.add(change.Users)
	switch change.Kind {
	case Repaired:
		p.Repaired.add(change.Users)
	case Broke:
		p.Broken.add(change.Users)
	}
	at := slices.IndexFunc(p.Transitions, func(t *Transition) bool { return t.Move == change.Move })
	if at < 0 {
		at = len(p.Transitions)
		p.Transitions = append(p.Transitions, &Transition{Move: change.Move})
	}
	p.Transitions[at].add(change.Users)
	p.Examples = keepTop(p.Examples, change, examples, func(c Change) int64 { return c.Users })
}
