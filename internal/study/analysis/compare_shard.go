package analysis

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// A shardDiff is one shard's part of a Diff. Only the changes that are named or listed are ever spelt out.
type shardDiff struct {
	*comparison
	run *records.Run
	// The shard has the resolvers from the index first up to end. It is loaded only if any of them differs.
	number, first, end int
	shard              *population.Shard

	added, retired Tally
	// sums has one for each of the comparison's phases.
	sums    []phaseSums
	changes []Change
	causes  []firstCauses
	// users holds each resolver's plus one, once they have been drawn.
	users []int64
}

// collect has find fill in each shard's part, and adds the parts up and lists them in order.
func (c *comparison) collect(ctx context.Context, run *records.Run, find func(*shardDiff) error) error {
	return c.sorter.inOrder(ctx, run.Job.Shards(), func(number int) (parallel.Commit, error) {
		part := &shardDiff{comparison: c, run: run, number: number, sums: make([]phaseSums, len(c.phases))}
		part.first, part.end = run.Span(number)
		list := func() error { return nil }
		err := find(part)
		if err == nil && len(part.changes) > 0 {
			list, err = c.List.Prepare(part.changes)
		}
		if err != nil {
			return nil, err
		}
		toOwners, err := c.sorter.prepare(part.forOwners)
		return func() error {
			part.addUp()
			return cmp.Or(toOwners(), list())
		}, err
	})
}

func (d *shardDiff) load() (err error) {
	if d.shard == nil {
		d.users = make([]int64, d.end-d.first)
		d.shard, err = d.run.Job.Roster().Listing(d.number)
	}
	return err
}

func (d *shardDiff) addUp() {
	d.diff.Added.merge(d.added)
	d.diff.Retired.merge(d.retired)
	for i, sums := range d.sums {
		phase := d.phases[i].sums
		for _, s := range sums.shifts {
			phase.add(s.shift, s.Tally)
		}
		for _, e := range sums.examples {
			if len(phase.Examples) < d.Examples || e.users > phase.Examples[len(phase.Examples)-1].Users {
				phase.Examples = keepTop(phase.Examples, d.change(e.position, phase.Step, e.shift),
					d.Examples, func(c Change) int64 { return c.Users })
			}
		}
	}
}

func (d *shardDiff) change(i int, step string, s shift) Change {
	return Change{Resolver: d.run.Describe(d.shard, i), Kind: s.kind(), Phase: step, Move: s.move()}
}

func (d *shardDiff) usersOf(i int) int64 {
	if d.users[i] == 0 {
		d.users[i] = d.shard.Users(i) + 1
	}
	return d.users[i] - 1
}

// inOneRun counts a resolver that only one of the runs has.
func (d *shardDiff) inOneRun(i int, kind string, tally *Tally) {
	tally.add(d.usersOf(i))
	if d.List != nil {
		d.changes = append(d.changes, Change{Resolver: d.run.Describe(d.shard, i), Kind: kind})
	}
}

func (d *shardDiff) findRetired() error {
	for i, kept := range d.kept[d.first:d.end] {
		if kept {
			continue
		}
		if err := d.load(); err != nil {
			return err
		}
		d.inOneRun(i, Retired, &d.retired)
	}
	return nil
}

// pair returns the index of each of the shard's resolvers in the earlier run, or population.None.
func (d *shardDiff) pair() ([]int, error) {
	if d.before.Population != d.after.Population {
		if err := d.load(); err != nil {
			return nil, err
		}
		return d.before.Job.Roster().Match(d.shard)
	}
	same := make([]int, d.end-d.first)
	for i := range same {
		same[i] = d.first + i
	}
	return same, nil
}

func (d *shardDiff) findChangedOrAdded() error {
	earlier, err := d.pair()
	for i, index := range earlier {
		if index == population.None {
			d.inOneRun(i, Added, &d.added)
		} else {
			d.kept[index] = true
		}
	}
	for phase := 0; phase < len(d.phases) && err == nil; phase++ {
		if pair := d.phases[phase]; !pair.after.SameAs(pair.before, d.number) {
			err = d.findChanged(phase, earlier)
		}
	}
	return err
}

func (d *shardDiff) findChanged(phase int, earlier []int) (err error) {
	room := recordRoom.Get().(*[plan.MaxSteps + 1][]verdict.Record)
	defer recordRoom.Put(room)
	before, after := &room[0], &room[1]
	*after, err = d.phases[phase].after.RecordsOf(*after, d.number)
	var first, end int
	for i := 0; i < len(earlier) && err == nil; i++ {
		index := earlier[i]
		if index == population.None {
			continue
		}
		if index < first || index >= end {
			number := d.before.Job.Roster().ShardOf(index)
			first, end = d.before.Span(number)
			*before, err = d.phases[phase].before.RecordsOf(*before, number)
			if err != nil {
				return err
			}
		}
		if s, changed := d.shift(&(*before)[index-first], &(*after)[i], &d.phases[phase].doubts); changed {
			if err := d.load(); err != nil {
				return err
			}
			d.count(phase, i, s)
		}
	}
	return err
}

func (d *shardDiff) count(phase, i int, s shift) {
	d.sums[phase].add(example{i, d.usersOf(i), s}, d.Examples)
	if d.ByOwner {
		d.noteForOwner(i, s)
	}
	if d.List != nil {
		d.changes = append(d.changes, d.change(i, d.phases[phase].after.Step, s))
	}
}

// phaseSums is one shard's changes in one phase.
type phaseSums struct {
	shifts   []shiftTally
	examples []example
}

type shiftTally struct {
	shift
	Tally
}

// An example is a change of the resolver at a position in its shard.
type example struct {
	position int
	users    int64
	shift    shift
}

func (p *phaseSums) add(e example, examples int) {
	at := slices.IndexFunc(p.shifts, func(t shiftTally) bool { return t.shift == e.shift })
	if at < 0 {
		at, p.shifts = len(p.shifts), append(p.shifts, shiftTally{shift: e.shift})
	}
	p.shifts[at].add(e.users)
	p.examples = keepTop(p.examples, e, examples, func(e example) int64 { return e.users })
}
