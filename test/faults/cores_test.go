//go:build linux

package faults

import (
	"runtime"
	"testing"

	"golang.org/x/sync/semaphore"
)

// busyCores are for a test that has to compute much within its patience.
const busyCores = 4

var freeCores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))

// reserveCores waits until the machine has room for a cluster, so that tests overlap without starving each other.
func (b *bench) reserveCores(t *testing.T) {
	t.Helper()
	cores := int64(min(max(b.cores, 1), runtime.GOMAXPROCS(0)))
	check(t, freeCores.Acquire(t.Context(), cores))
	t.Cleanup(func() { freeCores.Release(cores) })
}
