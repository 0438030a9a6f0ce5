package worker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/turns"
)

const (
	// keepPortions outlasts the gap between two ranges of a round.
	keepPortions = time.Second
	askPortions  = 50 * time.Millisecond
)

// portions is a worker's hold on the memory of a machine that it shares. That has one portion for each worker, and a
// worker computes only while it holds one. Most of what a run needs is the same for any range of shards, so for a
// run that does not fit one portion it takes several, and fewer workers compute at once.
//
// Without a pool, the worker has its one portion for good.
type portions struct {
	pool *turns.Pool
	// resize makes the budget that of so many portions. It is called for fewer only while nothing is computed.
	resize func(portions int)

	mu       sync.Mutex
	held     int
	releases []func()
	users    int
	uses     int // counts them, so that a timer can tell whether it is late
}

func (p *portions) most() int {
	if p.pool == nil {
		return 1
	}
	return p.pool.Len()
}

// take waits until the worker holds at least so many.
func (p *portions) take(ctx context.Context, wanted int) (leave func(), err error) {
	if p.pool == nil {
		return func() {}, nil
	}
	for !p.tryTake(wanted) {
		if !parallel.Sleep(ctx, askPortions+rand.N(askPortions)) {
			return nil, ctx.Err()
		}
	}
	return p.leave, nil
}

func (p *portions) tryTake(wanted int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held < wanted {
		if p.users == 0 { // Or two workers could each wait for those of the other.
			p.giveUp()
		}
		release, taken := p.pool.TryTake(wanted - p.held)
		if !taken {
			return false
		}
		p.held, p.releases = wanted, append(p.releases, release)
		if wanted > 1 {
			p.resize(wanted)
		}
	}
	p.users++
	p.uses++
	return true
}

func (p *portions) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.users--
	uses := p.uses
	time.AfterFunc(keepPortions, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.users == 0 && p.uses == uses {
			p.giveUp()
		}
	})
}

func (p *portions) giveUp() {
	if p.held > 1 {
		p.resize(1)
	}
	for _, release := range p.releases {
		release()
	}
	p.held, p.releases = 0, nil
}
