package worker

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// rangesAtOnce lets the threads begin on one range while they finish another. Each range has its own sums.
const rangesAtOnce = 2

// An appetite is how much of one job a worker takes on at once. It shrinks when memory is short.
type appetite struct {
	ranges *semaphore.Weighted

	mu sync.Mutex
	diet
}

// A diet is what the worker has learned of a job's need for memory.
type diet struct {
	// threads is zero until memory has been short. From then on it takes one range at a time, and that in pieces.
	threads  int
	portions int
}

func newAppetite() *appetite {
	return &appetite{ranges: semaphore.NewWeighted(rangesAtOnce), diet: diet{portions: 1}}
}

func (a *appetite) now() diet {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.diet
}

// shrink notes that with so many portions, there is room for only so many threads.
func (a *appetite) shrink(portions, threads int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.portions == portions {
		a.threads = min(cmp.Or(a.threads, threads), threads)
	}
}

// grow begins anew with more portions, unless another range has done so already.
func (a *appetite) grow(portions int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.portions < portions {
		a.diet = diet{portions: portions}
	}
}

// begin waits until a range may be computed.
func (a *appetite) begin(ctx context.Context, alone bool) (end func(), err error) {
	places := int64(1)
	if alone {
		places = rangesAtOnce
	}
	return func() { a.ranges.Release(places) }, a.ranges.Acquire(ctx, places)
}
