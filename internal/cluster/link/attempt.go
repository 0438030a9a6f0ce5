package link

import (
	"context"
	"sync"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// leastShared is the least work left that is worth sharing, since every result has a fixed cost.
const leastShared = 100 * time.Millisecond

// Attempt is an assignment under way. It is safe for concurrent use.
type Attempt struct {
	cancel  context.CancelFunc
	started time.Time

	mu sync.Mutex
	// shards shrinks when some are ceded. begun counts from its start.
	shards dispatch.Range
	begun  int
}

// Begin reports whether a shard is still this attempt's. If so, it and those before it can no longer be ceded.
func (a *Attempt) Begin(shard int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if shard >= a.shards.To {
		return false
	}
	a.begun = max(a.begun, shard+1-a.shards.From)
	return true
}

// Report sets the number of shards begun, for a relay, which is never asked to cede any.
func (a *Attempt) Report(begun int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.begun = begun
}

func (a *Attempt) progress() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.begun
}

// cede gives up half of the shards not yet begun, or none if they will soon be done.
// It tells how many with the lock held, so that the word goes out before the result.
func (a *Attempt) cede(tell func(shards int)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	left, ceded := a.shards.Len()-a.begun, 0
	if a.begun > 0 && time.Since(a.started)/time.Duration(a.begun)*time.Duration(left) >= leastShared {
		ceded = (left + 1) / 2
	}
	a.shards.To -= ceded
	tell(ceded)
}
