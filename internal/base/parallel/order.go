package parallel

import (
	"context"
	"runtime"
	"runtime/debug"
)

// InOrder holds at most maxInFlight pieces of work in memory, each of about pieceBytes.
const maxInFlight, pieceBytes = 16, 2 << 20

// Affordable returns how many pieces of work to have in hand at once, from 1 to most, if each takes so many bytes.
// Together they get an eighth of the process's memory limit.
func Affordable(bytes int64, most int) int {
	return int(max(min(debug.SetMemoryLimit(-1)/8/max(bytes, 1), int64(most)), 1))
}

// A Commit finishes a piece of work that was prepared on another goroutine.
type Commit func() error

// InOrder calls prepare for 0 to n-1, several at once, and runs the commits
// that it returns one at a time and in order. It stops at the first error.
func InOrder(ctx context.Context, n int, prepare func(i int) (Commit, error)) error {
	group, running := WithContext(ctx)
	group.SetLimit(Affordable(pieceBytes, min(runtime.GOMAXPROCS(0)+1, maxInFlight)))
	previous := make(chan struct{})
	close(previous)
	for i := 0; i < n && running.Err() == nil; i++ {
		turn, done := previous, make(chan struct{})
		previous = done
		take := func() error {
			commit, err := prepare(i)
			if err != nil {
				return err
			}
			select {
			case <-turn:
			case <-running.Done():
				return running.Err()
			}
			if err := commit(); err != nil {
				return err
			}
			close(done)
			return nil
		}
		group.Go(take)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Each calls work for 0 to n-1, several at once. It stops at the first error.
func Each(ctx context.Context, n int, work func(i int) error) error {
	return InOrder(ctx, n, func(i int) (Commit, error) {
		return func() error { return nil }, work(i)
	})
}
