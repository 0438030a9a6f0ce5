//go:build linux

package faults

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// A distant journal saves few steps under a schedule, so a drawn fault seldom meets one. These stories aim at a single
// step. Each fault lasts until a replica has answered or given up by its own clock, however slow the machine is.

var firstStep = record.Call{Kind: record.Step, Run: "run", Phase: 1}

// atADistance tells a story about the first step of a run, and checks the record.
func atADistance(t *testing.T, story func(*stage)) {
	t.Parallel()
	const stories = 3
	for _, ms := range []int{200, 600} {
		distance := rig.Distance{RoundTrip: time.Duration(ms) * time.Millisecond, Loss: 0.01}
		t.Run(fmt.Sprint(distance.RoundTrip), func(t *testing.T) {
			s := newSizedStage(t, rig.Size{Replicas: 3, Coordinators: 1, Workers: 1, Distance: distance}, 1, stories)
			s.ctx = s.WhileSound(s.ctx)
			s.expect(record.Done, s.Repeat(s.ctx, rehearsal("run", 0)))
			story(s)
			s.conclude("run")
		})
	}
}

// The step gets no further than the leader's disk, and that leader is lost as soon as it has answered.
func TestADistantStepThatOnlyItsLeaderHolds(t *testing.T) {
	atADistance(t, func(s *stage) {
		deliver := s.HoldBack(`"note":"call`, "replica-1", "replica-2", "replica-3")
		var replicas []rig.Replica
		var step *record.Call
		holds := func(r rig.Replica) bool { return r.Holds(fmt.Sprintf(`"note":%q`, step.Note)) }
		s.until("a leader that holds the step", func() bool {
			replicas = s.Replicas(s.ctx)
			step = s.Send(s.ctx, replicas[0].Address, firstStep)
			return holds(replicas[0])
		})
		if step.Outcome == record.Done && !slices.ContainsFunc(replicas[1:], holds) {
			s.t.Fatalf("a step that only its leader holds was acknowledged: %v", step)
		}
		defer replicas[0].Isolate()()
		deliver()
		s.until("the others to go on", func() bool { return s.read(replicas[1]).Outcome != record.Unknown })
	})
}

// Of the two that have saved the step, one falls silent and the other gets its old disk. The first must still say who is
// revoked, or else the others would not even read each other's messages, and no vote would be put to the test.
func TestADistantReplicaThatHasForgottenAStep(t *testing.T) {
	atADistance(t, func(s *stage) {
		replicas := s.Replicas(s.ctx)
		keeper := replicas[0]
		forgetful := replicas[1]
		lagging := replicas[2]
		forgetful.CopyDisk()
		heal := lagging.Lag()
		s.saveThrough(keeper)
		defer keeper.Mute()()
		forgetful.RollBack()
		elections := func() int { return forgetful.Leads() + lagging.Leads() }
		before := elections()
		heal()
		for range 4 { // Each takes it three seconds. Its listening and an election need about two of those.
			s.awaitAnswer(forgetful)
			if elections() > before {
				s.t.Fatal("a replica that lacks an acknowledged step was elected")
			}
		}
	})
}

// It is asked as soon as the others have saved the step.
func TestADistantReplicaThatHasMissedAStep(t *testing.T) {
	atADistance(t, func(s *stage) {
		replicas := s.Replicas(s.ctx)
		defer replicas[2].Lag()()
		s.saveThrough(replicas[0])
		s.awaitAnswer(replicas[2])
	})
}

func (s *stage) saveThrough(replica rig.Replica) {
	s.t.Helper()
	s.until("the step", func() bool { return s.Send(s.ctx, replica.Address, firstStep).Outcome == record.Done })
}

func (s *stage) read(replica rig.Replica) *record.Call {
	return s.Ask(s.ctx, replica.Address, record.Call{Kind: record.ReadJournal, Run: "run"})
}

var waitedInVain = regexp.MustCompile("has no quorum|has not caught up")

// awaitAnswer reads until a replica has answered, or has waited in vain for a quorum.
func (s *stage) awaitAnswer(replica rig.Replica) {
	s.t.Helper()
	s.until("an answer", func() bool {
		answer := s.read(replica)
		return answer.Outcome != record.Unknown || waitedInVain.MatchString(answer.Message)
	})
}

func (s *stage) until(what string, done func() bool) {
	s.t.Helper()
	for !done() {
		if !clients.Sleep(s.ctx, 100*time.Millisecond) {
			s.t.Fatal("no progress: waiting for ", what)
		}
	}
}
