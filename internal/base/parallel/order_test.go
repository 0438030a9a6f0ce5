package parallel

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestInOrderCommitsInOrderWithBoundedWorkInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n = 500
		delays := rand.New(rand.NewPCG(1, 2)).Perm(n)
		var inFlight atomic.Int64
		var committed []int
		err := InOrder(t.Context(), n, func(i int) (Commit, error) {
			if inFlight.Add(1) > maxInFlight {
				t.Error("too much work in flight")
			}
			time.Sleep(time.Duration(delays[i]))
			return func() error {
				committed = append(committed, i)
				inFlight.Add(-1)
				return nil
			}, nil
		})
		if err != nil || len(committed) != n || !slices.IsSorted(committed) {
			t.Errorf("committed %v with the error %v", committed, err)
		}
	})
}

func TestInOrderCommitsNothingAfterAnError(t *testing.T) {
	failure := errors.New("disk full")
	last := -1
	err := InOrder(t.Context(), 1000, func(i int) (Commit, error) {
		return func() error {
			last = i
			if i == 40 {
				return failure
			}
			return nil
		}, nil
	})
	if !errors.Is(err, failure) || last != 40 {
		t.Errorf("stopped after %d with the error %v", last, err)
	}
}

func TestACancelledScanDoesNotPassForAWholeOne(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Each(ctx, 10, func(int) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
