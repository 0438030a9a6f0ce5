package worker

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

const (
	// homesick is how often a worker that had to move looks for its own coordinator.
	homesick = 5 * time.Second
	// settled is how long a stay must last to show that its coordinator was well.
	settled = 3 * time.Second
	// shortestStay keeps a worker that is turned away from redialling in a tight loop.
	shortestStay = 100 * time.Millisecond
)

// Run serves the coordinators at these addresses, one at a time, until ctx ends.
//
// Each worker has its own order of preference, so the workers spread evenly
// without being told, and those of a dead coordinator spread over the rest.
func (w *Worker) Run(ctx context.Context, addresses []string, dial link.Dialer) error {
	if len(addresses) == 0 {
		return errors.New("a worker needs the address of at least one coordinator")
	}
	seed := xxh3.HashString(w.node.Name)
	addresses = slices.SortedFunc(slices.Values(addresses), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	})
	next, mismatches := 0, 0
	patience := dispatch.Silence
	for {
		l, at, err := dial.Reach(ctx, addresses, next, func(err error) {
			w.log.Warn("cannot reach any coordinator; still trying", "error", err)
		})
		if err != nil {
			return nil // Only the end of ctx stops Reach.
		}
		began := time.Now()
		next, err = w.stay(ctx, l, addresses, at, dial, patience)
		// One coordinator after another falling silent means that they are busy, not dead.
		if errors.Is(err, link.ErrSilent) && time.Since(began) < settled {
			patience = min(2*patience, link.DeadTicks)
		} else {
			patience = dispatch.Silence
		}
		mismatches++
		if !errors.Is(err, link.ErrMismatch) {
			mismatches = 0
			parallel.Sleep(ctx, shortestStay-time.Since(began))
		} else if mismatches%len(addresses) == 0 {
			parallel.Sleep(ctx, link.AwaitUpgrade)
		}
	}
}

// stay serves one coordinator, and returns which to try next and why.
func (w *Worker) stay(
	ctx context.Context, l *link.Link, addresses []string, at int, dial link.Dialer, patience int,
) (next int, err error) {
	visit, leave := context.WithCancel(ctx)
	defer leave()
	if at != 0 {
		go func() {
			w.awaitHome(visit, addresses[0], dial)
			leave()
		}()
	}
	if len(addresses) == 1 {
		patience = link.DeadTicks
	}
	w.log.Info("serving a coordinator", "address", addresses[at])
	err = w.serve(visit, l, patience)
	if visit.Err() != nil {
		return 0, nil
	}
	w.log.Warn("lost the coordinator", "address", addresses[at], "error", err)
	return at + 1, err
}

// awaitHome returns once the worker's first choice answers between rehearsals.
func (w *Worker) awaitHome(ctx context.Context, home string, dial link.Dialer) {
	for parallel.Sleep(ctx, homesick) {
		if w.engaged.Load() {
			continue
		}
		if probe, err := dial.Open(ctx, home, homesick); err == nil {
			probe.Close()
			if !w.engaged.Load() {
				return
			}
		}
	}
}
