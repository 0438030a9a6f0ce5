package console

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service"
)

// searches are the studies and sweeps that this console has started. They go on after their request, and end with the
// console.
type searches struct {
	lifetime context.Context
	svc      service.Service

	mu    sync.Mutex
	byKey map[string]*search
}

// A search is the latest under its Key.
type search struct {
	Key      string
	Running  bool
	Fraction float64
	Doing    string
	Error    error

	// result is set if the run does not keep it.
	result any
	stop   context.CancelFunc
	ended  chan struct{}
}

// A finder carries a search out, and shows how far it has come.
type finder func(_ context.Context, _ service.Service, show func(fraction float64, doing string)) (result any, _ error)

// start does nothing if that search is still running.
func (s *searches) start(key string, find finder) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.byKey[key]; last != nil && last.Running || s.lifetime.Err() != nil {
		return
	}
	ctx, stop := context.WithCancel(s.lifetime)
	one := &search{Key: key, Running: true, stop: stop, ended: make(chan struct{})}
	s.byKey[key] = one
	show := func(fraction float64, doing string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		one.Fraction, one.Doing = fraction, doing
	}
	go func() {
		defer close(one.ended)
		defer stop()
		var result any
		err := parallel.Catch(func() error {
			task := memory.Task{Doing: "searching", Fix: "ask for less"}
			return memory.Confine(ctx, task, func(ctx context.Context) error {
				return service.Cancellable(ctx, s.svc, func(ctx context.Context, svc service.Service) (err error) {
					result, err = find(ctx, svc, show)
					return err
				})
			})
		})
		if ctx.Err() != nil {
			err = fault.New(fault.Interrupted, "it was stopped")
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		one.Running, one.Error = false, err
		one.result = result
	}()
}

// state returns a copy, which is empty but for its Key if there was no such search.
func (s *searches) state(key string) search {
	s.mu.Lock()
	defer s.mu.Unlock()
	if one := s.byKey[key]; one != nil {
		return *one
	}
	return search{Key: key}
}

// stop returns once the search has ended, so that it registers no more runs.
func (s *searches) stop(ctx context.Context, key string) {
	if one := s.state(key); one.Running {
		one.stop()
		select {
		case <-one.ended:
		case <-ctx.Done():
		}
	}
}

// close gives the searches a moment to delete their runs.
func (s *searches) close() {
	const tidyingUp = 700 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.lifetime), tidyingUp)
	defer cancel()
	s.mu.Lock()
	keys := slices.Collect(maps.Keys(s.byKey))
	s.mu.Unlock()
	for _, key := range keys {
		s.stop(ctx, key)
	}
}

// stopSearch leads back to the page that showed its progress.
func (p *pages) stopSearch(ctx context.Context, form url.Values) (string, error) {
	p.searches.stop(ctx, form.Get("stop"))
	form.Del("stop")
	return "?" + form.Encode(), nil
}
