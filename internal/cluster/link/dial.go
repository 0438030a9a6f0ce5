package link

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// Bounds on connecting. A frozen coordinator accepts connections but never shakes hands, so
// the first tries are short. A crowd of workers starting at once needs the longer ones.
const (
	firstDialTimeout = 500 * time.Millisecond
	lastDialTimeout  = 8 * time.Second
	firstRedialPause = 10 * time.Millisecond
	lastRedialPause  = 320 * time.Millisecond
	shortestLink     = 100 * time.Millisecond
	mostDoublings    = 4
)

// Settled is how long a link must last to show that its coordinator was well.
const Settled = 3 * time.Second

// A Backoff keeps a node whose links end at once from dialling in a tight loop, whatever ends them.
type Backoff struct{ short int }

// Await waits before the next dial to one of so many coordinators, and reports false if ctx ends first. Once
// all of them have ended a link at once, it waits twice as long as the last time.
func (b *Backoff) Await(ctx context.Context, lasted time.Duration, coordinators int) bool {
	b.short++
	if lasted >= Settled {
		b.short = 0
	}
	least := shortestLink
	if b.short%coordinators == 0 {
		least <<= min(b.short/coordinators, mostDoublings)
	}
	return parallel.Sleep(ctx, least-lasted)
}

// Open connects to one address.
func (dial Dialer) Open(ctx context.Context, address string, timeout time.Duration) (*Link, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return Over(stream), nil
}

// Reach tries the addresses in turn, beginning with number first, until one answers or ctx ends.
// Each try has at least the time allowed. It calls failed, once, if none answers for some seconds.
func (dial Dialer) Reach(
	ctx context.Context, addresses []string, first int, allowed time.Duration, failed func(error),
) (*Link, int, error) {
	timeout, pause := max(firstDialTimeout, allowed), firstRedialPause
	complainAt := time.Now().Add(lastDialTimeout)
	for {
		for i := range addresses {
			at, began := (first+i)%len(addresses), time.Now()
			l, err := dial.Open(ctx, addresses[at], timeout)
			if err == nil {
				return l, at, nil
			}
			if time.Since(began) >= timeout {
				timeout = min(2*timeout, lastDialTimeout)
			}
			if failed != nil && time.Now().After(complainAt) {
				failed(err)
				failed = nil
			}
		}
		if !parallel.Sleep(ctx, pause) {
			return nil, 0, ctx.Err()
		}
		pause = min(2*pause, lastRedialPause)
	}
}
