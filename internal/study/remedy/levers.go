package remedy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/parallel"
)

// A lever's search returns a go that builds on a trial, or nil if it finds none.
type lever struct {
	name   Lever
	doing  string
	search func(s *search, ctx context.Context, from *trial) (*trial, error)
}

var (
	levers = []lever{
		{Owners, "choosing owners", (*search).fewestOwners},
		{Later, "trying later dates", (*search).earliestDelay},
		{Capacity, "adding capacity", (*search).leastCapacity},
		{Response, "avoiding large responses", (*search).smallerResponse},
		{Spread, "spreading restarts", (*search).shortestSpread},
	}
	mixed = lever{Mixture, "mixing remedies", (*search).mixture}
)

// pullLevers adds an option for each lever that is enough by itself, or else for a mixture.
func (s *search) pullLevers(ctx context.Context, result *Result, query Query) error {
	if err := s.pullTogether(ctx, levers, result, query); err != nil || len(result.Options) > 0 {
		return err
	}
	return s.pullTogether(ctx, []lever{mixed}, result, query)
}

// pullTogether has some levers search side by side, since one search alone leaves the workers idle
// between its rounds. None sees what another is doing, so the result does not depend on timing.
func (s *search) pullTogether(ctx context.Context, some []lever, result *Result, query Query) error {
	forks, found := make([]*search, len(some)), make([]*Option, len(some))
	var mu sync.Mutex
	group, searching := parallel.WithContext(ctx)
	for i, l := range some {
		f := s.fork()
		forks[i] = f
		f.begin(l.doing, 1/float64(len(levers)+1))
		group.Go(func() error {
			t, err := f.playLast(searching, l)
			f.show(1, l.doing)
			if t == nil || err != nil {
				return err
			}
			o, err := f.offer(searching, t, query)
			if o == nil || err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			o.Lever, found[i] = l.name, o
			result.setOptions(found)
			s.progress.options.Store(int64(len(result.Options)))
			if query.Found == nil {
				return nil
			}
			return query.Found(result)
		})
	}
	err := group.Wait()
	before := len(s.paid)
	for i, l := range some {
		s.join(forks[i])
		if err == nil && found[i] == nil && len(forks[i].paid) > before {
			result.NotEnough = append(result.NotEnough, l.name)
		}
	}
	return err
}

// setOptions numbers those that the levers have found so far. Two may have come to the same change.
func (r *Result) setOptions(found []*Option) {
	r.Options = r.Options[:0]
	for _, o := range found {
		same := func(other *Option) bool { return other.trial.key == o.trial.key }
		if o != nil && !slices.ContainsFunc(r.Options, same) {
			r.Options = append(r.Options, o)
			o.Folder = fmt.Sprint(len(r.Options))
		}
	}
}

// fork returns a search that knows what this one does, and shares only its reports and its progress bar.
func (s *search) fork() *search {
	f := *s
	f.paid, f.bill = maps.Clone(s.paid), newBill()
	f.bill.addAll(s.bill)
	f.holdTo(nil)
	return &f
}

// join takes in what a fork has found out.
func (s *search) join(f *search) {
	maps.Copy(s.paid, f.paid)
	s.bill.addAll(f.bill)
	s.noteClosest(f.closest)
	if s.latest == nil || s.latest.hoped && f.latest != nil && !f.latest.hoped {
		s.latest = f.latest
	}
	s.lesson, s.hope = cmp.Or(s.lesson, f.lesson), cmp.Or(s.hope, f.hope)
}

// progress is one search's share of the progress bar, of which it has done a part.
type progress struct {
	doing       string
	share, done float64
	// whole is how far all have come, in steps. It is nil in a search that only looks ahead.
	whole *atomic.Int64
	// options counts those that all have found.
	options *atomic.Int64
}

// show moves the bar on to a part of the search's share, and never back.
func (s *search) show(done float64, doing string) {
	const steps = 1 << 20
	p := &s.progress
	if p.whole == nil {
		return
	}
	if found := p.options.Load(); found > 0 {
		doing += ", " + display.Plural(found, "option") + " found"
	}
	more := max(done-p.done, 0)
	p.done += more
	s.scratch.Show(min(float64(p.whole.Add(int64(more*p.share*steps)))/steps, 1), doing)
}
