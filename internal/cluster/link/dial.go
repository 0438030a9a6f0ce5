package link

import (
	"context"
	"math/rand/v2"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// Bounds on connecting. A frozen coordinator accepts connections but never shakes hands, so
// the first tries are short. A crowd of workers starting at once needs the longer ones.
const (
	firstDialTimeout = 500 * time.Millisecond
	lastDialTimeout  = 8 * time.Second
	firstRedialPause = 10 * time.Millisecond
	shortRedialPause = 320 * time.Millisecond
	lastRedialPause  = 8 * time.Second
)

// An Outage paces the tries of one of many nodes at something that is down. The pause doubles up to shortRedialPause,
// and is later about an eighth of the outage so far. So a long one costs few tries, and ends only a little later.
type Outage struct {
	began time.Time
	pause time.Duration
}

// Pause follows a failure, and returns the time until the next try.
func (o *Outage) Pause() time.Duration {
	if o.began.IsZero() {
		o.began = time.Now()
	}
	o.pause = min(max(2*o.pause, firstRedialPause), max(shortRedialPause, time.Since(o.began)/8), lastRedialPause)
	return o.pause - rand.N(o.pause/4) // The nodes must not stay in step.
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

// Reach tries the addresses in turn, beginning with number first, until one
// answers or ctx ends. It calls failed, once, if none answers for some seconds.
func (dial Dialer) Reach(ctx context.Context, addresses []string, first int, failed func(error)) (*Link, int, error) {
	timeout, outage := firstDialTimeout, Outage{}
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
		if !parallel.Sleep(ctx, outage.Pause()) {
			return nil, 0, ctx.Err()
		}
	}
}
