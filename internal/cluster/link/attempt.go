package link

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

const (
	// leastShared is the least work left that is worth sharing, since every result has a fixed cost.
	leastShared = 40 * time.Millisecond
	// instalment is how long a worker computes before it hands in what it has, so that its death loses little.
	instalment = 2 * time.Second
)

// Attempt is an assignment under way. It is safe for concurrent use.
type Attempt struct {
	cancel   context.CancelFunc
	send     func(results [][]byte)
	progress atomic.Pointer[Progress]
	// The shards begun at the first heartbeat that found any, and at the last.
	first, reported int
}

// Progress is how far the computing of a range has come. It may outlive its first attempt, and serve later ones.
type Progress struct {
	started time.Time

	mu sync.Mutex
	// shards shrinks when some are given back. begun counts from its start.
	shards   dispatch.Range
	begun    int
	attempts int
	relayed  bool
}

// NewAttempt begins one, which lasts until End.
func NewAttempt(shards dispatch.Range) *Attempt {
	a := new(Attempt)
	a.progress.Store(&Progress{started: time.Now(), shards: shards, attempts: 1})
	return a
}

// instalmentDue takes the count of shards begun at a heartbeat. The threads finish their shards while
// others begin on the rest, so an instalment must be several times what is in hand at once.
func (a *Attempt) instalmentDue(begun int) bool {
	moving := begun > a.reported
	a.first, a.reported = cmp.Or(a.first, begun), begun
	return moving && begun >= 4*a.first && time.Since(a.Progress().started) >= instalment
}

// Progress returns that of the attempt's own range, or of the one that it follows.
func (a *Attempt) Progress() *Progress { return a.progress.Load() }

// Follow makes earlier work this attempt's, and reports whether that is for the same shards.
func (a *Attempt) Follow(earlier *Progress) bool {
	own := a.Progress().Shards()
	earlier.mu.Lock()
	defer earlier.mu.Unlock()
	if earlier.shards != own {
		return false
	}
	earlier.attempts++
	a.progress.Store(earlier)
	return true
}

// End says that the attempt no longer waits for its range.
func (a *Attempt) End() {
	p := a.Progress()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.attempts--
}

// Shards returns the range without what has been given back.
func (p *Progress) Shards() dispatch.Range {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shards
}

// Begin reports whether a shard is still in the range. If so, it and those before it can no longer be given back.
func (p *Progress) Begin(shard int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if shard >= p.shards.To {
		return false
	}
	p.begun = max(p.begun, shard+1-p.shards.From)
	return true
}

// Report sets the number of shards begun, for a relay, which never gives any back.
func (p *Progress) Report(begun int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begun, p.relayed = begun, true
}

func (p *Progress) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.begun
}

// giveBack gives up one part in so many of the shards not yet begun, unless they would take less than least.
// It tells how many with the lock held, so that the word goes out before the result.
func (p *Progress) giveBack(parts int, least time.Duration, tell func(shards int)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	left, given := p.shards.Len()-p.begun, 0
	if p.attempts == 1 && !p.relayed && p.begun > 0 &&
		time.Since(p.started)/time.Duration(p.begun)*time.Duration(left) >= least {
		given = (left + parts - 1) / parts
	}
	p.shards.To -= given
	tell(given)
}
