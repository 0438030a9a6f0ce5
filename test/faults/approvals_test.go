//go:build linux

package faults

import (
	"context"
	"testing"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// TestApprovals has the faults of TestSchedules, and people who try to get past a second person.
func TestApprovals(t *testing.T) {
	eachSchedule(t, 1, func(t *testing.T, b *bench, cluster *rig.Cluster, seed uint64, dir string) {
		approvals := clients.Approvals{Books: b.newBooks(cluster, seed)}
		ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
		defer cancel()
		goOn := approvals.Begin(ctx)
		if ctx.Err() != nil { // The rest of a story would only be refused.
			t.Fatal("the stories did not all begin in time, although nothing was broken")
		}
		underSchedule(t, cluster, approvals.Contests, goOn)
		b.judgeApprovals(t, approvals, dir)
	})
}

func (b *bench) judgeApprovals(t *testing.T, approvals clients.Approvals, dir string) {
	t.Helper()
	calls := approvals.Calls()
	conclude(t, calls, record.CheckApprovals(calls, b.files.Script, clients.ApprovalsNeeded), dir)
}

// approveTwice brings a real rollover to where its irreversible step could be saved.
// It returns what demands that this step needs new approvals, and is saved with them.
func (b *bench) approveTwice(t *testing.T, cluster *rig.Cluster, dir string) (expectVoid func()) {
	t.Helper()
	approvals := clients.Approvals{Books: b.newBooks(cluster, *seedFlag)}
	story := approvals.NewStory()
	tell := func(lines string) {
		check(t, patiently(t, func(ctx context.Context) error {
			story.Tell(ctx, lines)
			return ctx.Err()
		}))
	}
	tell("ann begins, bob approves, cy approves")
	return func() {
		tell("!ann steps, bob approves, cy approves, ann steps")
		approvals.Client("auditor", 0).Command(t.Context(), record.Call{Kind: record.ReadJournal, Run: story.Run()})
		b.judgeApprovals(t, approvals, dir)
	}
}
