package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
)

// A whole crew waits for each of its troupes, and for its conductor, many times a second. A round waits for a worker
// only once, and others can take over its shards. But the Go scheduler would have each step of an exchange queue behind
// a round's threads, and does not look at the network while all of those are busy. So a job's rounds give way.

// longestWait keeps a round from holding up the troupe that it waits for, with a lock that both need.
const longestWait = 20 * time.Millisecond

// A rightOfWay is that of a job's exchanges with other workers. Its zero value is clear.
type rightOfWay struct {
	// crews counts those in which the worker has a part.
	crews atomic.Int64
	// clear is nil unless anybody has it, and closes when nobody does any more.
	clear atomic.Pointer[chan struct{}]

	mu     sync.Mutex
	takers int
}

// join counts a crew until ctx ends.
func (r *rightOfWay) join(ctx context.Context) {
	r.crews.Add(1)
	context.AfterFunc(ctx, func() { r.crews.Add(-1) })
}

// take has the rounds wait, until the function that it returns is called.
func (r *rightOfWay) take() (leave func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.takers++
	if r.takers == 1 {
		r.clear.Store(new(make(chan struct{})))
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.takers--
		if r.takers == 0 {
			close(*r.clear.Swap(nil))
		}
	}
}

// give is called often by each thread of a round.
func (r *rightOfWay) give() {
	if cleared := r.clear.Load(); cleared != nil {
		select {
		case <-*cleared:
		case <-time.After(longestWait):
		}
	}
}

// leftOf returns how many of some threads a round may use.
func (r *rightOfWay) leftOf(threads int) int {
	if threads >= link.ManyThreads && r.crews.Load() > 0 {
		return threads - 1
	}
	return threads
}
