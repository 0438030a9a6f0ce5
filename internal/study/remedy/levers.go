package remedy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A lever's search returns a go that builds on a trial, or nil if it finds none.
type lever struct {
	name   Lever
	doing  string
	search func(s *search, ctx context.Context, from *trial) (*trial, error)
}

var (
	levers = []lever{
		{Owners, "mending owners", (*search).fewestOwners},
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
	forks, found := make([]*search, len(some)), make([]*trial, len(some))
	group, searching := errgroup.WithContext(ctx)
	for i, l := range some {
		forks[i] = s.fork()
		forks[i].begin(l.doing, 1/float64(len(levers)+1))
		group.Go(func() (err error) {
			found[i], err = forks[i].playLast(searching, l)
			forks[i].show(1, l.doing)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	before := len(s.paid)
	for i, l := range some {
		s.join(forks[i])
		switch {
		case found[i] == nil && len(forks[i].paid) > before:
			result.NotEnough = append(result.NotEnough, l.name)
		case found[i] != nil && !result.offers(found[i]):
			option, err := s.offer(ctx, found[i], query)
			if err != nil {
				return err
			} else if option != nil {
				result.Options = append(result.Options, option)
				option.Lever, option.Folder = l.name, fmt.Sprint(len(result.Options))
			}
		}
	}
	return nil
}

// fork returns a search that knows what this one does, and shares only its reports and its progress bar.
func (s *search) fork() *search {
	f := *s
	f.paid = maps.Clone(s.paid)
	f.holdTo(nil)
	return &f
}

// join takes in what a fork has found out.
func (s *search) join(f *search) {
	maps.Copy(s.paid, f.paid)
	s.noteClosest(f.closest)
	s.lesson = cmp.Or(s.lesson, f.lesson)
}

// offers reports whether two levers have come to the same change.
func (r *Result) offers(t *trial) bool {
	return slices.ContainsFunc(r.Options, func(o *Option) bool { return o.trial.key == t.key })
}

// progress is one search's share of the progress bar, of which it has done a part.
type progress struct {
	doing       string
	share, done float64
	// whole is how far all have come, in steps.
	whole *atomic.Int64
}

// show moves the bar on to a part of the search's share, and never back.
func (s *search) show(done float64, doing string) {
	const steps = 1 << 20
	p := &s.progress
	more := max(done-p.done, 0)
	p.done += more
	s.scratch.Show(min(float64(p.whole.Add(int64(more*p.share*steps)))/steps, 1), doing)
}
