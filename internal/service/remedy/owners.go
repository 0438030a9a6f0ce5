package remedy

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// mendEveryone has every owner in trouble apply the fixes that the troubles call for. A mended
// resolver may show a second trouble, so it goes on while that calls for more. It never returns nil.
func (s *search) mendEveryone(ctx context.Context, from *trial) (*trial, error) {
	for all := from; ; {
		fixes := moreFixes(all)
		if all.isGo() || len(fixes) == len(all.fixes) {
			return all, nil
		}
		owners := all.owners
		if owners == nil {
			troubled, err := s.ownersWith(ctx, from, inTrouble)
			if err != nil {
				return nil, err
			}
			owners = slices.Sorted(maps.Keys(troubled))
		}
		next, err := s.try(ctx, change{from.plan, owners, fixes})
		if err != nil || next == nil || next == all {
			return all, err
		}
		all = next
	}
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
	gains, err := s.newGains(ctx, from, best)
	if err != nil {
		return nil, err
	}
	var demands []*demand
	seen := map[*trial]bool{}
	for last := from; last != nil && !seen[last] && s.left > s.allowance/5; {
		seen[last] = true
		if demands, err = gains.learn(ctx, demands, last, int64(len(seen))); err != nil {
			return nil, err
		}
		owners := cover(demands)
		if len(owners) >= len(best.owners) {
			break
		}
		if last, err = s.try(ctx, change{from.plan, owners, best.fixes}); err != nil {
			return nil, err
		}
		if last.isGo() {
			best = last
		}
	}
	if best, err = s.dropOwners(ctx, best, demands); err != nil {
		return nil, err
	}
	return s.dropFixes(ctx, best)
}

// dropFixes leaves out those that others made needless. That happens only where one fix was not enough for its causes.
func (s *search) dropFixes(ctx context.Context, best *trial) (*trial, error) {
	if !slices.ContainsFunc(best.fixes, func(f *fix) bool { return f.after != nil }) {
		return best, nil
	}
	for _, needless := range slices.Backward(best.fixes) {
		fewer := slices.DeleteFunc(slices.Clone(best.fixes), func(f *fix) bool { return f == needless })
		t, err := s.try(ctx, change{best.plan, best.owners, fewer})
		if err != nil {
			return nil, err
		} else if t.isGo() {
			best = t
		}
	}
	return best, nil
}

// learn brings the demands into line with a trial. Later rounds ask for more than is lacking, so that the search cannot crawl.
func (g *gains) learn(ctx context.Context, demands []*demand, t *trial, round int64) ([]*demand, error) {
	for _, d := range demands {
		if phase := t.Phases[d.phase]; phase.Decision == report.Go {
			d.users = min(d.users, d.gainOf(t.owners)-room(phase))
		}
	}
	for number, phase := range t.Phases {
		if room(phase) >= 0 {
			continue
		}
		d, err := g.at(ctx, number, decisiveMoment(phase))
		if err != nil {
			return nil, err
		}
		d.users = d.gainOf(t.owners) - room(phase)*max(round-3, 1)
		demands = append(demands, d)
	}
	return demands, nil
}

// dropOwners leaves out those that the estimates chose in vain: the least useful first, and more at a time while that works.
func (s *search) dropOwners(ctx context.Context, best *trial, demands []*demand) (*trial, error) {
	owners := slices.Clone(best.owners)
	slices.SortStableFunc(owners, func(a, b string) int { return cmp.Compare(usefulness(a, demands), usefulness(b, demands)) })
	for needed, count := 0, 1; needed < len(owners); {
		count = min(count, len(owners)-needed)
		fewer := slices.Delete(slices.Clone(owners), needed, needed+count)
		t, err := s.try(ctx, change{best.plan, fewer, best.fixes})
		switch {
		case err != nil || t == nil:
			return best, err
		case t.isGo():
			best, owners, count = t, fewer, 4*count
		case count > 1:
			count /= 2
		case len(owners)-needed > s.left: // Too many to try singly, and the least useful is needed.
			return best, nil
		default:
			needed++
		}
	}
	return best, nil
}

// withoutIdleOwners leaves out of a trial that is not a go the owners whose mending brings it no closer.
func (s *search) withoutIdleOwners(ctx context.Context, t *trial) (*trial, error) {
	unmended, err := s.try(ctx, change{plan: t.plan})
	if err != nil || unmended == nil || unmended == t {
		return t, err
	}
	gains, err := s.newGains(ctx, unmended, t)
	if err != nil {
		return nil, err
	}
	demands, err := gains.learn(ctx, nil, unmended, 1)
	if err != nil {
		return nil, err
	}
	owners := slices.DeleteFunc(slices.Clone(t.owners), func(owner string) bool { return usefulness(owner, demands) == 0 })
	fewer, err := s.try(ctx, change{t.plan, owners, t.fixes})
	if fewer == nil || fewer.shortfall() > t.shortfall() {
		return t, err
	}
	return fewer, nil
}

// testFirst returns the fewest owners whose unknown resolvers keep a trial from being within its limits.
func (s *search) testFirst(ctx context.Context, t *trial) ([]Owner, error) {
	if t.Decision != report.Undecided {
		return nil, nil
	}
	unknown := func(r verdict.Record) bool { return r.Verdict == verdict.Unknown }
	run, err := s.open(ctx, t)
	if err != nil {
		return nil, err
	}
	var demands []*demand
	for number, phase := range t.Phases {
		if room(phase) >= 0 {
			continue
		}
		tallies, err := tallyOwners(ctx, run, []int{number}, unknown)
		if err != nil {
			return nil, err
		}
		d := &demand{users: -room(phase), gains: map[string]int64{}}
		for owner, tally := range tallies {
			d.gains[owner] = tally.Users
		}
		demands = append(demands, d)
	}
	return s.listOwners(ctx, t, cover(demands), unknown)
}
