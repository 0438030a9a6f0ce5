package worker

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

const (
	// homesick is how often a worker that had to move, or whose coordinator is stranded, looks for a better one.
	homesick = 5 * time.Second
	// restless is how long a stranded coordinator is given to find the journal that another has. It outlasts a rest.
	restless = 1500 * time.Millisecond
)

// Run serves the coordinators at these addresses, one at a time, until ctx ends.
//
// Each worker has its own order of preference, so even clones spread evenly
// without being told, and those of a dead coordinator spread over the rest.
func (w *Worker) Run(ctx context.Context, addresses []string, dial link.Dialer) error {
	if len(addresses) == 0 {
		return errors.New("a worker needs the address of at least one coordinator")
	}
	seed := xxh3.HashString(w.node.Instance)
	addresses = slices.SortedFunc(slices.Values(addresses), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	})
	next, patience := 0, dispatch.Silence
	var backoff link.Backoff
	var allowed time.Duration
	for {
		l, at, err := dial.Reach(ctx, addresses, next, allowed, func(err error) {
			w.log.Warn("cannot reach any coordinator; still trying", "error", err)
		})
		if err != nil {
			return nil // Only the end of ctx stops Reach.
		}
		began := time.Now()
		next, err = w.stay(ctx, l, addresses, at, dial, patience)
		allowed = 0
		if err == nil { // The better one has answered within this time, and may be too far for a shorter try.
			allowed = homesick
		}
		// One coordinator after another falling silent means that they are busy, not dead.
		if errors.Is(err, link.ErrSilent) && time.Since(began) < link.Settled {
			patience = min(2*patience, link.DeadTicks)
		} else {
			patience = dispatch.Silence
		}
		backoff.Await(ctx, time.Since(began), len(addresses))
	}
}

// patienceInCrowd brings a lost leader's workers to its successor while that still waits for them. It is the utmost
// for a worker that shares its processors with many, or has just found another coordinator silent.
func (w *Worker) patienceInCrowd(patience int) int {
	if w.turns != nil || patience > dispatch.Silence {
		return link.DeadTicks
	}
	return patience * 3 / 2
}

// stay serves one coordinator, and returns which to try next and why.
func (w *Worker) stay(
	ctx context.Context, l *link.Link, addresses []string, at int, dial link.Dialer, patience int,
) (next int, err error) {
	visit, leave := context.WithCancel(ctx)
	defer leave()
	var better atomic.Int64
	go func() {
		better.Store(int64(w.awaitBetter(visit, addresses, at, dial)))
		leave()
	}()
	if len(addresses) == 1 {
		patience = link.DeadTicks
	}
	w.log.Info("serving a coordinator", "address", addresses[at])
	err = w.serve(visit, l, patience)
	if visit.Err() != nil {
		return int(better.Load()), nil
	}
	w.log.Warn("lost the coordinator", "address", addresses[at], "error", err)
	return at + 1, err
}

// awaitBetter returns a coordinator to move to: the worker's first choice if that answers between rehearsals, or any
// that answers while this one is stranded. Only a coordinator that reaches the journal takes a new link.
func (w *Worker) awaitBetter(ctx context.Context, addresses []string, at int, dial link.Dialer) int {
	answers := func(address string) bool {
		probe, err := dial.Open(ctx, address, homesick)
		if err == nil {
			probe.Close()
		}
		return err == nil
	}
	for len(addresses) > 1 && w.restUnlessStranded(ctx) {
		if at != 0 && !w.engaged.Load() && answers(addresses[0]) && !w.engaged.Load() {
			return 0
		}
		for other, address := range addresses {
			if other != at && w.stranded.Load() && answers(address) && parallel.Sleep(ctx, restless) &&
				w.stranded.Load() {
				return other
			}
		}
	}
	<-ctx.Done()
	return 0
}

// restUnlessStranded waits until it is time to look for a better coordinator, and reports false if ctx ends first.
func (w *Worker) restUnlessStranded(ctx context.Context) bool {
	select {
	case <-time.After(homesick):
	case <-w.stranding:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
