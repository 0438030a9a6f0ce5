package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLimitedKeepsToItsLimit(t *testing.T) {
	for limit, want := range map[int]time.Duration{0: 10 * time.Second, 3: 4 * time.Second, 99: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began, calls := time.Now(), make([]int, 10)
			err := Limited(t.Context(), len(calls), limit, func(_ context.Context, i int) error {
				time.Sleep(time.Second)
				calls[i]++
				return nil
			})
			took := time.Since(began)
			if err != nil || took != want || slices.Min(calls) != 1 || slices.Max(calls) != 1 {
				t.Errorf("with a limit of %d: calls %v in %s, and the error %v", limit, calls, took, err)
			}
		})
	}
}

func TestLimitedStopsAtTheFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started atomic.Int64
		broken := errors.New("broken")
		err := Limited(t.Context(), 100, 3, func(ctx context.Context, i int) error {
			started.Add(1)
			if i == 1 {
				time.Sleep(time.Second)
				return broken
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if !errors.Is(err, broken) || started.Load() != 3 {
			t.Errorf("%d calls gave %v", started.Load(), err)
		}
	})
}

func TestAPanicInLimitedIsAnError(t *testing.T) {
	err := Limited(t.Context(), 4, 2, func(context.Context, int) error { panic("a bug") })
	if p, ok := errors.AsType[*Panic](err); !ok || p.Value != "a bug" {
		t.Errorf("got %v", err)
	}
}
