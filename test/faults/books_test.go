//go:build linux

package faults

import (
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// TestBooks has the faults of TestSchedules, and clerks who update, correct and observe rollovers of several seeds.
func TestBooks(t *testing.T) {
	eachSchedule(t, busyCores, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		books := b.newBooks(cluster, seed)
		underSchedule(t, cluster, books.Contests, books.Run)
		conclude(t, books.Calls(), record.CheckBooks(books.Calls(), books.Replay), dir)
	})
}

// TestFacts has the faults of TestSchedules, and clerks who race to enter and retract facts, and to save looks.
func TestFacts(t *testing.T) {
	eachSchedule(t, busyCores, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		facts := clients.Facts{Books: b.newBooks(cluster, seed)}
		underSchedule(t, cluster, facts.Contests, facts.Run)
		conclude(t, facts.Calls(), record.CheckFacts(facts.Calls(), facts.Replay), dir)
	})
}

func (b *bench) newBooks(cluster *rig.Cluster, seed uint64) *clients.Books {
	// From a region without a replica, a calm `amend --update` takes 33 round trips. Some try must be given as many.
	const updateTrips = 36
	books := &clients.Books{Contests: b.newContests(cluster, seed)}
	books.Timeout += (updateTrips - rehearsalTrips) * b.roundTrip()
	return books
}
