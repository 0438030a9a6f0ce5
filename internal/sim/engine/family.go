package engine

import (
	"context"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
)

// A Branch is a task of a job that begins like another, the trunk.
type Branch struct {
	Job  *Job
	Task *Task
	// Shared counts the leading phases that have the trunk's keys.
	Shared int
}

// ComputeBranches does the same round for several branches, which are in order of Shared.
// It plays each resolver through the trunk once, and forks it wherever a branch leaves.
func (j *Job) ComputeBranches(
	ctx context.Context, shares []Shares, branches []Branch, threads int,
) ([]*Result, error) {
	if branches[0].Task.IsCensus() {
		shares = nil
	}
	whole, err := j.scene(shares)
	if err != nil {
		return nil, err
	}
	families := make([]*family, threads)
	var taken atomic.Int64
	err = parallel.Try(threads, func(i int) (err error) {
		families[i], err = j.newFamily(ctx, whole, branches)
		for err == nil {
			shard := int(taken.Add(1)) - 1
			if shard >= j.Shards() {
				break
			}
			err = families[i].take(shard)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for ; len(families) > 1; families = families[:(len(families)+1)/2] {
		parallel.For(len(families)/2, func(i int) { families[i].add(families[len(families)-1-i]) })
	}
	return families[0].results()
}

// family is one goroutine's part in the tasks of some branches.
type family struct {
	job     *Job
	census  bool
	trunk   fastforward.Player
	account resolver.Account
	drawn   population.Resolver
	forks   []*fork
}

// A fork is a branch, and the stretch of the trunk that leads to it from the one before.
type fork struct {
	*thread
	stretch *fastforward.Scene
	counter overload.Counter
	load    overload.Count
	judged  func(i int)
}

func (j *Job) newFamily(ctx context.Context, whole *fastforward.Scene, branches []Branch) (*family, error) {
	f := &family{job: j, census: branches[0].Task.IsCensus()}
	for _, b := range branches {
		scene, err := b.Job.scene(b.Task.shares)
		if err != nil {
			return nil, err
		}
		k := &fork{thread: b.Job.newThread(ctx, b.Task, scene, Options{})}
		k.stretch = &fastforward.Scene{Root: j.root, Shares: whole.Shares, Until: j.root.Phases[b.Shared].From}
		k.counter = overload.NewCensus(j.calendar, &k.load)
		if !f.census {
			k.counter = overload.NewServed(j.calendar, whole.Shares, &k.load)
			k.player.Account, f.trunk.Account = &k.accounts[0], &f.account
		}
		f.forks = append(f.forks, k)
	}
	f.trunk.Counter = f.forks[0].counter
	return f, nil
}

func (f *family) take(index int) error {
	shard, err := f.job.roster.Shard(index)
	if err != nil {
		return err
	}
	if f.census {
		return f.count(shard)
	}
	for _, k := range f.forks {
		k.open(shard, k.task.firstPhase, k.job.Phases())
		k.judged = k.tally(shard)
	}
	for _, i := range f.forks[0].lineUp(shard) {
		shard.Draw(i, &f.drawn)
		if err := f.play(); err != nil {
			return err
		}
		for _, k := range f.forks {
			k.drawn = f.drawn
			k.enter(i, k.task.firstPhase, k.job.Phases())
			k.judged(i)
		}
	}
	for _, k := range f.forks {
		k.identify(shard)
		k.hand(index)
	}
	return nil
}

func (f *family) count(shard *population.Shard) error {
	wanted := func() bool { return f.trunk.Wants(f.job.root.World, f.drawn.Key, &f.drawn.Behaviours[0]) }
	for _, i := range f.forks[0].lineUp(shard) {
		if !shard.DrawIf(i, &f.drawn, wanted) {
			continue
		}
		if err := f.play(); err != nil {
			return err
		}
	}
	return nil
}

// play knows only resolvers with one behaviour and no upstreams.
func (f *family) play() error {
	f.trunk.Scene, f.trunk.Candidates = f.forks[0].stretch, 1
	if err := f.trunk.Start(f.drawn.Key, &f.drawn.Behaviours[0]); err != nil {
		return err
	}
	for _, k := range f.forks {
		f.trunk.Enter(k.stretch, k.counter)
		if err := f.trunk.Advance(); err != nil {
			return err
		}
		k.player.Fork(&f.trunk)
		if err := k.player.Complete(); err != nil {
			return err
		}
	}
	return nil
}

func (f *family) add(other *family) {
	for i, k := range f.forks {
		k.result.add(&other.forks[i].result)
		k.load.Merge(&other.forks[i].load)
	}
}

// results gives each branch the load of the trunk up to its fork.
func (f *family) results() (results []*Result, _ error) {
	var trunk overload.Count
	for _, k := range f.forks {
		trunk.Merge(&k.load)
		shared, err := overload.ReadCount(&varint.Reader[[]byte]{Rest: trunk.Append(nil)})
		if err != nil {
			return nil, err
		}
		k.result.load.Merge(shared)
		k.result.covered = []Range{k.task.Shards()}
		results = append(results, &k.result)
	}
	return results, nil
}
