package memo_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/memo"
)

func TestAReaderStopsWaitingForAnothersLoad(t *testing.T) {
	m := memo.New[string, int](1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := m.Get("key", func() (int, error) { return m.Await(ctx, "key", nil) })
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}
