//go:build linux

package faults

import (
	"flag"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
)

// busyCores are for a test that has to compute much within its patience.
const busyCores = 4

var crowdedFlag = flag.Bool("crowded", false, "do not wait until other programs leave the cores free")

var freeCores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))

// reserveCores waits until the machine has room for a cluster, so that tests overlap without starving each other.
func (b *bench) reserveCores(t *testing.T) {
	t.Helper()
	needs := float64(max(b.cores, 1))
	if b.cores >= busyCores && !*crowdedFlag {
		needs /= awaitOtherPackages()
	}
	cores := int64(min(needs, float64(runtime.GOMAXPROCS(0))))
	check(t, freeCores.Acquire(t.Context(), cores))
	t.Cleanup(func() { freeCores.Release(cores) })
}

// awaitOtherPackages returns once most cores have been free for some seconds, or after ten minutes in any case.
// It returns the part of each core that can then be had, which on a crowded host stays small.
// `go test ./...` starts all packages together, and some of them fill every core for minutes.
var awaitOtherPackages = sync.OnceValue(func() (share float64) {
	const enough, samples = 0.8, 3
	began := time.Now()
	for good := 0; good < samples && time.Since(began) < 10*time.Minute; {
		time.Sleep(2 * time.Second)
		good++
		share = shareOfCores(max(runtime.GOMAXPROCS(0)*3/4, 1))
		if share < enough {
			good = 0
		}
	}
	return share
})

// shareOfCores keeps some cores busy for a moment, and returns the part of that time in which it really had them.
func shareOfCores(cores int) float64 {
	const moment, interruption = 200 * time.Millisecond, 200 * time.Microsecond
	var had atomic.Int64
	var spinning sync.WaitGroup
	until := time.Now().Add(moment)
	for range cores {
		spinning.Go(func() {
			var own time.Duration
			for last := time.Now(); last.Before(until); {
				now := time.Now()
				if now.Sub(last) < interruption {
					own += now.Sub(last)
				}
				last = now
			}
			had.Add(int64(own))
		})
	}
	spinning.Wait()
	return float64(had.Load()) / float64(moment) / float64(cores)
}
