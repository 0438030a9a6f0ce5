package memory

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

const (
	lookEvery = 20 * time.Millisecond
	// standBack is how long interrupted work leaves the memory to other jobs, so that the one to blame shows.
	standBack = time.Second
)

// ErrInterrupted is the cause with which a Guard cancels work, which should then drop all that it holds.
var ErrInterrupted = errors.New("memory is short")

// A Guard interrupts work while the memory in use is near the budget. It cannot tell whose memory
// that is, so it takes the jobs in turn, oldest first, and gives up only on one that was alone.
// A nil Guard never interrupts.
type Guard struct {
	budget int64
	// inUse returns the bytes that the last collection found, or a new one.
	inUse func(collect bool) int64

	mu       sync.Mutex
	tries    []*try // oldest first
	watching bool
}

type try struct {
	job       any
	interrupt context.CancelCauseFunc
	ended     chan struct{}
	alone     bool // when it was interrupted
}

// NewGuard returns a guard for the whole process.
func NewGuard(budget int64) *Guard { return &Guard{budget: budget, inUse: liveHeap} }

func liveHeap(collect bool) int64 {
	if collect {
		runtime.GC()
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// Do calls work until it is not interrupted, each time with fewer threads.
// Calls with equal jobs are interrupted together.
func (g *Guard) Do(ctx context.Context, job any, threads int, work func(ctx context.Context, threads int) error) error {
	if g == nil {
		return work(ctx, threads)
	}
	for ; ; threads = max(threads/4, 1) {
		trying, interrupt := context.WithCancelCause(ctx)
		t := &try{job: job, interrupt: interrupt, ended: make(chan struct{})}
		g.enter(t)
		err := work(trying, threads)
		g.leave(t)
		switch {
		case err == nil || !errors.Is(context.Cause(trying), ErrInterrupted):
			return err
		case t.alone && threads == 1:
			return fmt.Errorf("it needs more memory than the budget of %d MiB, which GOMEMLIMIT sets", g.budget>>20)
		case !t.alone && !parallel.Sleep(ctx, standBack):
			return ctx.Err()
		}
	}
}

func (g *Guard) enter(t *try) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.tries = append(g.tries, t); !g.watching {
		g.watching = true
		go g.watch()
	}
}

func (g *Guard) leave(t *try) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tries = slices.DeleteFunc(g.tries, func(other *try) bool { return other == t })
	t.interrupt(nil)
	close(t.ended)
}

// watch leaves a fifth of the budget for garbage, or the collector would never rest.
func (g *Guard) watch() {
	over := func(collect bool) bool { return g.inUse(collect) > g.budget/5*4 }
	for g.needed() {
		time.Sleep(lookEvery)
		if !over(false) || !over(true) {
			continue
		}
		for _, t := range g.interruptOldest() {
			select {
			case <-t.ended:
			case <-time.After(standBack):
			}
		}
	}
}

func (g *Guard) needed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.watching = len(g.tries) > 0
	return g.watching
}

func (g *Guard) interruptOldest() []*try {
	g.mu.Lock()
	defer g.mu.Unlock()
	oldest := slices.DeleteFunc(slices.Clone(g.tries), func(t *try) bool { return t.job != g.tries[0].job })
	for _, t := range oldest {
		t.alone = len(oldest) == len(g.tries)
		t.interrupt(ErrInterrupted)
	}
	return oldest
}
