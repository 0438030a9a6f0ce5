package memo

import (
	"container/list"
	"sync"
)

// MostShared is the capacity of Shared in a process with plenty of memory.
const MostShared = 256 << 20

// Shared is the pool, in bytes, from which all the caches of a process draw.
// Package memory sizes it, and empties it before it interrupts any work.
var Shared = &Pool{capacity: MostShared, overflow: Spare}

// Spare is the room for caches that a process has beyond MostShared. It is emptied with Shared.
var Spare = NewPool(0)

// A Pool is room that caches share. When it is full, what was used longest ago
// gives way, whichever cache holds it. It is safe for concurrent use.
type Pool struct {
	mu             sync.Mutex
	capacity, used int64
	claims         list.List // of *Claim, the latest first
	overflow       *Pool
}

// A Claim is the room that one value takes.
type Claim struct {
	pool   *Pool
	weight int64
	evict  func()
	place  *list.Element // nil once it has left the pool
}

// NewPool returns an empty pool.
func NewPool(capacity int64) *Pool { return &Pool{capacity: capacity} }

// Claim takes room for a value, which evict must drop when it is called. The caller must hold no
// lock that an evict takes. A value counts as half the pool at most, so that even the largest stays a while.
func (p *Pool) Claim(weight int64, evict func()) *Claim {
	p.mu.Lock()
	c := &Claim{pool: p, weight: max(min(weight, p.capacity/2), 1), evict: evict}
	c.place = p.claims.PushFront(c)
	p.used += c.weight
	capacity := p.capacity
	p.mu.Unlock()
	p.shrink(capacity)
	return c
}

// Resize sets the capacity.
func (p *Pool) Resize(capacity int64) {
	p.mu.Lock()
	p.capacity = capacity
	p.mu.Unlock()
	p.shrink(capacity)
}

// Empty evicts every value.
func (p *Pool) Empty() {
	p.shrink(0)
	if p.overflow != nil {
		p.overflow.Empty()
	}
}

// Load returns how much is claimed, and the capacity.
func (p *Pool) Load() (used, capacity int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used, p.capacity
}

func (p *Pool) shrink(to int64) {
	var evicted []*Claim
	p.mu.Lock()
	for p.used > to {
		oldest := p.claims.Back().Value.(*Claim)
		oldest.leave()
		evicted = append(evicted, oldest)
	}
	p.mu.Unlock()
	for _, c := range evicted {
		c.evict()
	}
}

// Touch notes that the value has been used.
func (c *Claim) Touch() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.place != nil {
		c.pool.claims.MoveToFront(c.place)
	}
}

// Release gives the room back, without a call of evict. It may be repeated, and a nil Claim ignores it.
func (c *Claim) Release() {
	if c == nil {
		return
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.leave()
}

func (c *Claim) leave() {
	if c.place != nil {
		c.pool.claims.Remove(c.place)
		c.pool.used -= c.weight
		c.place = nil
	}
}
