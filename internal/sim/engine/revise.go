package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/verdict"
)

// A Revision is a job that differs from an earlier one by updates alone. Against the same shares, a resolver's records
// depend only on its own row and those of its caches. So the revision simulates just the rows of the population.Delta,
// as they were and as they are, and puts the difference into the earlier job's tallies and blocks.
type Revision struct {
	earlier, later *Job
	delta          *population.Delta
	// mostRows is how many may have changed.
	mostRows int
	// change is that to the census, unless there is a reason why it is uncounted.
	change    *census.Change
	uncounted error
}

// RevisionOf returns nil unless the job is one of an earlier job. Past so many changed rows it is not worth its while.
func (j *Job) RevisionOf(earlier *Job, mostRows int) *Revision {
	if j.seed != earlier.seed || j.plan.Hash() != earlier.plan.Hash() ||
		j.root.Origin != earlier.root.Origin || j.root.FirstDate != earlier.root.FirstDate {
		return nil
	}
	delta := population.NewDelta(earlier.roster, j.roster)
	if delta == nil {
		return nil
	}
	return &Revision{earlier: earlier, later: j, delta: delta, mostRows: mostRows}
}

// A Precedent is what the earlier job found for one phase.
type Precedent struct {
	// Tally is from Result.Tallies, and Blocks is by shard.
	Tally  []byte
	Blocks [][]byte
}

// Tallies returns what a Precedent needs of each phase that a task has given records for. The others are nil.
func (r *Result) Tallies(task *Task) ([][]byte, error) {
	if !task.isFinal() {
		return nil, nil
	}
	tallies := make([][]byte, len(task.shares))
	return tallies, parallel.Try(len(r.tallies), func(k int) (err error) {
		tallies[task.firstPhase+k], err = r.tallies[k].MarshalBinary()
		return err
	})
}

// Repeats reports whether the task gives the records of all phases against these shares, as a Revision can.
func (t *Task) Repeats(shares []Shares) bool {
	return t.isFinal() && t.firstPhase == 0 && slices.EqualFunc(t.shares, shares, bytes.Equal)
}

// Compute returns what Job.Compute would for all of a task that Repeats the earlier job's, or population.ErrLargeDelta.
// It asks for the precedents once it knows that they are of use.
func (r *Revision) Compute(
	ctx context.Context, task *Task, precedent func(phase int) (Precedent, error), options Options,
) (*Result, error) {
	p := &patch{Revision: r, keep: options.Keep, precedents: make([]Precedent, len(task.shares))}
	fetch := sync.OnceValue(func() error {
		return parallel.Each(ctx, len(task.shares), func(phase int) (err error) {
			p.precedents[phase], err = precedent(phase)
			return err
		})
	})
	steps := parallel.NewGroup()
	if r.delta.IsKept() { // Waiting for the workers takes no processor from the replay.
		steps.Go(fetch)
	}
	steps.Go(func() error { return p.replay(ctx, task, options) })
	if err := steps.Wait(); err != nil {
		return nil, err
	} else if err := fetch(); err != nil {
		return nil, err
	}
	result := &Result{covered: []Range{task.Shards()}, tallies: make([]*judge.Tally, len(task.shares))}
	p.vacancies = make([][]judge.Vacancy, len(task.shares))
	err := parallel.Try(len(task.shares), func(phase int) (err error) {
		result.tallies[phase], err = p.tally(phase)
		return err
	})
	if err != nil {
		return nil, err
	}
	result.hashes, err = p.blocks(ctx)
	for phase, vacancies := range p.vacancies {
		for _, vacancy := range vacancies {
			result.tallies[phase].Fill(vacancy)
		}
	}
	return result, err
}

// A replay is one job's records of the rows of a delta.
type replay struct {
	job     *Job
	threads chan *replayThread
	// These are set at the end. The rows are in order of index.
	rows    []replayed
	tallies []*judge.Tally
}

type replayThread struct {
	*thread
	rows []replayed
}

type replayed struct {
	index   int
	records []verdict.Record
}

func (j *Job) newReplay(ctx context.Context, task *Task, options Options) (*replay, error) {
	scene, err := j.sceneOf(ctx, task)
	if err != nil {
		return nil, err
	}
	r := &replay{job: j, threads: make(chan *replayThread, max(options.Threads, 1))}
	for range cap(r.threads) {
		r.threads <- &replayThread{thread: j.newThread(ctx, task, scene, options)}
	}
	return r, nil
}

// take returns the hash of who the rows are.
func (r *replay) take(rows *population.Shard) (identity [32]byte, _ error) {
	t := <-r.threads
	defer func() { r.threads <- t }()
	phases, count := len(t.task.shares), t.tally(rows)
	err := t.fill(rows, phases, phases, func(i int) {
		count(i)
		t.rows = append(t.rows, replayed{rows.Index(i), slices.Clone(t.row)})
	})
	t.identify(rows)
	return t.identity, err
}

func (r *replay) finish() {
	close(r.threads)
	first := <-r.threads
	for t := range r.threads {
		first.result.add(&t.result)
		first.rows = append(first.rows, t.rows...)
	}
	r.rows, r.tallies = first.rows, first.result.tallies
	slices.SortFunc(r.rows, func(a, b replayed) int { return a.index - b.index })
}

// before counts the rows that come before an index.
func (r *replay) before(index int) int {
	n, _ := slices.BinarySearchFunc(r.rows, index, func(row replayed, index int) int { return row.index - index })
	return n
}

var errUneven = errors.New("the rows that have not changed are not the same in number")

func (p *patch) replay(ctx context.Context, task *Task, options Options) error {
	was, err := p.earlier.newReplay(ctx, task, options)
	is, laterErr := p.later.newReplay(ctx, task, options)
	if err := cmp.Or(err, laterErr); err != nil {
		return err
	}
	p.was, p.is = was, is
	p.relabelled = slices.Repeat([]bool{p.delta.Resizes()}, p.later.Shards())
	err = p.delta.Each(ctx, p.mostRows, func(before, after *population.Shard) error {
		identity, err := was.take(before)
		laterIdentity, laterErr := is.take(after)
		if identity != laterIdentity {
			p.relabel(after)
		}
		return cmp.Or(err, laterErr)
	})
	if err != nil {
		return err
	}
	was.finish()
	is.finish()
	if p.earlier.roster.Len()-len(was.rows) != p.later.roster.Len()-len(is.rows) {
		return errUneven
	}
	return nil
}

// tally returns a phase's, and notes its vacancies.
func (p *patch) tally(phase int) (*judge.Tally, error) {
	tally := new(judge.Tally)
	if err := tally.UnmarshalBinary(p.precedents[phase].Tally); err != nil {
		return nil, fmt.Errorf("the earlier phase %d: %w", phase, err)
	}
	p.regroup(tally)
	p.regroup(p.was.tallies[phase])
	p.vacancies[phase] = tally.Replace(p.was.tallies[phase], p.is.tallies[phase])
	return tally, nil
}

// regroup numbers the groups of an earlier tally as the later job does. Those that are gone come before zero.
func (p *patch) regroup(tally *judge.Tally) {
	groups := make(map[int]*judge.GroupTally, len(tally.Groups))
	for group, part := range tally.Groups {
		number, stays := slices.BinarySearch(p.later.roster.Groups(), p.earlier.roster.Groups()[group])
		if !stays {
			number = -1 - group
		}
		groups[number] = part
	}
	tally.Groups = groups
}

// isFinal reports whether the task gives the records that are sealed.
func (t *Task) isFinal() bool { return t.kind == forRecords && t.unfinished == 0 }
