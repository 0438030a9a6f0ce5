//go:build linux

package faults

import (
	"bytes"
	"context"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// TestADeposedLeadersSeal delivers the seal of a played run once another coordinator has claimed that run.
func TestADeposedLeadersSeal(t *testing.T) {
	t.Parallel()
	b, dir := newBench(t, "testdata/played", 1), evidenceDir(t)
	cluster := b.startCluster(t, dir, 3)
	session := b.newSession(*patienceFlag, cluster.Operators...)
	operator, member := session.Client("operator", 0), cluster.Operators[0]
	ctx, cancel := context.WithTimeout(t.Context(), 3**patienceFlag)
	defer cancel()
	await := func(sent <-chan struct{}) {
		select {
		case <-sent:
		case <-ctx.Done():
			t.Fatal("no seal was sent")
		}
	}
	first, second := cluster.Node("coordinator-1"), cluster.Node("coordinator-2")
	restart := second.Stop()
	firstSent, deliverFirst := first.HoldItsSeal()
	secondSent, deliverSecond := second.HoldItsSeal()
	rehearsal := record.Call{Kind: record.Rehearse, Run: "run", Phase: b.files.Script.Last(), Inputs: record.Inputs{Seed: 1}}
	outcome := make(chan record.Outcome, 1)
	go func() { outcome <- operator.Repeat(ctx, rehearsal).Outcome }()
	await(firstSent)
	resume := first.Pause() // It cannot take its request back.
	restart()
	await(secondSent)

	deliverFirst()
	time.Sleep(2 * time.Second)
	if bytes.Contains(fetch(t, member, member.Replicas[0], "/v1/runs/run/journal"), []byte(`"kind":"report"`)) {
		t.Error("a deposed leader has sealed a report")
	}
	resume()
	deliverSecond()
	if <-outcome != record.Done {
		t.Error("no progress")
	}
	check(t, operator.Audit(ctx, "run", 1, rehearsal.Phase))
	b.judge(t, session, dir)
}
