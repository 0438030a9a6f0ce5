package remedy

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/sync/semaphore"

	"halvard.example/rollcall/internal/base/parallel"
)

// A lookAhead begins the trials that a search may want next, on threads that would be idle. All that it leaves behind
// is their reports, which the search pays for only if it asks. So it changes the wait, and never the answer.
type lookAhead struct {
	idle    *semaphore.Weighted
	running sync.WaitGroup
	ended   context.Context
	cancel  context.CancelFunc
}

// newLookAhead leaves half of the threads to the trials that are sure to be wanted.
func newLookAhead(ctx context.Context, threads int) *lookAhead {
	a := &lookAhead{idle: semaphore.NewWeighted(int64(threads / 2))}
	a.ended, a.cancel = context.WithCancel(ctx)
	return a
}

func (a *lookAhead) end() {
	a.cancel()
	a.running.Wait()
}

// nearlySure is the threads of work that is begun even if none is idle.
const nearlySure = 0

// threadsFor is about how many a rehearsal keeps busy.
func threadsFor(resolvers int64) int64 { return 2 + resolvers>>16 }

// tryBesideItsTests is try. If a go would be a lever's answer, what that must then pass begins on any idle threads.
func (s *search) tryBesideItsTests(ctx context.Context, c change, isAnswer bool) (*trial, error) {
	manifest, err := s.mended(c)
	if err != nil || manifest == nil || !isAnswer || s.strained && !s.hopeful {
		return s.try(ctx, c)
	}
	if s.pollsHopes() {
		if t, err := s.guess(ctx, c); err != nil || t.isGo() {
			return t, err
		}
	}
	testing, cancel := context.WithCancel(ctx)
	context.AfterFunc(s.ahead.ended, cancel)
	hope, threads := &trial{change: c, manifest: manifest}, threadsFor(s.run.Resolvers)
	if s.hopeful && s.bars != nil {
		s.foresee(testing, threads, func(ctx context.Context, f *search) { _, _ = f.playHope(ctx, hope) })
	}
	s.foresee(testing, threads, func(ctx context.Context, f *search) { _, _ = f.trySeeds(ctx, hope, false) })
	t, err := s.try(ctx, c)
	if !t.isGo() {
		cancel()
	}
	return t, err
}

// foresee has a copy of the search do some work until ctx ends, and reports whether there were threads for that.
func (s *search) foresee(ctx context.Context, threads int64, work func(context.Context, *search)) bool {
	if !s.ahead.idle.TryAcquire(threads) {
		return false
	}
	f := s.fork()
	f.bars, f.trials = s.bars, maps.Clone(s.trials)
	f.progress = progress{}
	s.ahead.running.Go(func() {
		defer s.ahead.idle.Release(threads)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(f.ahead.ended, cancel)()
		_ = parallel.Catch(func() error { // The search will meet the same failure, if it matters.
			work(ctx, f)
			return nil
		})
	})
	return true
}
