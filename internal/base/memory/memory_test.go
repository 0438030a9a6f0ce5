package memory

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

func TestGuardShrinksWorkAndStopsOnlyWhatCannotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used atomic.Int64
		g := &Guard{budget: 100 << 20, inUse: func(bool) int64 { return used.Load() << 20 }}
		do := func(job string, perThread int64, takes time.Duration) (tried []int, err error) {
			err = g.Do(t.Context(), job, 16, func(ctx context.Context, threads int) error {
				tried = append(tried, threads)
				used.Add(perThread * int64(threads))
				defer used.Add(-perThread * int64(threads))
				parallel.Sleep(ctx, takes)
				return ctx.Err()
			})
			return tried, err
		}
		if tried, err := do("large", 10, time.Second); err != nil || !slices.Equal(tried, []int{16, 4}) {
			t.Errorf("work that fits on 8 threads was tried on %v: %v", tried, err)
		}

		modest := make(chan error)
		go func() {
			_, err := do("modest", 1, time.Minute)
			modest <- err
		}()
		time.Sleep(time.Second)
		if _, err := do("huge", 200, time.Hour); err == nil || !strings.Contains(err.Error(), "budget of 100 MiB") {
			t.Errorf("work that cannot fit: %v", err)
		}
		if err := <-modest; err != nil {
			t.Errorf("the work beside it: %v", err)
		}
		time.Sleep(time.Second)
	})
}

func TestContainerLimitIsTheLeastOnTheWayUp(t *testing.T) {
	root := t.TempDir()
	if err := os.MkdirAll(filepath.Join(root, "slice/unit"), 0o700); err != nil {
		t.Fatal(err)
	}
	for dir, limit := range map[string]string{"slice": "1000\n", "slice/unit": "max\n"} {
		if err := os.WriteFile(filepath.Join(root, dir, "memory.max"), []byte(limit), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for groups, want := range map[string]int64{"0::/slice/unit": 1000, "0::/": math.MaxInt64, "": math.MaxInt64} {
		if got := containerLimit(root, groups); got != want {
			t.Errorf("%q: got %d, want %d", groups, got, want)
		}
	}
}
