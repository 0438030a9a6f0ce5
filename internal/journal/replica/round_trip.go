package replica

import (
	"sync"
	"time"
)

const (
	// A batch was held up by its link if it took postSlack more than two round trips.
	postSlack = 50 * time.Millisecond
	// A round trip is forgotten after one or two tripMemory, since the way may have become longer.
	tripMemory = 3 * time.Second
)

// A roundTrip is the least time that a recent batch to one peer took. Heartbeats keep it known during an upload.
type roundTrip struct {
	mu sync.Mutex
	// least is since began, and before of the time until then.
	least, before time.Duration
	began         time.Time
}

func (r *roundTrip) note(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch age := time.Since(r.began); {
	case age > 2*tripMemory:
		r.least, r.before = took, took
		r.began = time.Now()
	case age > tripMemory:
		r.least, r.before = took, r.least
		r.began = time.Now()
	default:
		r.least = min(r.least, took)
	}
}

// get returns 0 until a batch has arrived.
func (r *roundTrip) get() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(r.least, r.before)
}

func (r *roundTrip) heldUp(took time.Duration) bool { return took > 2*r.get()+postSlack }
