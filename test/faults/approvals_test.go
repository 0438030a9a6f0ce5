//go:build linux

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// TestApprovals has the faults of TestSchedules, and people who try to get past a second person.
func TestApprovals(t *testing.T) {
	t.Parallel()
	b := newBench(t, "testdata", 1)
	for _, seed := range seedRange(*seedFlag, *schedulesFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			dir := evidenceDir(t)
			cluster := b.startCluster(t, dir, 3+2*int(seed%2))
			approvals := b.newApprovals(cluster, seed)
			ctx, cancel := context.WithTimeout(t.Context(), *patienceFlag)
			defer cancel()
			underSchedule(t, cluster, approvals.Contests, approvals.Begin(ctx))
			b.judgeApprovals(t, approvals, dir)
		})
	}
}

func (b *bench) newApprovals(cluster *rig.Cluster, seed uint64) clients.Approvals {
	session := b.newSession(3*time.Second, cluster.Operators...)
	session.Site = cluster.Site()
	return clients.Approvals{Books: &clients.Books{Contests: &clients.Contests{Session: session, Seed: seed}}}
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
	approvals := b.newApprovals(cluster, *seedFlag)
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
