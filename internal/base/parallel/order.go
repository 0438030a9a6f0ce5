package parallel

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
)

// InOrder holds at most maxInFlight pieces of work in memory, each of about pieceBytes.
const maxInFlight, pieceBytes = 32, 2 << 20

// Affordable returns how many pieces of work to have in hand at once, from 1 to most, if each takes so many bytes.
// Together they get an eighth of the process's memory limit.
func Affordable(bytes int64, most int) int {
	return int(max(min(debug.SetMemoryLimit(-1)/8/max(bytes, 1), int64(most)), 1))
}

// A Commit finishes a piece of work that was prepared on another goroutine.
type Commit func() error

// InOrder calls prepare for 0 to n-1, several at once, and runs the commits
// that it returns one at a time and in order. It stops at the first error.
// The commits share one goroutine, so what they add up stays in one core's cache.
func InOrder(ctx context.Context, n int, prepare func(i int) (Commit, error)) error {
	return InOrderUpTo(ctx, n, maxInFlight, prepare)
}

// InOrderUpTo is InOrder with another bound on the pieces in hand. With fewer than two for each core, a slow piece
// leaves cores idle.
func InOrderUpTo(ctx context.Context, n, most int, prepare func(i int) (Commit, error)) error {
	group, running := WithContext(ctx)
	window := make([]chan Commit, Affordable(pieceBytes, min(2*runtime.GOMAXPROCS(0), most)))
	begin := func(i int) {
		ready := make(chan Commit, 1)
		window[i%len(window)] = ready
		group.Go(func() error {
			commit, err := prepare(i)
			if err == nil {
				ready <- commit
			}
			return err
		})
	}
	group.Go(func() (err error) {
		for i, begun := 0, 0; i < n && err == nil && running.Err() == nil; i++ {
			for ; begun < min(i+len(window), n); begun++ {
				begin(begun)
			}
			select {
			case commit := <-window[i%len(window)]:
				err = commit()
			case <-running.Done():
			}
		}
		return err
	})
	return cmp.Or(group.Wait(), ctx.Err())
}

// Each calls work for 0 to n-1, several at once. It stops at the first error.
func Each(ctx context.Context, n int, work func(i int) error) error {
	err := Limited(ctx, n, Affordable(pieceBytes, runtime.GOMAXPROCS(0)+1), func(running context.Context, i int) error {
		if err := cmp.Or(ctx.Err(), running.Err()); err != nil { // Asking ctx itself lets it pause the work.
			return err
		}
		return work(i)
	})
	return cmp.Or(err, ctx.Err())
}
