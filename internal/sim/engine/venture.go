package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
)

// A venture is work that goes on beside the rehearsal, and may turn out not to be needed.
// over ends with it, and then it has a result or an error.
type venture[T any] struct {
	over context.Context
	stop context.CancelFunc

	result T
	err    error
}

// launch begins one in a group, which gets none of its errors.
func launch[T any](ctx context.Context, group parallel.Group, work func(context.Context) (T, error)) *venture[T] {
	over, end := context.WithCancel(context.WithoutCancel(ctx))
	ctx, stop := context.WithCancel(ctx)
	v := &venture[T]{over: over, stop: stop}
	group.Go(func() error {
		defer end()
		defer stop()
		v.err = parallel.Catch(func() (err error) {
			v.result, err = work(ctx)
			return err
		})
		return nil
	})
	return v
}

func (v *venture[T]) wait() (T, error) {
	<-v.over.Done()
	return v.result, v.err
}

func (v *venture[T]) isOver() bool { return v.over.Err() != nil }

func (v *venture[T]) hasFailed() bool { return v.isOver() && v.err != nil }
