package service

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// Cancellable calls use, and ends its context as soon as somebody cancels or deletes a sweep that it has added to.
//
// A sweep lives in its client, and between two of its runs the journal has nothing to halt. So the journal
// notes a sweep's cancellation in each of its runs, and the client watches one of them.
func Cancellable(ctx context.Context, s Service, use func(context.Context, Service) error) error {
	w := &sweepWatcher{Service: s, anchors: map[string]anchor{}}
	w.ctx, w.stop = context.WithCancel(ctx)
	err := use(w.ctx, w)
	w.stop()
	w.watching.Wait()
	if err == nil || ctx.Err() != nil {
		return err
	}
	for sweep, a := range w.anchors {
		how := "deleted"
		if !a.sweepDeleted(ctx, s, sweep) {
			if run, readErr := s.Run(ctx, a.run.Name); readErr != nil || run.Cancels[sweep] <= a.since {
				continue
			}
			how = "cancelled"
		}
		// It may have added a run since. If this fails, the cluster only computes that in its spare time.
		_, _ = s.Cancel(ctx, RunRequest{Run: sweep})
		return fault.Refusedf("%s was %s", sweep, how).WithFix("repeat the command to take it up again")
	}
	if w.ended != "" { // Its client has tidied up since.
		return fault.Refusedf("%s was cancelled or deleted", w.ended)
	}
	return err
}

type sweepWatcher struct {
	Service
	ctx      context.Context
	stop     context.CancelFunc
	watching sync.WaitGroup

	mu      sync.Mutex
	anchors map[string]anchor // by sweep
	ended   string
}

// An anchor is the run of a sweep that its client watches.
type anchor struct {
	run journal.Run
	// since is the journal's version before the run joined. A late answer may already hold a cancellation.
	since uint64
}

// sweepDeleted reports whether the whole sweep is known to have been deleted since the anchor joined it.
func (a anchor) sweepDeleted(ctx context.Context, s Service, sweep string) bool {
	deletions, err := s.Deletions(ctx)
	return err == nil && slices.ContainsFunc(deletions, func(d journal.Deletion) bool {
		return d.Version > a.since && slices.Contains(d.Sweeps, sweep) && (d.Name == sweep || d.Name == AllSweeps)
	})
}

func (w *sweepWatcher) Rehearse(ctx context.Context, request RehearseRequest) (journal.Run, error) {
	return w.join(request.Sweep, func() (journal.Run, error) { return w.Service.Rehearse(ctx, request) })
}

func (w *sweepWatcher) Branch(ctx context.Context, request BranchRequest) (journal.Run, error) {
	return w.join(request.Sweep, func() (journal.Run, error) { return w.Service.Branch(ctx, request) })
}

// join adds a sweep's first run before any other, so that no cancellation can come between them.
func (w *sweepWatcher) join(sweep string, add func() (journal.Run, error)) (journal.Run, error) {
	w.mu.Lock()
	if _, anchored := w.anchors[sweep]; anchored || sweep == "" {
		w.mu.Unlock()
		return add()
	}
	defer w.mu.Unlock()
	since, err := w.Version(w.ctx)
	if err != nil {
		return journal.Run{}, err
	}
	run, err := add()
	if err == nil && run.Background {
		w.anchors[sweep] = anchor{run, since}
		w.watching.Go(func() { w.watch(sweep, anchor{run, since}) })
	}
	return run, err
}

// Delete lets the client delete a sweep of its own, and go on.
func (w *sweepWatcher) Delete(ctx context.Context, request RunRequest) (journal.Run, error) {
	w.mu.Lock()
	delete(w.anchors, request.Run)
	w.mu.Unlock()
	return w.Service.Delete(ctx, request)
}

func (w *sweepWatcher) watch(sweep string, a anchor) {
	ended := w.awaitEnd(sweep, a)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.ctx.Err() != nil || w.anchors[sweep].since != a.since:
	case ended:
		w.ended = sweep
		w.stop()
	default: // The run alone was deleted or adopted, so the next to join takes its place.
		delete(w.anchors, sweep)
	}
}

// awaitEnd follows an anchor for as long as it is in its sweep, and reports whether that was cancelled or deleted.
func (w *sweepWatcher) awaitEnd(sweep string, a anchor) bool {
	for run := a.run; run.Cancels[sweep] <= a.since; {
		progress, err := w.Watch(w.ctx, a.run.Name, run.Version)
		run = progress.Run
		if err != nil || !run.Background || w.ctx.Err() != nil {
			return a.sweepDeleted(w.ctx, w.Service, sweep)
		}
	}
	return true
}
