package remedy

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

func soonestFirst(a, b task) int {
	return cmp.Or(cmp.Compare(a.phase, b.phase), cmp.Compare(a.fix, b.fix))
}

// A complaint is a cause that some of an owner's resolvers have in a phase.
type complaint struct {
	owner string
	phase int
	cause verdict.Cause
}

// moreTasks returns a trial's tasks, and those that each owner's own remaining troubles call for.
func (s *search) moreTasks(ctx context.Context, t *trial) (map[string][]task, error) {
	complaints, err := s.complaints(ctx, t)
	if err != nil {
		return nil, err
	}
	s.foresee(ctx, nearlySure, func(ctx context.Context, f *search) { _, _ = f.ownersInTrouble(ctx, f.base) })
	states, tasks := t.plan.States(), map[string][]task{}
	for _, owner := range t.owners {
		tasks[owner] = slices.Clone(t.tasks[owner])
	}
	for c := range complaints {
		keys := keysFor(states, c.phase)
		for f, needed := range fixes {
			switch {
			case !slices.Contains(needed.causes, c.cause):
			case needed.afterKeys && !slices.Contains(t.tasks[c.owner], keys):
			case fix(f) == addKeys:
				tasks[c.owner] = append(tasks[c.owner], keys)
			default:
				tasks[c.owner] = append(tasks[c.owner], task{fix: fix(f), phase: c.phase})
			}
		}
	}
	keepSoonest(tasks)
	return tasks, nil
}

// keepSoonest sorts each owner's tasks, and keeps the first of each fix. Keys may be needed more than once.
// If the dates would take too many mends, each fix is due when the first owner needs it.
func keepSoonest(tasks map[string][]task) {
	distinct := map[task]bool{}
	for owner, list := range tasks {
		slices.SortFunc(list, func(a, b task) int { return cmp.Or(cmp.Compare(a.fix, b.fix), soonestFirst(a, b)) })
		list = slices.CompactFunc(list, func(a, b task) bool { return a == b || a.fix == b.fix && a.fix != addKeys })
		slices.SortFunc(list, soonestFirst)
		tasks[owner] = list
		for _, t := range list {
			distinct[t] = true
		}
	}
	if len(distinct) <= population.MaxPromises/2 {
		return
	}
	due := map[fix]int{}
	for _, t := range slices.Backward(slices.SortedFunc(maps.Keys(distinct), soonestFirst)) {
		due[t.fix] = t.phase
	}
	for _, list := range tasks {
		for i, t := range list {
			if t.fix != addKeys {
				list[i].phase = due[t.fix]
			}
		}
	}
}

// complaints returns those of the phases that are not a go. It leaves out whoever cannot be asked: see Shard.Ownerless.
func (s *search) complaints(ctx context.Context, t *trial) (map[complaint]bool, error) {
	run, err := s.open(ctx, t)
	if err != nil {
		return nil, err
	}
	numbers := sweep.AtFault(t.Report)
	phases, err := run.Fetch(ctx, numbers)
	if err != nil {
		return nil, err
	}
	all, nobody := map[complaint]bool{}, map[string]bool{}
	err = parallel.InOrder(ctx, run.Job.Shards(), func(number int) (parallel.Commit, error) {
		shard, err := run.Job.Roster().Shard(number)
		if err != nil {
			return nil, err
		}
		found, ownerless := map[complaint]bool{}, map[string]bool{}
		for k, phase := range phases {
			if err := s.addComplaints(found, run, shard, phase, numbers[k]); err != nil {
				return nil, err
			}
		}
		for i := range shard.Len() {
			if shard.Ownerless(i) {
				ownerless[shard.Contact(i)] = true
			}
		}
		return func() error {
			maps.Copy(all, found)
			maps.Copy(nobody, ownerless)
			return nil
		}, nil
	})
	maps.DeleteFunc(all, func(c complaint, _ bool) bool { return nobody[c.owner] })
	return all, err
}

func (s *search) addComplaints(
	found map[complaint]bool, run *records.Run, shard *population.Shard, phase *records.Phase, number int,
) error {
	all, err := phase.Records(shard)
	timeline := run.Job.Timeline()
	last := &timeline.Sets[timeline.SetAt(phase.End()-1)]
	for i, record := range all {
		if cause := s.causeToMend(record, last.Signers&^last.Revoked); cause != verdict.NoCause {
			found[complaint{shard.Contact(i), number, cause}] = true
		}
		if cause := record.MainCause(); s.mendable[cause] {
			found[complaint{shard.Contact(i), number, cause}] = true
		}
	}
	return err
}

// causeToMend returns what a resolver's owner could do something about, or NoCause.
func (s *search) causeToMend(r verdict.Record, signers keyset.Keys) verdict.Cause {
	switch {
	case s.mendable[r.Cause]:
		return r.Cause
	case r.FailingAtEnd && r.Trusts&signers == 0 && r.Cause != verdict.UpstreamFailing &&
		s.mendable[verdict.StaleAnchor]:
		return verdict.StaleAnchor // The cause of its first failure may have been brief.
	}
	return verdict.NoCause
}

// mendableCauses marks those that have a fix, unless the limits leave them out.
func mendableCauses(except []string) (mendable [verdict.Causes]bool) {
	for _, f := range fixes {
		for _, cause := range f.causes {
			mendable[cause] = !slices.Contains(except, cause.String())
		}
	}
	return mendable
}

// ownerless counts a trial's resolvers in trouble about which nobody can be asked.
func (s *search) ownerless(ctx context.Context, t *trial) (sum analysis.Tally, err error) {
	if len(s.manifest.Inventory) == 0 {
		return sum, nil
	}
	tallies, err := s.ownersWith(ctx, t, func(shard *population.Shard, i int, r verdict.Record) bool {
		return inTrouble(shard, i, r) && shard.Ownerless(i)
	})
	for _, tally := range tallies {
		sum.Resolvers += tally.Resolvers
		sum.Users += tally.Users
	}
	return sum, err
}
