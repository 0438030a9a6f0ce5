//go:build linux

package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
)

// TestBooks has the faults of TestSchedules, and clerks who update, correct and observe rollovers of several seeds.
func TestBooks(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	b.cores = busyCores
	for _, seed := range seedRange(*seedFlag, *schedulesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			cluster := b.startCluster(t, dir, 3+2*int(seed%2))
			session := b.newSession(3*time.Second, cluster.Operators...)
			books := &clients.Books{Contests: &clients.Contests{Session: session, Seed: seed}}

			ctx, cancel := context.WithTimeout(t.Context(), *durationFlag+*patienceFlag)
			defer cancel()
			storm, calm := context.WithTimeout(ctx, *durationFlag)
			defer calm()
			var working sync.WaitGroup
			working.Go(func() { books.Run(ctx, storm) })
			for _, event := range cluster.Break(storm, seed, books.Start) {
				t.Log(event)
			}
			working.Wait()
			conclude(t, books.Calls(), record.CheckBooks(books.Calls(), books.Replay), dir)
		})
	}
}
