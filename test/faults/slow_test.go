//go:build linux

package faults

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// This fills every queue between the nodes, which no other test does. It is off because a schedule takes over a minute
// at 2 Mbit/s. Turn it on after a change to the transport. See journal/fault-test.md.
var slowLinksFlag = flag.Int("slow-links", 0, "run TestBooks over links of so many Mbit/s")

// TestSlowLinks goes by progress and not by the clock, since its censuses alone may need more than its patience.
func TestSlowLinks(t *testing.T) {
	if *slowLinksFlag == 0 {
		t.Skip("needs -slow-links")
	}
	eachSchedule(t, 1, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		const bytesPerMegabit = 125_000
		cluster.SlowLinks(*slowLinksFlag * bytesPerMegabit)
		books := b.newBooks(cluster, seed)
		books.Timeout *= 5
		ctx := whileWritesSucceed(t, books.Session)
		storm, calm := context.WithTimeout(ctx, *durationFlag)
		defer calm()
		var breaking sync.WaitGroup
		breaking.Go(func() { t.Log(cluster.Break(storm, seed, books.Start)) })
		books.Run(ctx, storm)
		breaking.Wait()
		conclude(t, books.Calls(), record.CheckBooks(books.Calls(), books.Replay), dir)
	})
}

// whileWritesSucceed returns a context that ends once none has for -patience.
func whileWritesSucceed(t *testing.T, session *clients.Session) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	isRecent := func(c *record.Call) bool {
		return c.Note != "" && c.Outcome == record.Done && time.Since(session.Start)-c.Answered < *patienceFlag
	}
	go func() {
		defer cancel()
		clients.Sleep(ctx, *durationFlag+*patienceFlag)
		for slices.ContainsFunc(session.Calls(), isRecent) && clients.Sleep(ctx, time.Second) {
			continue
		}
	}()
	return ctx
}
