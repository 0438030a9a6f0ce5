//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// Each story here stops a change of members halfway. An election at the wrong moment can spoil that staging.
// The story then goes on as an ordinary change, of which it demands the same.

const (
	// anyRoster is in the entry of each change, and anyCommand in that of each write.
	anyRoster, anyCommand = `"seats":`, `"actor":`
	// stagingTime is how long a story waits for the moment that it is after.
	stagingTime = 10 * time.Second
)

// reached reports whether the story has come to a moment.
func (s *stage) reached(moment string, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(s.ctx, stagingTime)
	defer cancel()
	for !holds() {
		if !clients.Sleep(ctx, 10*time.Millisecond) {
			s.t.Log("the story has missed", moment)
			return false
		}
	}
	return true
}

// stopOnceItHolds kills a replica when it has saved and acknowledged an entry.
func (s *stage) stopOnceItHolds(replica rig.Replica, text string) (restart func()) {
	s.reached("the entry with "+text, func() bool { return replica.Holds(text) })
	time.Sleep(100 * time.Millisecond)
	return replica.Stop()
}

// C has saved E's promotion, and dies before it hears that this is committed. A, B and E save a step, which A and B
// then forget. The four old voters are all up, and must still not go on without E.
func TestAColdStartWaitsForAReplicaThatMayHaveBeenPromoted(t *testing.T) {
	s := newStageOf(t, 3, 2)
	calmly(t, s.Cluster, s.Add("replica-4"))
	s.do(rehearsal("run", 0))
	replicas := s.Replicas(s.ctx)
	a, b := replicas[0], replicas[1]
	c, d := replicas[2], replicas[3]
	fifth := s.Add("replica-5")
	check(t, patiently(t, fifth.Do))
	for _, replica := range replicas {
		fetch(t, s.Operators[0], replica.Address, "/v1/runs/run")
	}
	forget := s.Snapshot(a.Name, b.Name)

	promotion := fmt.Sprintf(`%s","part":"voter"`, fifth.Address)
	deliver := s.HoldBack(promotion, b.Name, d.Name, "replica-5")
	fifth.End()
	restartC, restartD := s.stopOnceItHolds(c, promotion), d.Stop()
	led := c.Leads()
	comeBack := sync.OnceFunc(func() {
		restartC()
		restartD()
	})
	deliver()
	promoted := s.reached("the promotion", func() bool { return s.Votes(s.ctx, "replica-5") })
	if !promoted {
		comeBack()
		awaitVoters(t, s.Cluster)
	}
	s.do(record.Call{Kind: record.Step, Run: "run", Phase: 1})

	restartE := s.Node("replica-5").Stop()
	forget()
	comeBack()
	read := record.Call{Kind: record.ReadJournal, Run: "run"}
	s.expect(record.Unknown, s.Command(s.ctx, read, "--timeout", "3s"))
	if promoted && c.Leads() > led {
		t.Fatal("the old voters go on without the new one")
	}
	restartE()
	s.conclude("run")
}

// Only C can win an election, since it has the longest log, and only B knows that E's removal is committed.
func TestAColdStartDoesNotWaitForARemovedReplica(t *testing.T) {
	s := newStageOf(t, 5, 2)
	s.do(rehearsal("run", 1))
	s.run(s.Operators[0], "rehearse testdata/plan.yaml --population testdata/population.yaml --name other")
	resume := s.StopComputing()
	replicas := s.Replicas(s.ctx)
	a, b := replicas[0], replicas[1]
	c, d := replicas[2], replicas[3]
	e := replicas[4]
	heals := []func(){s.HoldBack(anyRoster, d.Name, e.Name), s.HoldBack(anyCommand, b.Name)}
	deliver := s.HoldBack(anyRoster, b.Name)
	removal := s.Remove(e.Name)
	var asking sync.WaitGroup
	defer asking.Wait()
	briefly, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	asking.Go(func() { _ = removal.Do(briefly) }) // It is repeated below.
	s.reached("the removal's entry", func() bool { return c.Holds(`"former":`) })
	const note = "the longest log"
	asking.Go(func() {
		clients.Outside(briefly, s.binary, "cancel", "other", "--note", note, "--cluster", s.Operators[0].File)
	})
	restartC := s.stopOnceItHolds(c, note)
	deliver()
	known := s.reached("the removal", b.HasAppliedAChange)
	giveUp()

	heals = append(heals, b.Stop(), restartC, d.Stop(), resume)
	restartE := e.Stop()
	a.Wipe()
	for _, heal := range heals {
		heal()
	}
	if !known {
		restartE()
	}
	awaitReady(t, s.Cluster)
	calmly(t, s.Cluster, removal)
	s.conclude("run")
}

// Two people have a copy of the authority's folder, and each removes a replica before the other's change is committed.
func TestTwoChangesAtOnceBothTakeEffect(t *testing.T) {
	s := newStageOf(t, 5, 1)
	s.do(rehearsal("run", 1))
	replicas := s.Replicas(s.ctx)
	deliver := s.HoldBack(anyRoster, replicas[1].Name, replicas[2].Name, replicas[3].Name, replicas[4].Name)
	var removing sync.WaitGroup
	for _, replica := range replicas[3:] {
		site := t.TempDir()
		check(t, os.CopyFS(site, os.DirFS(s.Site())))
		removal := s.RemoveFrom(site, replica.Name)
		removing.Go(func() {
			if err := patiently(t, removal.Do); err != nil {
				t.Error(err)
			}
		})
	}
	s.reached("the first removal's entry", func() bool { return replicas[0].Holds(`"former":`) })
	time.Sleep(time.Second)
	deliver()
	removing.Wait()

	s.do(record.Call{Kind: record.Step, Run: "run", Phase: 2})
	await(t, "both removals", func() bool {
		nodes := rig.Status(s.ctx, s.binary, s.Operators[0].File)
		return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n rig.NodeStatus) bool {
			return n.Name == replicas[3].Name || n.Name == replicas[4].Name
		})
	})
	s.Operators[0].Replicas = awaitVoters(t, s.Cluster)
	s.conclude("run")
}
