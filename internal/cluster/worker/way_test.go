package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundWaitsForExchangesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var way rightOfWay
		waited := func() time.Duration {
			began := time.Now()
			way.give()
			return time.Since(began)
		}
		time.AfterFunc(time.Millisecond, way.take())
		time.AfterFunc(3*time.Millisecond, way.take())
		if first, second := waited(), waited(); first != 3*time.Millisecond || second != 0 {
			t.Errorf("it waited for %v, and then for %v", first, second)
		}
		defer way.take()()
		if got := waited(); got != longestWait {
			t.Errorf("it waited %v for a troupe that may be waiting for it", got)
		}
	})
}

func TestARoundLeavesAThreadOnlyWhileThereIsACrew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var way rightOfWay
		ctx, dismiss := context.WithCancel(t.Context())
		way.join(ctx)
		during, ofOne := way.leftOf(8), way.leftOf(1)
		dismiss()
		synctest.Wait()
		if after := way.leftOf(8); during != 7 || ofOne != 1 || after != 8 {
			t.Errorf("it has %d of eight threads and %d of one, and later %d", during, ofOne, after)
		}
	})
}
