package sweep

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// A sweep needs to know nothing about the cluster. It keeps a few runs waiting to be begun, and submits another
// whenever a coordinator has admitted one. Of the runs under way it asks about only the oldest, which keeps them all
// awaited, so its questions do not grow with the cluster.
const queued, watched = 16, 16

// A wait returns once a run that has been registered is complete.
type wait func(context.Context, service.Service, journal.Run) error

// inLine calls rehearse for n runs, in order. If most is not zero, no more than so many are unfinished at once.
func inLine(ctx context.Context, n, most int, rehearse func(context.Context, int, wait) error) error {
	group, ctx := parallel.WithContext(ctx)
	if most > 0 {
		group.SetLimit(most)
	}
	queue, watch := semaphore.NewWeighted(queued), semaphore.NewWeighted(watched)
	for i := range n {
		if err := queue.Acquire(ctx, 1); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		leaveQueue := sync.OnceFunc(func() { queue.Release(1) })
		group.Go(func() error {
			defer leaveQueue()
			return rehearse(ctx, i, func(ctx context.Context, svc service.Service, run journal.Run) error {
				run, err := service.Await(ctx, svc, run, service.Wait{Begun: true})
				leaveQueue()
				if err != nil || !run.Computing() {
					return err
				}
				if err := watch.Acquire(ctx, 1); err != nil {
					return err
				}
				defer watch.Release(1)
				return untilComplete(ctx, svc, run)
			})
		})
	}
	return group.Wait()
}

// untilComplete is the plain way to wait.
func untilComplete(ctx context.Context, svc service.Service, run journal.Run) error {
	_, err := service.Await(ctx, svc, run, service.Wait{})
	return err
}
