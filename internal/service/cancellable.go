package service

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// Cancellable calls use, and ends its context as soon as somebody cancels a sweep to which it has added a run.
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
		if run, readErr := s.Run(ctx, a.run.Name); readErr == nil && run.Cancels[sweep] > a.since {
			// It may have added a run since. If this fails, the cluster only computes that in its spare time.
			_, _ = s.Cancel(ctx, RunRequest{Run: sweep})
			return fault.Refusedf("%s was cancelled", sweep).WithFix("repeat the command to take it up again")
		}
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
}

// An anchor is the run of a sweep that its client watches.
type anchor struct {
	run journal.Run
	// since is the journal's version before the run joined. A late answer may already hold a cancellation.
	since uint64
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

func (w *sweepWatcher) watch(sweep string, a anchor) {
	for run := a.run; run.Cancels[sweep] <= a.since; {
		progress, err := w.Watch(w.ctx, a.run.Name, run.Version)
		if w.ctx.Err() != nil {
			return
		}
		run = progress.Run
		if err != nil || !run.Background {
			// It was deleted or adopted, so the next run to join takes its place.
			w.mu.Lock()
			defer w.mu.Unlock()
			delete(w.anchors, sweep)
			return
		}
	}
	w.stop()
}
