//go:build linux

package faults

import (
	"fmt"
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
			underSchedule(t, cluster, books.Contests, books.Run)
			conclude(t, books.Calls(), record.CheckBooks(books.Calls(), books.Replay), dir)
		})
	}
}
