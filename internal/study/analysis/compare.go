package analysis

import (
	"cmp"
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/verdict"
)

// A comparison is the state of one call to Compare. It takes each shard through
// all the phases at once, because loading an inventory's shard is most of the work.
type comparison struct {
	DiffQuery
	before, after *records.Run
	phases        []phasePair
	// kept marks the resolvers of the earlier run that the later one has too.
	kept    []bool
	diff    *Diff
	byOwner [lanes]map[ownerKey]*OwnerChange
	sorter  sorter[ownerItem]
}

type phasePair struct {
	before, after *records.Phase
	sums          *PhaseDiff
	// doubts has how a resolver stands, before and after, if it fails and the rest of the phase leaves the answer open.
	doubts [2]standing
}

// Compare finds who changed verdict between two runs, and who was added or retired.
func Compare(ctx context.Context, before, after *records.Run, query DiffQuery) (*Diff, error) {
	c := &comparison{
		DiffQuery: query, before: before, after: after, kept: make([]bool, before.Job.Roster().Len()),
		diff: &Diff{Before: before.Whole.Name, After: after.Whole.Name, Phases: []*PhaseDiff{}, Skipped: []string{}},
	}
	c.sorter.laneOf, c.sorter.count = (*ownerItem).lane, c.countForOwner
	for lane := range c.byOwner {
		c.byOwner[lane] = map[ownerKey]*OwnerChange{}
	}
	if err := c.pairPhases(ctx); err != nil {
		return nil, err
	}
	if err := c.collect(ctx, after, (*shardDiff).findChangedOrAdded); err != nil {
		return nil, err
	}
	if slices.Contains(c.kept, false) {
		if err := c.collect(ctx, before, (*shardDiff).findRetired); err != nil {
			return nil, err
		}
	}
	for _, phase := range c.diff.Phases {
		slices.SortStableFunc(phase.Transitions, func(a, b *Transition) int { return largestFirst(a.Tally, b.Tally) })
	}
	c.diff.Owners = c.sortedOwners()
	return c.diff, nil
}

// pairPhases fetches the phases that are complete in both runs, unless their digests show them to be the same.
func (c *comparison) pairPhases(ctx context.Context) error {
	numbers, err := c.after.SelectWithForecast(c.Phase)
	if err != nil {
		return err
	}
	var fromBefore, fromAfter []int
	doubts := map[string][2]standing{}
	for _, later := range numbers {
		step := c.after.Phases[later].Step
		earlier := slices.Index(c.before.StepsWithForecast(), step)
		if earlier < 0 || c.before.Phases[earlier].Latest() == nil || c.after.Phases[later].Latest() == nil {
			continue
		}
		was, is := c.before.Phases[earlier].Latest(), c.after.Phases[later].Latest()
		doubts[step], err = c.noteUnplayed(ctx, step, was, is)
		if err != nil {
			return err
		}
		from, to := c.before.Whole.RulingOn(earlier).Decision, c.after.Whole.RulingOn(later).Decision
		c.diff.Phases = append(c.diff.Phases, &PhaseDiff{
			Step: step, Forecast: earlier > c.before.Saved || later > c.after.Saved,
			DecisionBefore: from, DecisionAfter: to,
			OnOtherSeeds: from != to && c.before.Whole.OnSeedsOf(c.after.Whole).RulingOn(earlier).Decision ==
				c.after.Whole.OnSeedsOf(c.before.Whole).RulingOn(later).Decision,
			Transitions: []*Transition{}, Examples: []Change{},
		})
		if c.before.Population != c.after.Population || was.Digest != is.Digest {
			fromBefore, fromAfter = append(fromBefore, earlier), append(fromAfter, later)
		}
	}
	c.noteSkipped()
	return c.fetch(ctx, fromBefore, fromAfter, doubts)
}

func (c *comparison) noteSkipped() {
	for _, phase := range slices.Concat(c.after.Phases, c.before.Phases) {
		paired := slices.ContainsFunc(c.diff.Phases, func(p *PhaseDiff) bool { return p.Step == phase.Step })
		if !paired && (c.Phase == "" || c.Phase == phase.Step) && !slices.Contains(c.diff.Skipped, phase.Step) {
			c.diff.Skipped = append(c.diff.Skipped, phase.Step)
		}
	}
}

// noteUnplayed returns the doubts of a phasePair.
func (c *comparison) noteUnplayed(ctx context.Context, step string, was, is *journal.Sealed) ([2]standing, error) {
	before, errBefore := c.before.ReportOf(ctx, was)
	after, errAfter := c.after.ReportOf(ctx, is)
	doubts := [2]standing{{verdict.Unknown, verdict.Opaque}, {verdict.Unknown, verdict.Opaque}}
	for side, until := range []time.Time{before.PlayedUntil, after.PlayedUntil} {
		if !until.IsZero() {
			doubts[side].cause = verdict.LoadNotPlayed
			c.diff.Unplayed = slices.Compact(append(c.diff.Unplayed, step))
		}
	}
	return doubts, cmp.Or(errBefore, errAfter)
}

func (c *comparison) fetch(ctx context.Context, fromBefore, fromAfter []int, doubts map[string][2]standing) error {
	var before, after []*records.Phase
	group, ctx := parallel.WithContext(ctx)
	group.Go(func() (err error) { before, err = c.before.Fetch(ctx, fromBefore); return err })
	group.Go(func() (err error) { after, err = c.after.FetchWithRows(ctx, fromAfter); return err })
	if err := group.Wait(); err != nil {
		return err
	}
	for i := range after {
		sums := slices.IndexFunc(c.diff.Phases, func(p *PhaseDiff) bool { return p.Step == after[i].Step })
		c.phases = append(c.phases, phasePair{before[i], after[i], c.diff.Phases[sums], doubts[after[i].Step]})
	}
	return nil
}

// shift compares a resolver's two records as the query sees them.
func (c *comparison) shift(before, after *verdict.Record, doubts *[2]standing) (s shift, changed bool) {
	s = shift{was: c.standing(before, doubts[0]), is: c.standing(after, doubts[1])}
	if c.ByTime && s.was.verdict == verdict.Fails && s.is.verdict == verdict.Fails {
		return s.byTime(before, after, doubts)
	}
	return s, s.was.verdict != s.is.verdict
}

// byTime compares two records of a resolver that fails in both, by the least and the most for which it may.
func (s shift) byTime(before, after *verdict.Record, doubts *[2]standing) (_ shift, changed bool) {
	wasLeast, wasMost := before.SecondsRange()
	isLeast, isMost := after.SecondsRange()
	switch {
	case isMost < wasLeast || wasMost < isLeast:
		s.eased = isMost < wasLeast
	case isLeast < isMost:
		s.is = doubts[1]
	default:
		s.was = doubts[0]
	}
	return s, wasLeast != isLeast || wasMost != isMost
}

// standing returns a record as the query sees it.
func (c *comparison) standing(record *verdict.Record, inDoubt standing) standing {
	switch {
	case c.AtEnd && record.OpenAtEnd:
		return inDoubt
	case c.AtEnd && record.Verdict == verdict.Fails && !record.FailingAtEnd:
		return standing{verdict: verdict.Validates}
	}
	return standing{record.Verdict, record.Cause}
}
