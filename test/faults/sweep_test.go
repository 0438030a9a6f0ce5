//go:build linux

package faults

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
)

var sweepsFlag = flag.Int("sweeps", 1, "run a sweep under this many fault schedules, -parallel at a time")

// TestSweeps is about background work, which is admitted, paused and handed over by rules of its own.
// Under faults, a sweep may only end without an answer. Repeated, it must give the list that it gives alone.
func TestSweeps(t *testing.T) { sweepUnderFaults(t) }

// Only rehearsals with more shards than the workers have threads each go to a part of the workers.
func TestWideSweeps(t *testing.T) { sweepUnderFaults(t, "--population", "testdata/bystanders.yaml") }

func sweepUnderFaults(t *testing.T, flags ...string) {
	t.Helper()
	t.Parallel()
	b := newBench(t, "testdata", 1)
	const seedsPerSweep = 6
	sweep := func(ctx context.Context, first int, where ...string) (list []byte, code int, message string) {
		args := []string{"sweep", "testdata/plan.yaml", "--population", "testdata/population.yaml", "--format", "csv",
			"--seeds", fmt.Sprint(first, "..", first+seedsPerSweep-1), "--at", "revoke=+0d,+1d"}
		return clients.Outside(ctx, b.binary, slices.Concat(args, flags, where)...)
	}
	alone := t.TempDir()
	var oneAtATime sync.Mutex
	for _, seed := range seedRange(*seedFlag, *sweepsFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			cluster := b.startCluster(t, evidenceDir(t), 3+2*int(seed%2))
			storm, calm := context.WithTimeout(t.Context(), *durationFlag)
			defer calm()
			var breaking sync.WaitGroup
			defer breaking.Wait()
			breaking.Go(func() { t.Log(cluster.Break(storm, seed, time.Now())) })

			ctx, cancel := context.WithTimeout(t.Context(), *durationFlag+*patienceFlag)
			defer cancel()
			var lists [][]byte
			unanswered := 0
			for more := true; more; {
				list, code, message := sweep(ctx, 1+seedsPerSweep*len(lists), "--cluster", cluster.Operators[0].File)
				switch code {
				case 0:
					lists, more = append(lists, list), storm.Err() == nil
				case 4:
					unanswered++
				default:
					t.Fatalf("exit code %d: %s", code, message)
				}
			}
			oneAtATime.Lock()
			defer oneAtATime.Unlock()
			for i, got := range lists {
				if want, code, message := sweep(t.Context(), 1+seedsPerSweep*i, "--data", alone); code != 0 ||
					!bytes.Equal(got, want) {
					t.Errorf("under faults:\n%s\nalone, with exit code %d:\n%s%s", got, code, want, message)
				}
			}
			t.Logf("%d sweeps of %d rehearsals, and %d repeats", len(lists), 2*seedsPerSweep, unanswered)
		})
	}
}
