package remedy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// mendEveryone has every owner in trouble do what their own troubles call for. A mended
// resolver may show a second trouble, so it goes on while that calls for more. It never returns nil.
func (s *search) mendEveryone(ctx context.Context, from *trial) (*trial, error) {
	all := from
	for !all.isGo() {
		tasks, err := s.moreTasks(ctx, all)
		if err != nil {
			return nil, err
		}
		more := change{from.plan, slices.Sorted(maps.Keys(tasks)), tasks}
		if s.pollsHopes() && s.shortOfBarAlone(all) {
			if futile, err := s.seemsFutile(ctx, all, more); futile || err != nil {
				return all, err
			}
		}
		next, err := s.examine(ctx, more)
		if err != nil || next == nil || next == all {
			return all, err
		}
		if s.shortOfBarAlone(all) && 2*shortfall(next.Report) > shortfall(all.Report) {
			return next, nil // Each round finds less to mend than the one before.
		}
		all = next
	}
	return all, nil
}

// fewestOwners finds the fewest owners whose mending makes a go.
//
// Each rehearsal names, for each phase, a moment with the least room. The records say what each
// owner's mending would gain at that moment, and so each rehearsal adds demands that any answer
// must meet. The next rehearsal is of the fewest owners who meet them all.
func (s *search) fewestOwners(ctx context.Context, from *trial) (*trial, error) {
	if from.breaksRules() {
		return nil, nil
	}
	best, err := s.mendEveryone(ctx, from)
	if err != nil || !best.isGo() {
		return nil, err
	}
	if best == from {
		return from, nil
	}
	gains := s.newGains(from, best)
	gains.coarse = s.dear() && len(best.owners) > exactOwners
	var demands []*userDemand
	seen := map[*trial]bool{}
	for last := from; last != nil && !seen[last] && s.left > s.allowance/5; {
		seen[last] = true
		demands, err = gains.learn(ctx, demands, last, int64(len(seen)))
		if err != nil {
			return nil, err
		}
		owners := cover(demands)
		if len(owners) >= len(best.owners) {
			break
		}
		last, err = s.tryBesideItsTests(ctx, change{from.plan, owners, best.tasks}, gains.coarse)
		if err != nil {
			return nil, err
		}
		if last.isGo() {
			best = last
		}
		if last.isGo() && gains.coarse {
			s.cutShort = true
			return best, nil
		}
	}
	if best != gains.after {
		if lucky, err := s.restsOnLuck(ctx, best); lucky || err != nil { // Other seeds would undo a finer choice too.
			s.cutShort = true
			return best, err
		}
	}
	best, err = s.dropOwners(ctx, best, demands)
	if err != nil {
		return nil, err
	}
	return s.dropTasks(ctx, best)
}

// dropTasks leaves out those that others made needless. It tries the owners who have the same tasks together.
func (s *search) dropTasks(ctx context.Context, best *trial) (*trial, error) {
	alike := map[string][]string{}
	for _, owner := range best.owners {
		if tasks := best.tasks[owner]; len(tasks) > 1 {
			alike[fmt.Sprint(tasks)] = append(alike[fmt.Sprint(tasks)], owner)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(alike)) {
		owners := alike[key]
		for _, needless := range slices.Backward(best.tasks[owners[0]]) {
			fewer := slices.DeleteFunc(slices.Clone(best.tasks[owners[0]]), func(t task) bool { return t == needless })
			if len(fewer) == 0 {
				break
			}
			tasks := maps.Clone(best.tasks)
			for _, owner := range owners {
				tasks[owner] = fewer
			}
			t, err := s.try(ctx, change{best.plan, best.owners, tasks})
			if err != nil {
				return nil, err
			}
			if t.isGo() {
				best = t
			}
		}
	}
	return best, nil
}

// A coarse search asks for so small a part of the allowed users more than is lacking.
const coarseness = 20

// manyOwners are too many to leave out one by one.
const manyOwners = 40

// learn brings the demands into line with a trial. Later rounds ask for more than is lacking, so
// that the search cannot crawl.
func (g *gains) learn(ctx context.Context, demands []*userDemand, t *trial, round int64) ([]*userDemand, error) {
	for _, d := range demands {
		if phase := t.Phases[d.phase]; phase.Decision == report.Go && d.seed == t.Seed {
			d.users = min(d.users, d.gainOf(t.owners)-room(phase))
		}
	}
	more := make([]*userDemand, len(t.Phases))
	err := parallel.Each(ctx, len(more), func(number int) error {
		phase := t.Phases[number]
		if room(phase) >= 0 {
			return nil
		}
		d, err := g.at(ctx, t.Seed, number, decisiveMoment(phase))
		if err != nil {
			return err
		}
		d.users = d.gainOf(t.owners) - room(phase)*max(round-3, 1)
		if g.coarse {
			d.users += phase.Limit.Allowed() / coarseness
		}
		more[number] = d
		return nil
	})
	return append(demands, slices.DeleteFunc(more, func(d *userDemand) bool { return d == nil })...), err
}

// dropOwners leaves out those that the estimates chose in vain: the least useful first, and more at
// a time while that works.
func (s *search) dropOwners(ctx context.Context, best *trial, demands []*userDemand) (*trial, error) {
	owners := slices.Clone(best.owners)
	slices.SortStableFunc(owners, func(a, b string) int {
		return cmp.Compare(usefulness(a, demands), usefulness(b, demands))
	})
	for needed, count := 0, 1; needed < len(owners); {
		count = min(count, len(owners)-needed)
		fewer := slices.Delete(slices.Clone(owners), needed, needed+count)
		t, err := s.try(ctx, change{best.plan, fewer, best.tasks})
		switch {
		case err != nil || t == nil:
			return best, err
		case t.isGo():
			best = t
			owners = fewer
			count = 4 * count
		case count > max(len(owners)/coarseness, 1):
			count /= 2
		case len(owners)-needed > min(s.left, manyOwners): // Too many to try singly, and the least useful are needed.
			s.cutShort = s.cutShort || count > 1
			return best, nil
		case count > 1:
			count = 1
		default:
			needed++
		}
	}
	return best, nil
}

// withoutIdleOwners leaves out of a trial that is not a go the owners whose mending brings it no closer.
func (s *search) withoutIdleOwners(ctx context.Context, t *trial) (*trial, error) {
	unmended, err := s.examine(ctx, change{plan: t.plan})
	if err != nil || unmended == nil || unmended == t {
		return t, err
	}
	demands, err := s.newGains(unmended, t).learn(ctx, nil, unmended, 1)
	if err != nil {
		return nil, err
	}
	owners := slices.DeleteFunc(slices.Clone(t.owners), func(owner string) bool {
		return usefulness(owner, demands) == 0
	})
	fewer, err := s.try(ctx, change{t.plan, owners, t.tasks})
	if fewer == nil || shortfall(fewer.own) > shortfall(t.own) {
		return t, err
	}
	return fewer, nil
}

// testFirst returns the fewest owners whose unknown resolvers keep a trial from being within its limits.
func (s *search) testFirst(ctx context.Context, t *trial) ([]Owner, error) {
	if t.Decision != report.Undecided {
		return nil, nil
	}
	unknown := func(_ *population.Shard, _ int, r verdict.Record) bool {
		return r.Verdict == verdict.Unknown && r.Cause != verdict.LoadNotPlayed
	}
	run, err := s.open(ctx, t)
	if err != nil {
		return nil, err
	}
	var demands []*userDemand
	for number, phase := range t.Phases {
		if room(phase) >= 0 {
			continue
		}
		tallies, err := tallyOwners(ctx, run, []int{number}, unknown)
		if err != nil {
			return nil, err
		}
		d := &userDemand{users: -room(phase), gains: map[string]int64{}}
		for owner, tally := range tallies {
			d.gains[owner] = tally.Users
		}
		demands = append(demands, d)
	}
	return s.listOwners(ctx, t, cover(demands), func(t *trial) (map[string]analysis.Tally, error) {
		return s.ownersWith(ctx, t, unknown)
	})
}
